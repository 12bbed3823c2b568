//go:build linux

package explorer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// An oddity is one way to answer around a tap, which some client would take for an answer.
type oddity struct {
	Wait    time.Duration // before the first byte
	Receipt string        // a header
	Text    string        // for a stream, with a line's end as \n
	Newline string
	Last    string // what follows the text
	Ending  string // what becomes of the connection
}

// tapsStart is all of the form of a tap's stream that needs no salt. An honest tap that dies can leave just that.
const tapsStart = `data: {"id":"chatcmpl-`

func randomOddity(rng *rand.Rand) oddity {
	const chunk = `data: {"choices":[{"delta":{"content":"hello"}}]}`
	return oddity{
		Wait:    oneOf(rng, 0, 0, 2*time.Second, 12*time.Second),
		Receipt: oneOf(rng, "", "junk"),
		Text:    oneOf(rng, chunk+"\n\n", "\ufeff"+chunk+"\n\n", chunk, ": wait\n\n"+chunk+"\n\n", "data: hello\n\n", tapsStart),
		Newline: oneOf(rng, "\n", "\n", "\r\n", "\r"),
		Last:    oneOf(rng, "", "", "data: [DONE]", "data: [DONE]\n", "data: [DONE]\n\n", `data: {"error":{"code":"aborted"}}`+"\n\n"),
		Ending:  oneOf(rng, "close", "reset", "hold", "pad"),
	}
}

// serve answers a request for a stream, and calls sent once it has sent the text. It refuses any other request.
func (o oddity) serve(w http.ResponseWriter, r *http.Request, sent func()) {
	if body, _ := io.ReadAll(r.Body); !bytes.Contains(body, []byte(`"stream":true`)) || !sleep.For(r.Context(), o.Wait) {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	if o.Receipt != "" {
		w.Header().Set("Tapseal-Receipt", o.Receipt)
	}
	flush := http.NewResponseController(w).Flush
	io.WriteString(w, strings.ReplaceAll(o.Text+o.Last, "\n", o.Newline))
	flush()
	sent()
	switch o.Ending {
	case "reset":
		time.Sleep(10 * time.Millisecond)
		panic(http.ErrAbortHandler)
	case "hold":
		<-r.Context().Done()
	case "pad":
		for sleep.For(r.Context(), time.Second) && flush() == nil {
			io.WriteString(w, o.Newline+": wait"+o.Newline)
		}
	}
}

// A server answers a link's probes in some odd way, amid the usual faults. The link's tap is dead meanwhile, or is left running.
func TestNoOddBypassLeavesTheStandingCompliant(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	eachSeed(t, exploreBypass)
}

func exploreBypass(t *testing.T, seed uint64) {
	const enough = 30 // answers, so that two checkers each get more than a bad network would explain
	rng := rand.New(rand.NewPCG(seed, 1))
	r := startRun(t, rng, "--policy=probe=500ms")
	defer r.checker.Close()
	defer r.report(seed)
	// A checker that crashes forgets what it had yet to report. It may still be cut off.
	a := &action{run: r, rng: fork(rng), counter: &totals.faults}
	a.take(append(r.Names("checker"), "tap-0")...)
	o, dead, pause := randomOddity(a.rng), a.rng.IntN(2) == 0, around(a.rng, 2*time.Second)

	const address = "127.0.0.1:9999"
	listener, err := r.Machine("bypass").Listen(address)
	if err != nil {
		t.Fatal(err)
	}
	var answered atomic.Int64
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, q *http.Request) { o.serve(w, q, func() { answered.Add(1) }) })}
	defer server.Close()
	go server.Serve(listener)

	var from, to time.Time
	r.acting.Go(func() {
		time.Sleep(pause)
		defer a.begin(nil, "bypass tap-0 (dead: %t) with %+q", dead, fmt.Sprintf("%+v", o))()
		from = time.Now()
		undo := r.Redirect(r.Node("tap-0").Public, address)
		if dead {
			r.Kill("tap-0")
			defer r.Restart("tap-0")
		}
		bubble.Within(5*recovery, func() bool { return answered.Load() >= enough })
		undo()
		to = time.Now()
	})
	r.rage(rng, []func(*action){func(*action) {}}) // An amendment could take the link away.
	if answered.Load() < enough {
		r.violate("the bypass answered only %d probes", answered.Load())
	}

	// Faults alone can leave coverage unconfirmed, so the reason must be the probes.
	seen := regexp.MustCompile("was concealed|no valid receipt|kept breaking off")
	for _, period := range [][2]time.Time{{}, {from, to}} {
		r.await("the standing shows the bypass", func() error {
			ctx, cancel := context.WithTimeout(r.healthy, 10*time.Second)
			defer cancel()
			s, _, err := r.Reader().Judge(ctx, period[0], period[1])
			c := s.Claims.Coverage
			if err == nil && (s.Overall.InOrder() || c.State == standing.Holds && !period[1].IsZero()) {
				r.violate("VIOLATION P10: with a bypass, the standing is %s: %s", s.Overall, c.Because)
			}
			if err == nil && !seen.MatchString(c.Because) {
				time.Sleep(time.Second)
				return fmt.Errorf("coverage is %s: %s", c.State, c.Because)
			}
			return err
		})
	}
}
