package console

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"regexp"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/tapseal/tapseal/internal/typed"
)

// This file writes CSV that is safe to open in a spreadsheet.

var (
	// Quoting does not stop a formula. And where semicolons or tabs separate cells, one can begin in the middle of ours.
	formula = regexp.MustCompile(`(^|[,;\t\r\n])([ \p{Zs}\p{Cf}\x00-\x08\v\f\x0e-\x1f"]*[=+\-@＝＋－＠])`)

	// A spreadsheet would turn these into numbers, dates or truth values.
	likeValue = regexp.MustCompile(`(?i)^([$(.]?\d[\d.,:/%e )+-]*|true|false)$`)
)

// A code is a cell that the program made, and that a spreadsheet may read as it likes.
type code string

// sheet returns rows as CSV. It puts an apostrophe wherever a string would not stay text.
func sheet(rows [][]any) []byte {
	var out bytes.Buffer
	w := csv.NewWriter(&out)
	for _, row := range rows {
		cells := make([]string, len(row))
		for i, value := range row {
			cells[i] = cell(value)
		}
		w.Write(cells) // A buffer takes everything.
	}
	w.Flush()
	if utf8.RuneCount(out.Bytes()) < out.Len() { // Excel takes a file for UTF-8 only if it has a byte-order mark.
		return append([]byte("\uFEFF"), out.Bytes()...)
	}
	return out.Bytes()
}

func cell(value any) string {
	switch v := value.(type) {
	case string:
		v = typed.Printable(v)
		return choose(likeValue.MatchString(v), "'", "") + formula.ReplaceAllString(v, "$1'$2")
	case float64:
		return strconv.FormatFloat(v, 'f', -1, 32)
	case time.Time:
		return choose(v.IsZero(), "", v.UTC().Format(time.RFC3339))
	}
	return fmt.Sprint(value)
}

func sheetFile(name string, data []byte) file { return file{"text/csv; charset=utf-8", name, data} }
