package engine

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

func TestAReplayThatFailsToAskForHeldTextDoesNotTakeItForNone(t *testing.T) {
	for failure, hasNone := range map[string]bool{
		"std::bad_alloc":                         false,
		"<html>500 Internal Server Error</html>": false,
		`{"error":{"message":"The model produced output that does not match the expected format"}}`: true,
	} {
		s := scripted(t, Options{}, func(w http.ResponseWriter, r *http.Request) {
			if body, _ := io.ReadAll(r.Body); bytes.Contains(body, []byte(`"stream":false`)) {
				respond(500, failure)(w, r)
			} else {
				io.WriteString(w, hello+ending("stop", 5))
			}
		})
		x := exchange(true)
		x.Prompt = []byte(featurePrompts[wire.Tools])
		if err := replayError(t, s, declared(LlamaCpp), x); (err == nil) != hasNone || errors.Is(err, inference.ErrImpossible) {
			t.Errorf("after %s, a replay gives %v", failure, err)
		}
	}
}
