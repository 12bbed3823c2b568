package api_test

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

// The client grants more window the moment that it has read any. But the server acts on that only at the next tick, so that the
// client cannot time it. A connection thus carries one window a tick, however much its streams have waiting.
func TestUnderAReleaseScheduleAPromptReaderWithASmallWindowIsNotCutOff(t *testing.T) {
	t.Parallel()
	if resetAfter := readUnderSchedule(t, 1000, 100_000); resetAfter >= 0 {
		t.Errorf("the stream was reset after %d bytes", resetAfter)
	}
}

func TestUnderAReleaseScheduleAReaderThatOnlyTricklesIsStillCutOff(t *testing.T) {
	t.Parallel()
	if readUnderSchedule(t, 10, 1000) < 0 {
		t.Error("the stream was not reset")
	}
}

// readUnderSchedule reads size bytes of a stream through a window. It returns how many had come if the stream was reset, or else -1.
func readUnderSchedule(t *testing.T, windowSize uint32, size int) int {
	s := newStage(t, api.Options{MaxCalls: 1, ClientTimeout: time.Second,
		UntilTick: func() time.Duration { return 100 * time.Millisecond }})
	c := s.dialHTTP2(window(windowSize))
	c.post(1, streamed)
	openaitest.To(await(t, s.calls)).Release(&link.Piece{Text: []byte(strings.Repeat("x", size))}, nil)
	c.wantStatus(1, 200)
	for read := 0; read < size; {
		frame, err := c.ReadFrame()
		if err != nil {
			t.Fatal(err)
		}
		switch f := frame.(type) {
		case *http2.DataFrame:
			read += len(f.Data())
			c.WriteWindowUpdate(0, f.Length)
			c.WriteWindowUpdate(1, f.Length)
		case *http2.RSTStreamFrame:
			return read
		}
	}
	return -1
}
