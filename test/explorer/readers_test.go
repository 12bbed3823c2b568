//go:build linux

package explorer

import (
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestAConsoleThatLivedThroughAStormJudgesItsPeriodsAsNewReadersDo(t *testing.T) {
	longtest.Only(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 2))
		r := startRun(t, rng)
		defer r.checker.Close()
		defer r.report(seed)
		r.moreFaults = append(r.moreFaults, (*action).crashInALoop)
		r.weather(rng, seed, tasks)
		if r.healthy.Err() != nil {
			return
		}
		epochs := r.Reading().Timeline()
		time.Sleep(20 * time.Second) // Probes that are under way leave a period in doubt for a while.
		for range 4 {
			first := rng.IntN(len(epochs) - 1)
			last := first + rng.IntN(len(epochs)-1-first)
			within := func(i int) time.Time {
				return epochs[i].Start.Add(epochs[i].Length / 2).UTC().Truncate(time.Millisecond)
			}
			r.checkReadersAgree(recount.Span{From: within(first), To: within(last).Add(time.Millisecond)})
		}
	})
}

// crashInALoop restarts a checker more often than the replicas take new reports of its probes.
func (a *action) crashInALoop() {
	name := oneOf(a.rng, a.Names("checker")...)
	if !a.take(name) {
		return
	}
	defer a.begin([]string{name}, "crash %s in a loop", name)()
	for range 20 {
		a.Restart(name)
		time.Sleep(50 * time.Millisecond)
	}
}

func (r *run) checkReadersAgree(span recount.Span) {
	encode := func(s standing.Standing) string { text, _ := json.Marshal(s); return string(text) }
	var who, got, want string
	agree := func() bool {
		time.Sleep(time.Second)
		dossier, err := r.Reader().WriteDossier(r.healthy, io.Discard, span)
		var console standing.Standing
		page := r.Page("/api/v1/standing?from=" + span.From.Format(time.RFC3339Nano) + "&to=" + span.To.Format(time.RFC3339Nano))
		if err := errors.Join(err, json.Unmarshal([]byte(page), &console)); err != nil {
			who, got = "a reader", err.Error()
			return false
		}
		want = encode(r.StandingBetween(span.From, span.To))
		for name, s := range map[string]standing.Standing{
			"the console": console, "the dossier": dossier.Standing(),
		} {
			who, got = name, encode(s)
			if got != want {
				return false
			}
		}
		return true
	}
	if !bubble.Within(10*time.Second, agree) {
		r.t.Logf("%s says\n%s\nand the command\n%s", who, got, want)
		r.violate("%s and the command differ on %v to %v", who, span.From, span.To)
	}
}
