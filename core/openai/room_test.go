package openai

import (
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
)

// The answer would be computed for minutes, and then rejected for its size.
func TestALimitWhoseLogProbabilitiesWouldNotFitIsRefusedAtOnce(t *testing.T) {
	m := &wire.Model{Profile: wire.Profile{Context: 1 << 17, Accepts: wire.TaskFeatures}}
	for limit, want := range map[string]string{"16384": "", "30000": "at most 16384", `2000,"n":16`: "at most 1024"} {
		q, err := Parse(Chat{}, []byte(with(`"logprobs":true,"top_logprobs":20,"max_tokens":`+limit)), 1<<15)
		if err != nil {
			t.Fatal(err)
		}
		if e := q.CheckFeatures(m); (e == nil) != (want == "") || e != nil && !strings.Contains(e.Message, want) {
			t.Errorf("a limit of %s gives %v", limit, e)
		}
	}
}
