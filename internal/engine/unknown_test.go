package engine

import (
	"errors"
	"testing"

	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

func TestAnAnswerToWhatEveryServerRejectsInUnknownWordsConvicts(t *testing.T) {
	s := scripted(t, Options{}, respond(400, `{"error":{"message":"This template takes no system message"}}`))
	broken := replayError(t, s, declared(VLLM), exchange(true))
	if errors.Is(broken, inference.ErrImpossible) {
		broken = nil
	}
	knownbug.Shows(t, broken, "rejects the request")
}
