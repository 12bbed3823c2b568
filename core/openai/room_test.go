package openai

import (
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
)

// The answer would be computed for minutes, and then rejected for its size.
func TestALimitWhoseLogProbabilitiesWouldNotFitIsRefusedAtOnce(t *testing.T) {
	m := &wire.Model{Profile: wire.Profile{Context: 1 << 17, Accepts: slices.Concat(wire.Features, wire.TaskFeatures)}}
	for limit, want := range map[string]string{"16384": "", "30000": "at most 16384", `2000,"n":16`: "at most 1024"} {
		q, err := Parse(Chat{}, []byte(with(`"logprobs":true,"top_logprobs":20,"ignore_eos":true,"max_tokens":`+limit)), 1<<15)
		if err != nil {
			t.Fatal(err)
		}
		if e := q.CheckFeatures(m); (e == nil) != (want == "") || e != nil && !strings.Contains(e.Message, want) {
			t.Errorf("a limit of %s gives %v", limit, e)
		}
	}
}

func TestLogProbabilitiesDoNotLowerTheModelsOwnLimitIfTheClientChoseIt(t *testing.T) {
	m := &wire.Model{Profile: wire.Profile{Context: 512, Accepts: wire.TaskFeatures}}
	q, err := Parse(Chat{}, []byte(with(`"logprobs":true,"top_logprobs":20,"n":128,"max_tokens":512`)), 1<<15)
	if err != nil || q.CheckFeatures(m) != nil || q.Task.MaxTokens != 1<<15/128 {
		t.Errorf("it becomes %d: %v", q.Task.MaxTokens, err)
	}
}
