package cli

import (
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/support/saved"
)

const (
	oneExchange      = `{"request":"e30=","response":"e30=","receipt":"ts2.x"}`
	indentedExchange = "{\n \"request\": \"e30=\",\n \"response\": \"e30=\", \"receipt\": \"ts2.x\"\n}"
)

func TestReceiptsReadAlikeHoweverTheyWereSaved(t *testing.T) {
	verifier, err := receipt.NewVerifier(t.Context(), receipt.Config{AccordID: strings.Repeat("1", 64)})
	if err != nil {
		t.Fatal(err)
	}
	for text, want := range map[string][]int{
		oneExchange + "\n\n" + oneExchange + "\n":                     {1, 3},
		oneExchange + ",\n\ufeff" + oneExchange + "\n":                {1, 2},
		"[" + oneExchange + "," + oneExchange + "]":                   {1, 2},
		"[\n" + indentedExchange + ",\n" + indentedExchange + "\n]\n": {2, 6},
		indentedExchange + "\n" + indentedExchange:                    {1, 5},
	} {
		saved.Each(t, text, func(t *testing.T, path string) {
			data, _ := os.ReadFile(path)
			lines, err := asLines(strings.NewReader(string(data)))
			if err != nil {
				t.Fatal(err)
			}
			h, err := readHistory(lines, "-", verifier, false)
			if err != nil || len(h.rows) != 2 {
				t.Fatalf("got %+v, %v", h, err)
			}
			var got []int
			for _, row := range h.rows {
				got = append(got, row.Line)
				if row.Detail != errNoAccord.Error() { // which only a whole exchange gets
					t.Errorf("%+v", row)
				}
			}
			if !slices.Equal(got, want) {
				t.Errorf("the lines are %v, want %v", got, want)
			}
			more := &history{lines: [][]byte{[]byte("{}")}, rows: make([]receiptRow, 1)}
			if err := more.addTo(path, new(history), nil); err != nil {
				t.Fatal(err)
			}
			if h, err = readSaved(path, verifier); err != nil || len(h.rows) != 3 {
				t.Errorf("after saving another line, got %+v, %v", h, err)
			}
		})
	}
}

func TestAFileOfReceiptsThatCannotBeReadAccusesNobody(t *testing.T) {
	for text, want := range map[string]string{
		"[\n" + oneExchange + "\n" + oneExchange + "]": "line 3: the JSON is broken",
		"[\n" + oneExchange:                            "line 2: the JSON is broken",
		"```json\n[" + oneExchange:                     "code fence",
		"{\x00\"\x00r\x00":                             "UTF-16",
	} {
		if _, err := asLines(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
}

func FuzzFormsOfReceipts(f *testing.F) {
	f.Add("[\n" + indentedExchange + ",{}]")
	f.Add(oneExchange + "\r")
	f.Fuzz(func(t *testing.T, text string) {
		begins := func(mark string) bool { return strings.HasPrefix(text, mark) }
		plain := !begins("\ufeff") && !begins("\xff\xfe") && !begins("\xfe\xff") && !laidOut.MatchString(text)
		if lines, err := asLines(strings.NewReader(text)); err == nil && plain {
			if read, _ := io.ReadAll(lines); string(read) != text {
				t.Fatalf("%q became %q", text, read)
			}
		}
	})
}
