package rules

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

// An epoch's time must end where its work does, or the next has time with no work to explain it. The seal's date does
// not ensure that: a liar that holds the seal up can take the date from early reports, and the heads from late ones. So
// each replica remembers how the lanes grew, and finds for itself when they reached the seal's heads.

// trailLength is about how many looks a trail keeps of an epoch that runs to its [ServiceLimit].
const trailLength = 2048

// A trail has some of the looks at which the lanes had grown, oldest first.
type trail []look

type look struct {
	epoch  uint64 // the first whose seal the replica had not seen
	at     time.Duration
	sights map[string]Sight
}

func (t *trail) add(s State, now time.Duration, sights map[string]Sight) {
	epoch, same := s.LastSealed()+1, func(x, y Sight) bool { return x.Lane == y.Lane && x.Size == y.Size }
	if len(*t) > 0 {
		last := (*t)[len(*t)-1]
		if now-last.at < ServiceLimit(s.policy(epoch))/trailLength || maps.EqualFunc(sights, last.sights, same) {
			return
		}
	}
	*t = append(*t, look{epoch, now, sights})
	if n := len(*t); n >= 4*trailLength { // The epoch has been extended, and was cut either on time or lately.
		kept := (*t)[:trailLength]
		for i := trailLength; i < n-trailLength; i += 2 {
			kept = append(kept, (*t)[i])
		}
		*t = append(kept, (*t)[n-trailLength:]...)
	}
}

// bound narrows a placement to the moments at which the lanes can have reached an epoch's seal, and forgets the epoch.
// The seal is nil if it has been forgotten.
func (t *trail) bound(epoch uint64, seal *wire.Seal, cut placement) placement {
	for _, l := range *t {
		if l.epoch != epoch || seal == nil {
			continue
		}
		if order := l.compare(seal); order < 0 {
			cut.earliest, cut.likely = l.at, max(cut.likely, l.at)
		} else if order > 0 {
			cut.latest, cut.likely = l.at, min(cut.likely, l.at)
			break
		}
	}
	*t = slices.DeleteFunc(*t, func(l look) bool { return l.epoch <= epoch })
	cut.earliest = min(cut.earliest, cut.likely)
	return cut
}

// compare says whether the lanes were short of a seal's heads, at them, or beyond them. A liar can cut each lane at
// another moment, so only their sums count: of credit, or if that is equal, of records.
func (l look) compare(seal *wire.Seal) int {
	var credit, records float64
	add := func(seen Sight, cut wire.Head) {
		credit += float64(int64(seen.Credit - cut.Counters.Credit))
		records += float64(int64(seen.Size - cut.Size))
	}
	for _, e := range seal.Cut {
		switch lane, seen := e.Head.Lane, l.sights[e.Head.Lane.Tap]; {
		case seen.Lane < lane.Number:
			add(Sight{Size: e.FromSize, Credit: e.From.Credit}, e.Head)
		case seen.Lane == lane.Number && (!e.Closed || seen.Size < e.Head.Size):
			add(seen, e.Head)
		case seen.Lane > lane.Number && lane.Number == seal.LatestLane(lane.Tap):
			add(seen, wire.Head{})
		}
	}
	return cmp.Or(cmp.Compare(credit, 0), cmp.Compare(records, 0))
}
