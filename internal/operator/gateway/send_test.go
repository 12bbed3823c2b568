package gateway

import (
	"fmt"
	"testing"

	"github.com/tapseal/tapseal/internal/operator/retention"
)

// In a script, E is a frame that is worth sending early, and l is one that is not. Digits confirm frames, in any order.
func TestFramesAndTheirConfirmationsLeaveInOrderAndFewAreEarly(t *testing.T) {
	for script, want := range map[string]string{
		"E1":         "early1 word1 ",
		"l1":         "whole1 ",
		"lE12":       "whole1 early2 word2 ",
		"ElE213":     "early1 word1 whole2 early3 word3 ",
		"EEEEEE":     "early1 early2 early3 early4 ",
		"EEEEEE5621": "early1 early2 early3 early4 word1 word2 early5 early6 ",
	} {
		o, got := outbox{changed: make(chan struct{}, 1)}, ""
		var confirm []func(error)
		for _, step := range script {
			if step > '9' {
				confirmed, resolve := retention.NewConfirmation()
				confirm = append(confirm, resolve)
				o.add([]pendingFrame{{number: uint64(len(confirm)), early: step == 'E', confirmed: confirmed}})
			} else {
				confirm[step-'1'](nil)
			}
			for ; len(o.changed) > 0; <-o.changed {
				for f, data, word := o.take(); data || word; f, data, word = o.take() {
					got += fmt.Sprint(map[[2]bool]string{{true, false}: "early", {false, true}: "word", {true, true}: "whole"}[[2]bool{data, word}], f.number, " ")
				}
			}
		}
		if got != want {
			t.Errorf("%s gives %q, want %q", script, got, want)
		}
	}
}
