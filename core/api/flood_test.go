package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

func TestOneClientCannotTakeAllTheMemoryForLargeRequests(t *testing.T) {
	s := newStage(t, api.Options{MaxOpenBytes: 1 << 20})
	admit := func(key string) error {
		select {
		case <-s.calls:
			return nil
		case response := <-s.post(strings.Replace(unstreamed, "hi", strings.Repeat("a", 100_000), 1), "Authorization", key):
			return fmt.Errorf("%s got status %d", key, response.StatusCode)
		}
	}
	for admit("a flood") == nil {
	}
	knownbug.Shows(t, admit("another client"), "got status 429")
}
