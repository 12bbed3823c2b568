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

// A site is a gateway's loop and links on a clock of its own. Its links have a frame due when the test says so.
type site struct {
	gateway pace
	links   []pace
	due     []bool
	round
	flushes []time.Time
}

func newSite(links int) *site {
	return &site{links: make([]pace, links), due: make([]bool, links), round: round{start: time.Unix(1e9, 0), links: links}}
}

// run lets time pass, in which one link after another has a frame due.
func (s *site) run(span, every time.Duration) (frames int, longestWait time.Duration) {
	since := make([]time.Time, len(s.links))
	for passed := time.Duration(0); passed < span; passed, s.start = passed+ms/10, s.start.Add(ms/10) {
		if i := int(passed/every) % len(s.links); passed%every == 0 && !s.due[i] {
			s.due[i], since[i] = true, s.start
		}
		var flushed []int
		for i := range s.links {
			if s.due[i] && !s.start.Before(s.gateway.next) && !s.start.Before(s.links[i].next) {
				flushed = append(flushed, i)
			}
		}
		s.frames = len(flushed)
		if s.frames > 0 {
			s.gateway.pay(s.start, s.rest(), shortRound)
			s.flushes = append(s.flushes, s.start)
		}
		for _, i := range flushed {
			s.links[i].pay(s.start, s.lengthFor(0), s.lengthFor(0))
			s.due[i], frames, longestWait = false, frames+1, max(longestWait, s.start.Sub(since[i]))
		}
	}
	return frames, longestWait
}

func TestFramesLeaveAtOnceWhileTheyAreFew(t *testing.T) {
	for links, every := range map[int]time.Duration{1: 5 * ms, 4: 2 * ms} {
		s := newSite(links)
		s.run(time.Second, ms/10)
		s.run(100*ms, time.Hour)
		if frames, wait := s.run(time.Second, every); frames != int(time.Second/every) || wait > 0 {
			t.Errorf("%d links, after a surge: %d frames left, and one waited for %v", links, frames, wait)
		}
	}
}

func TestBusyLinksFlushTogetherAndByTheClock(t *testing.T) {
	for name, c := range map[string]struct {
		links       int
		queue, want time.Duration
	}{
		"one link":             {1, 0, shortRound},
		"one link and a queue": {1, 10 * ms, longRound},
		"four links":           {4, 0, longRound},
		"sixteen":              {16, 0, longRound},
		"four and a queue":     {4, time.Second, 2 * longRound},
	} {
		s := newSite(c.links)
		s.queue, s.start = c.queue, s.start.Add(1300*time.Microsecond)
		s.run(time.Second, ms/10)
		s.flushes = nil
		frames, _ := s.run(2*time.Second, ms/10)
		if rounds := int(2 * time.Second / c.want); len(s.flushes) != rounds || frames != rounds*c.links {
			t.Errorf("%s: %d frames left in %d rounds, want %d rounds", name, frames, len(s.flushes), rounds)
		}
		if at := s.flushes[0]; time.Duration(at.UnixNano())%c.want != 0 {
			t.Errorf("%s: a round began at %v", name, at)
		}
	}
}

// live has the vaults take so long over each frame for some time, and returns the last rest of a lone link.
func live(vaults *congestion, links int, wait, span time.Duration) (length time.Duration) {
	for ; span > 0; span -= length {
		vaults.note(wait)
		length = round{frames: 1, queue: vaults.queue(), links: links}.lengthFor(0)
	}
	return length
}

func TestRestsAreShortUnlessSomethingIsBehind(t *testing.T) {
	for name, c := range map[string]struct {
		links                 int
		quickest, usual, want time.Duration
	}{
		"near vaults":                   {1, ms, ms, shortRound},
		"distant vaults":                {64, 4 * ms, 7 * ms, shortRound},
		"very distant vaults":           {64, 40 * ms, 42 * ms, shortRound},
		"vaults that are behind":        {64, 4 * ms, 14 * ms, longRound},
		"vaults that are far behind":    {64, 4 * ms, time.Second, 2 * longRound},
		"a little among 256 links":      {256, 4 * ms, 5 * ms, longRound},
		"a queue among very many links": {256, 40 * ms, 44 * ms, 4 * longRound},
		"a long one among 128":          {128, 40 * ms, time.Second, 4 * longRound},
		"a long one among 256":          {256, 40 * ms, time.Second, 16 * longRound},
	} {
		var vaults congestion
		before := live(&vaults, c.links, c.quickest, time.Second)
		if got := live(&vaults, c.links, c.usual, 4*time.Second); got != c.want {
			t.Errorf("%s: rests last %v, want %v", name, got, c.want)
		}
		if after := live(&vaults, c.links, c.quickest, 20*time.Second); after != before {
			t.Errorf("%s: rests lasted %v before, and %v afterwards", name, before, after)
		}
	}
}

func TestRestsGrowSoonButNotForOneStallAndShrinkSoon(t *testing.T) {
	var vaults congestion
	live(&vaults, 1, 4*ms, time.Second)
	if got := live(&vaults, 1, time.Second, maxRetaining*shortRound); got != shortRound {
		t.Errorf("after one stall they last %v", got)
	}
	if got := live(&vaults, 1, 20*ms, 100*ms); got == shortRound {
		t.Error("they are still short")
	}
	live(&vaults, 1, 40*ms, 300*ms)
	if got := live(&vaults, 1, 4*ms, settling/2); got != shortRound {
		t.Errorf("after the queue they last %v", got)
	}
}

func TestATapsQueueAndItsReplicasLengthenItsRestsForASecond(t *testing.T) {
	for name, m := range map[string]*linkpb.Message{"tap": {BehindUs: 10_000, CommitUs: 30_000}, "replicas": {CommitUs: 40_000}} {
		var lag tapLag
		length := func(at time.Time) time.Duration { return round{frames: 1}.lengthFor(lag.excess(at)) }
		lag.note(&linkpb.Message{BehindUs: 2000, CommitUs: 30_000})
		well := length(time.Now())
		for range 100 {
			m.CommitUs++
			lag.note(m)
		}
		if behind, later := length(time.Now()), length(time.Now().Add(2*settling)); well != shortRound || behind != longRound || later != shortRound {
			t.Errorf("%s: rests last %v, then %v, then %v", name, well, behind, later)
		}
	}
}
