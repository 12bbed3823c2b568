package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tapseal/tapseal/receipt"
)

func TestSavingDoesNotSplitALineThatWasBegunWhileItRan(t *testing.T) {
	h := &history{lines: [][]byte{[]byte("{}")}, rows: make([]receiptRow, 1)}
	for _, text := range []string{"[]\n[1,", "[]\n[1]\n", "[]", ""} {
		path := filepath.Join(t.TempDir(), "receipts")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		err := h.addTo(path, new(history), nil)
		_, added, _ := readProofs(path)
		if got, _ := os.ReadFile(path); string(got) != text || err != nil || fmt.Sprintf("%s", added) != "[{}]" {
			t.Errorf("%q became %q, with %s beside it: %v", text, got, added, err)
		}
	}
}

// The program writes a byte at a time, and either may be the first to make the file.
func TestSavingBesideAProgramThatIsWritingKeepsEveryLineWhole(t *testing.T) {
	verifier, err := receipt.NewVerifier(t.Context(), receipt.Config{AccordID: strings.Repeat("1", 64)})
	if err != nil {
		t.Fatal(err)
	}
	const each = 10
	for range 10 {
		path := filepath.Join(t.TempDir(), "receipts")
		var program sync.WaitGroup
		program.Go(func() {
			file, _ := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
			defer file.Close()
			for _, b := range []byte(strings.Repeat(oneExchange+"\n", each)) {
				_, _ = file.Write([]byte{b}) // A failure shows below.
			}
		})
		for range each {
			h := &history{lines: [][]byte{[]byte(oneExchange)}, rows: make([]receiptRow, 1)}
			if err := h.addTo(path, new(history), nil); err != nil {
				t.Error(err)
			}
		}
		program.Wait()
		h, err := readSaved(path, verifier)
		if err != nil || len(h.rows) != 2*each {
			t.Fatalf("got %+v, %v", h, err)
		}
		for _, row := range h.rows {
			if row.Detail != errNoAccord.Error() { // which only a whole exchange gets
				t.Errorf("%+v", row)
			}
		}
	}
}
