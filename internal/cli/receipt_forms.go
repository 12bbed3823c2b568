package cli

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tapseal/tapseal/core/config"
)

// This file turns a file of receipts, as an editor or another program saved it, into one exchange a line.

// laidOut matches the start of a JSON array of objects, or of an object that spans lines.
var laidOut = regexp.MustCompile(`^\s*(\[\s*(\{|\]\s*$)|\{[ \t]*[\r\n]\s*")`)

// pasted matches a comment or a Markdown fence at the start.
var pasted = regexp.MustCompile("^\\s*(```|#|//)")

// asLines returns the exchanges as lines of UTF-8.
func asLines(file io.Reader) (io.Reader, error) {
	text := bufio.NewReader(config.Text(file))
	start, _ := text.Peek(512)
	switch {
	case len(start) >= 4 && start[0] != start[1] && (start[0]|start[2] == 0 || start[1]|start[3] == 0):
		return nil, errors.New("it is UTF-16 with no byte-order mark: save it as UTF-8")
	case pasted.Match(start):
		return nil, errors.New("it starts with a comment or a code fence, which JSON does not have: take them out")
	case laidOut.Match(start):
		return unfold(text)
	}
	return text, nil
}

// unfold puts each JSON value, or each element of an array, on one line. That is the line on which it began, unless an
// earlier one has it, so that a row's line number leads to its exchange.
func unfold(text io.Reader) (io.Reader, error) {
	data, err := io.ReadAll(text)
	if err != nil {
		return nil, err
	}
	data = bytes.ReplaceAll(bytes.ReplaceAll(data, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	values, lines := jsontext.NewDecoder(bytes.NewReader(data), jsontext.AllowDuplicateNames(true)), new(bytes.Buffer)
	for counted, line, written := 0, 1, 0; ; {
		var value jsontext.Value
		if kind := values.PeekKind(); kind == '[' || kind == ']' {
			_, err = values.ReadToken()
		} else {
			value, err = values.ReadValue()
		}
		began := int(values.InputOffset()) - len(value)
		if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
			began = max(counted, int(syntax.ByteOffset))
		}
		line, counted = line+bytes.Count(data[counted:began], []byte("\n")), began
		switch {
		case err == io.EOF:
			return lines, nil
		case err != nil:
			return nil, fmt.Errorf("line %d: the JSON is broken, so nothing was checked: %w", line, err)
		case value != nil:
			blank := max(0, line-1-written)
			lines.Write(bytes.Repeat([]byte("\n"), blank))
			lines.Write(bytes.ReplaceAll(value, []byte("\n"), nil))
			lines.WriteByte('\n')
			written += blank + 1
		}
	}
}

// trimLine takes away a comma after a line's exchange, and a byte-order mark that is left where files were joined.
func trimLine(line []byte) []byte {
	line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte("\ufeff")))
	if bytes.HasSuffix(line, []byte("},")) {
		return line[:len(line)-1]
	}
	return line
}

// scanAnyLines is like [bufio.ScanLines], but a carriage return alone also ends a line.
func scanAnyLines(data []byte, atEOF bool) (int, []byte, error) {
	n, line, err := bufio.ScanLines(data, atEOF)
	searched := line
	if n == 0 {
		searched = bytes.TrimSuffix(data, []byte("\r")) // A line feed may follow.
	}
	if i := bytes.IndexByte(searched, '\r'); i >= 0 {
		return i + 1, data[:i], nil
	}
	return n, line, err
}

// newLineScanner returns a scanner of a saved file's lines, which may be very long.
func newLineScanner(file io.Reader) *bufio.Scanner {
	lines := bufio.NewScanner(fullReader{file})
	lines.Buffer(nil, maxHistoryLine)
	return lines
}

// A fullReader fills each buffer that it is given. A scanner searches its whole line again after each read.
type fullReader struct{ from io.Reader }

func (r fullReader) Read(b []byte) (n int, err error) {
	for more := 0; n < len(b) && err == nil; n += more {
		more, err = r.from.Read(b[n:])
	}
	return n, err
}
