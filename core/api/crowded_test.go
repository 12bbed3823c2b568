package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

// Each of the flood's clients has an ordinary request under way, so nothing tells it from the newcomer.
func TestAFloodOfClientsThatStayLeavesRoomForAnother(t *testing.T) {
	const room = 10
	s := newStage(t, api.Options{MaxConns: room})
	for range room {
		s.post(unstreamed)
		await(t, s.calls)
	}
	go func() {
		select {
		case call := <-s.calls:
			call.Release(&link.Piece{Finish: wire.Stop}, nil)
		case <-t.Context().Done():
		}
	}()
	var broken error
	response, err := s.client.Post(s.url+path, "application/json", strings.NewReader(unstreamed))
	if err == nil {
		response.Body.Close()
	}
	if err != nil || response.StatusCode != http.StatusOK {
		broken = fmt.Errorf("the newcomer was kept out: %v", err)
	}
	knownbug.Shows(t, broken, "kept out")
}
