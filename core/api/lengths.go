package api

import (
	"bytes"
	"errors"
	"strings"
)

// A lengthCheck finds an HTTP/1 request that states its length twice, by Content-Length, Transfer-Encoding or both. A proxy
// might believe the other one, and take what follows for another client's request. net/http would choose one, hide the other
// from us, and keep the connection open.
//
// It does not know where a body begins, and need not: it counts such lines since the last empty one, and no line of a JSON
// body can begin like a header. It is given all of a connection's bytes, in order.
type lengthCheck struct {
	line     []byte // the start of the current line, without its indentation
	indented bool
	lengths  int
}

var errTwoLengths = errors.New("a request has two lengths")

// longestLengthName is enough of a line to tell whether it states a length.
const longestLengthName = len("Transfer-Encoding:")

// scan returns how much of data may be passed on, which is up to the end of a line with a second length.
func (c *lengthCheck) scan(data []byte) (n int) {
	for c.err() == nil {
		text, _, ended := bytes.Cut(data[n:], []byte("\n"))
		n += len(text)
		if len(c.line) == 0 { // a proxy might take a folded line for a header of its own
			trimmed := bytes.TrimLeft(text, " \t")
			text, c.indented = trimmed, c.indented || len(trimmed) < len(text)
		}
		c.line = append(c.line, text[:min(len(text), longestLengthName-len(c.line))]...)
		if !ended {
			return n
		}
		c.endLine()
		n++
	}
	return n
}

// err returns an error once scan has found a second length.
func (c *lengthCheck) err() error {
	if c.lengths > 1 {
		return errTwoLengths
	}
	return nil
}

func (c *lengthCheck) endLine() {
	name := c.line
	if end := bytes.IndexAny(name, ": \t\r"); end >= 0 {
		name = name[:end]
	}
	switch {
	case !c.indented && (len(c.line) == 0 || string(c.line) == "\r"):
		c.lengths = 0
	case strings.EqualFold(string(name), "Content-Length") || strings.EqualFold(string(name), "Transfer-Encoding"):
		c.lengths++
	}
	c.line, c.indented = c.line[:0], false
}
