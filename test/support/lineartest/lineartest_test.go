package lineartest

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"
	"time"
)

const example = `{"a": [1, {"b":"c"}], "d": {"e":""}}`

func TestPumpedJSONIsStillJSONOfAboutTheSizeAskedFor(t *testing.T) {
	const size = 4096
	pumps := pumpsOf([]byte(example))
	for _, p := range pumps {
		if got := pumped([]byte(example), size, p, pumps[0]); !json.Valid(got) || len(got) < size-100 || len(got) > size+100 {
			t.Errorf("%v gave %d bytes: %.100s", p, len(got), got)
		}
	}
}

// A recorder is a test that only notes whether it has failed.
type recorder struct {
	testing.TB
	failed bool
}

func (r *recorder) Error(...any) { r.failed = true }

func TestLinearWorkPassesAndQuadraticWorkFails(t *testing.T) {
	var sink int
	defer func(usual time.Duration) { slowdown = usual }(slowdown)
	for _, c := range []struct {
		name, example string
		work          func([]byte)
		slow          bool
	}{
		{"decoding", example, func(input []byte) { _ = json.Unmarshal(input, new(any)) }, false},
		{"trimming the end once for each object", example, func(input []byte) {
			for range bytes.Count(input, []byte("{")) {
				sink += len(bytes.TrimRight(input, " \n"))
			}
		}, true},
		{"searching all lines for each line", "a: b\n", func(input []byte) {
			for line := range bytes.Lines(input) {
				sink += bytes.Count(input, line)
			}
		}, true},
	} {
		if c.slow { // with the race detector's allowance, work would run for minutes before it was too slow
			slowdown = 1
		}
		r := &recorder{TB: t}
		Check(r, []byte(c.example), c.work)
		if r.failed != c.slow {
			t.Errorf("%s: found too slow: %v", c.name, r.failed)
		}
	}
}

func TestACheckThatOutlastsItsInputStillGivesItsResult(t *testing.T) {
	var c slowCheck
	finish, slow := make(chan struct{}), errors.New("too slow")
	c.start(nil, func() error { <-finish; return slow })
	if ended, _ := c.wait(time.Millisecond); ended {
		t.Fatal("it has ended")
	}
	close(finish)
	if ended, err := c.wait(time.Minute); !ended || err != slow {
		t.Errorf("got %v and %v", ended, err)
	}
}
