package gateway

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/proto/linkpb"
)

func TestAnHonestGatewayStaysUnderTheTapsFrameRate(t *testing.T) {
	if perSecond := time.Second / shortRound; perSecond >= link.FrameRate {
		t.Errorf("a gateway may flush %d frames a second, and a tap would slow it down", perSecond)
	}
}

func TestConnectionsFlushTogether(t *testing.T) {
	start := time.Unix(1e9, 0) // of a round of any length
	for _, length := range []time.Duration{shortRound, longRound, 2 * longRound} {
		for _, flushed := range []time.Duration{0, time.Microsecond, 3 * time.Millisecond} {
			if next := nextRound(start.Add(flushed), length).Sub(start); next != length {
				t.Errorf("in rounds of %v, a connection that flushed at %v flushes again at %v", length, flushed, next)
			}
		}
	}
}

const ms = time.Millisecond

// live has the vaults take so long over each frame for some time, and returns the length of the last round.
func live(rs *rounds, now *time.Time, wait, span time.Duration) (length time.Duration) {
	for end := now.Add(span); now.Before(end); *now = now.Add(length) {
		rs.vaults.note(wait)
		length = rs.choose(*now).length
	}
	return length
}

func TestRoundsAreShortUnlessSomethingIsBehindOrTheTimeCanBeSpared(t *testing.T) {
	for name, c := range map[string]struct {
		links, busy               int
		quickest, usual, lateness time.Duration
		want                      time.Duration
	}{
		"one link":                          {1, 1, ms, ms, 0, shortRound},
		"many links, of which few are busy": {64, 2, ms, ms, 0, shortRound},
		"busy links and near vaults":        {8, 4, ms, 2 * ms, 0, longRound},
		"busy links and distant vaults":     {64, 4, 4 * ms, 7 * ms, 0, shortRound},
		"very distant vaults":               {64, 4, 40 * ms, 42 * ms, 0, shortRound},
		"vaults that are behind":            {64, 4, 4 * ms, 12 * ms, 0, longRound},
		"vaults that are far behind":        {64, 4, 4 * ms, time.Second, 0, 2 * longRound},
		"a starved host":                    {1, 1, ms, ms, 3 * ms, longRound},
		"very many links":                   {256, 1, 40 * ms, 40 * ms, 0, longRound},
		"a queue among very many links":     {256, 1, 40 * ms, 47 * ms, 0, 4 * longRound},
		"a long one among 128":              {128, 1, 40 * ms, time.Second, 0, 4 * longRound},
		"a long one among 256":              {256, 1, 40 * ms, time.Second, 0, 16 * longRound},
	} {
		rs, now := rounds{links: c.links, busyLinks: c.busy, lateness: c.lateness}, time.Unix(1e9, 0)
		before := live(&rs, &now, c.quickest, time.Second)
		if got := live(&rs, &now, c.usual, 4*time.Second); got != c.want {
			t.Errorf("%s: rounds last %v, want %v", name, got, c.want)
		}
		if after := live(&rs, &now, c.quickest, 20*time.Second); after != before {
			t.Errorf("%s: rounds lasted %v before, and %v afterwards", name, before, after)
		}
	}
}

func TestAHeavyLoadOnSeveralLinksSparesLessTime(t *testing.T) {
	for wait, want := range map[time.Duration]time.Duration{ms: 6 * ms, 4 * ms: shortRound} {
		rs, now := rounds{links: 8, busyLinks: 4, textRate: 2 * heavyRate}, time.Unix(1e9, 0)
		if got := live(&rs, &now, wait, time.Second); got != want {
			t.Errorf("if the vaults take %v, rounds last %v", wait, got)
		}
	}
}

func TestOnlyUnderAHeavyLoadDoesEverySecondGatewayFlushMidway(t *testing.T) {
	start := time.Unix(3e9, 0) // of a round of any length
	for name, c := range map[string]struct {
		odd        bool
		textRate   float64
		wait       time.Duration
		next, then time.Duration
	}{
		"the first gateway": {false, 2 * heavyRate, ms, 6 * ms, 12 * ms},
		"the second":        {true, 2 * heavyRate, ms, 3 * ms, 9 * ms},
		"a lighter load":    {true, heavyRate / 2, ms, 8 * ms, 16 * ms},
		"distant vaults":    {true, 2 * heavyRate, 4 * ms, 4 * ms, 8 * ms},
	} {
		rs, now := rounds{links: 8, busyLinks: 4, textRate: c.textRate, odd: c.odd}, start
		live(&rs, &now, c.wait, time.Second)
		r := rs.choose(now)
		next := r.next(start, r.length)
		if then := r.next(next, r.length); next.Sub(start) != c.next || then.Sub(start) != c.then {
			t.Errorf("%s: it flushes after %v and %v", name, next.Sub(start), then.Sub(start))
		}
	}
}

func TestRoundsGrowSoonButNotForOneStall(t *testing.T) {
	rs, now := rounds{links: 1}, time.Unix(1e9, 0)
	live(&rs, &now, 4*ms, time.Second)
	if got := live(&rs, &now, time.Second, maxRetaining*shortRound); got != shortRound {
		t.Errorf("after one stall they last %v", got)
	}
	if got := live(&rs, &now, 20*ms, 80*ms); got == shortRound {
		t.Error("they are still short")
	}
	if got := live(&rs, &now, 4*ms, settling); got == shortRound {
		t.Error("they are short again at once")
	}
}

func TestTheLongestRoundsEndSoonAfterTheirQueue(t *testing.T) {
	for links, want := range map[int]time.Duration{mostLinks: longRound, 2 * mostLinks: 4 * longRound} {
		rs, now := rounds{links: links}, time.Unix(1e9, 0)
		live(&rs, &now, 4*ms, time.Second)
		if got := live(&rs, &now, 40*ms, 300*ms); got <= longRound {
			t.Fatalf("with %d links and a queue, rounds last %v", links, got)
		}
		if got := live(&rs, &now, 4*ms, settling/2); got != want {
			t.Errorf("with %d links, rounds last %v after the queue, want %v", links, got, want)
		}
	}
}

func TestATapsQueueAndItsReplicasLengthenItsRoundsForASecond(t *testing.T) {
	for name, m := range map[string]*linkpb.Message{"tap": {BehindUs: 7000, CommitUs: 30_000}, "replicas": {CommitUs: 37_000}} {
		var lag tapLag
		length := func(at time.Time) time.Duration { return round{length: shortRound}.lengthFor(lag.excess(at)) }
		lag.note(&linkpb.Message{BehindUs: 2000, CommitUs: 30_000})
		well := length(time.Now())
		for range 100 {
			m.CommitUs++
			lag.note(m)
		}
		if behind, later := length(time.Now()), length(time.Now().Add(2*settling)); well != shortRound || behind != longRound || later != shortRound {
			t.Errorf("%s: rounds last %v, then %v, then %v", name, well, behind, later)
		}
	}
}
