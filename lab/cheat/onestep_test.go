package cheat

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/lab/model"
)

// The step changes few weights, and by very little. So a short answer can be the declared model's in every bit, and then
// rightly matches. docs/limits.md says how often one that is not can pass, if it is cut after a token.
func TestATinyStepPassesOnlyWhereItChangesNothingOrOnceIn64CutAnswers(t *testing.T) {
	declared := model.Named("nano")
	cheat := answerers[OneStep](declared)
	var unchanged, changed, passed int
	for i := range 20_000 {
		x := &link.Exchange{Request: link.Request{Model: "nano", MaxTokens: 1, TopP: 1, Prompt: link.UserPrompt(fmt.Sprint("question ", i))}}
		got, want := cheat(x)[0].Metadata, model.Generate(declared, x, 1, nil)[0].Metadata // a token's byte, and the final hash
		if bytes.Equal(got, want) {
			unchanged++
			continue
		}
		changed++
		if got[0] == want[0] {
			passed++
		}
	}
	t.Logf("%d unchanged, and %d of the other %d pass", unchanged, passed, changed)
	if changed == 0 || float64(passed)/float64(changed) > 1.25/64 {
		t.Fail()
	}
}
