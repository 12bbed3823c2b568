package intake

import (
	"math/bits"
	"slices"
	"time"
)

// Busy peers send in rounds, by the clock, so their messages come in bursts. If the first of a burst began a sync, the
// others would wait for that and then need a second. So a loop lingers for the peers that it has come to expect. Peers
// that send at times of their own are seldom in one burst, and are not waited for. See journal/shared-syncs.md.

const (
	// A burst takes in what comes within maxLinger of its first message, or within two commits' time if that is less.
	maxLinger = time.Millisecond
	// What comes later still belongs to the same round for this long, and begins no new burst.
	leastRound = 3 * maxLinger

	regularFrom = 22 // of the last 32 bursts
)

// attendance has a bit for each of the latest bursts, which says whether a stream had a message in it.
type attendance struct {
	bits  uint32
	burst uint64 // of the lowest bit
}

// at returns the bits as they stand in a later burst, before the stream has come to it.
func (a attendance) at(burst uint64) uint32 { return a.bits << (burst - a.burst) }

// bursts follows the bursts of one loop.
type bursts struct {
	number     uint64
	began, end time.Time
	regulars   []*attendance
	commitsIn  time.Duration // a moving average
}

// note is called when a stream has given an item.
func (b *bursts) note(a *attendance, now time.Time) {
	if now.Sub(b.began) > leastRound {
		b.number, b.began, b.end = b.number+1, now, now.Add(min(2*b.commitsIn, maxLinger))
		b.regulars = slices.DeleteFunc(b.regulars, func(r *attendance) bool { return bits.OnesCount32(r.at(b.number)) < regularFrom })
	}
	if now.After(b.end) {
		return
	}
	a.bits, a.burst = a.at(b.number)|1, b.number
	if bits.OnesCount32(a.bits) > regularFrom && !slices.Contains(b.regulars, a) {
		b.regulars = append(b.regulars, a)
	}
}

// linger returns for how much longer to put off a commit. That is 0 once every regular has come.
func (b *bursts) linger(now time.Time) time.Duration {
	if slices.ContainsFunc(b.regulars, func(r *attendance) bool { return r.burst != b.number }) {
		return max(b.end.Sub(now), 0)
	}
	return 0
}

func (b *bursts) committed(took time.Duration) {
	b.commitsIn += (min(took, maxLinger) - b.commitsIn) / 8
}
