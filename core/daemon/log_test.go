package daemon

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestALineIsInTheLogWhenItsWriteReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out bytes.Buffer
		fmt.Fprintln(&logWriter{out: &out}, "last words")
		if out.String() != "last words\n" {
			t.Errorf("the log has %q", &out)
		}
	})
}

func TestABlockedLogHoldsNobodyUpAndSaysWhatItLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines = 3000
		reader, pipe := io.Pipe()
		w, began := &logWriter{out: pipe}, time.Now()
		for i := range lines {
			fmt.Fprintf(w, `{"n":%1000d}`+"\n", i)
		}
		if waited := time.Since(began); waited > logPatience {
			t.Errorf("the writers waited for %v", waited)
		}
		kept, log := 0, bufio.NewScanner(reader)
		var line struct{ N, Lines int }
		for line.Lines == 0 && log.Scan() {
			if err := json.Unmarshal(log.Bytes(), &line); err != nil || line.Lines == 0 && line.N != kept {
				t.Fatalf("line %d is %+v: %v", kept, line, err)
			}
			kept++
		}
		if kept-1+line.Lines != lines || kept < 1000 {
			t.Errorf("of %d lines, %d were kept, and %d counted", lines, kept-1, line.Lines)
		}
	})
}
