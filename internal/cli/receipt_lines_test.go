package cli

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/receipt"
)

func TestALongLineIsSearchedOnlyAFewTimes(t *testing.T) {
	const size = 4 << 20
	lines, searched := newLineScanner(config.Text(strings.NewReader(strings.Repeat("x", size)))), 0
	lines.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		searched += len(data)
		return scanAnyLines(data, atEOF)
	})
	if !lines.Scan() || searched > 4*size {
		t.Errorf("it searched %d bytes: %v", searched, lines.Err())
	}
}

func TestSavingFailsIfAnAnswerHasExpiredWithNoProof(t *testing.T) {
	h := history{rows: []receiptRow{{Status: receipt.Sealed}, {Status: receipt.Committed}}}
	before := h.checkNoneExpired()
	h.rows = append(h.rows, receiptRow{Status: receipt.Expired})
	if before != nil || h.checkNoneExpired() == nil {
		t.Errorf("got %v without one, and %v with one", before, h.checkNoneExpired())
	}
}

func TestWhatAnInterruptedSaveLeftIsNotInvalid(t *testing.T) {
	verifier, err := receipt.NewVerifier(t.Context(), receipt.Config{AccordID: strings.Repeat("1", 64)})
	if err != nil {
		t.Fatal(err)
	}
	torn := strings.NewReader(`{"request":"e3` + "\n" + oneExchange + "\n")
	h, err := readHistory(torn, filepath.Join(t.TempDir(), "answers"+proofsSuffix), verifier, false)
	if err != nil || h.rows[0].Status != unproven {
		t.Errorf("got %+v, %v", h, err)
	}
}

func TestAnExpiredAnswerWhoseProofWasSavedElsewhereIsNoFailure(t *testing.T) {
	lines := [][]byte{[]byte(oneExchange)}
	h, out := &history{lines: lines, rows: []receiptRow{{Status: receipt.Expired}}}, filepath.Join(t.TempDir(), "out")
	err := h.addTo(out, &history{lines: lines, rows: []receiptRow{{proved: true}}}, nil)
	if err := errors.Join(err, h.checkNoneExpired()); err != nil {
		t.Error(err)
	}
}
