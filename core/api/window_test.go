package api_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

// The client grants more window the moment that it has read any. But the server acts on that only at the next tick, so that the
// client cannot time it. A connection thus carries one window a tick, however much its streams have waiting.
func TestUnderAReleaseScheduleAPromptReaderWithASmallWindowIsNotCutOff(t *testing.T) {
	const size = 100_000
	s := newStage(t, api.Options{ClientTimeout: time.Second, UntilTick: func() time.Duration { return 100 * time.Millisecond }})
	c := s.dialHTTP2(window(1000))
	c.post(1, streamed)
	await(t, s.calls).Release(&link.Piece{Text: []byte(strings.Repeat("x", size))}, nil)
	c.wantStatus(1, 200)
	var broken error
	for read := 0; read < size && broken == nil; {
		frame, err := c.ReadFrame()
		switch f := frame.(type) {
		case *http2.DataFrame:
			read += len(f.Data())
			c.WriteWindowUpdate(0, f.Length)
			c.WriteWindowUpdate(1, f.Length)
		case *http2.RSTStreamFrame:
			broken = errors.New("the stream was reset")
		default:
			broken = err
		}
	}
	knownbug.Shows(t, broken, "the stream was reset")
}
