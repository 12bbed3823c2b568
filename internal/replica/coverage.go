package replica

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// A gap is a period in which a link's tap is not recording. The rules measure gaps in ledger time, which stands still
// while the replicas are down. But inspectors must also be shown the periods in which the replicas were down, because
// nothing was recorded then either. So each replica signs watches. A watch says which taps the replica saw recording
// during some span of ledger time, and how long that span was by the replica's own clocks.
//
// No rule depends on a watch. Readers combine the watches of a majority, with standing.AssessCoverage, and count any time
// that those do not cover as unrecorded.
const (
	snapshotEvery = 250 * time.Millisecond
	// publishEvery is how often watches are saved. A crash loses about this much of a watch.
	publishEvery = time.Second

	// stallAfter is the longest wait for ledger time to advance that does not end a watch.
	stallAfter = 2 * time.Second
	// quietAfter is how long a lane may stop growing before its tap counts as not recording. A tap
	// appends at least every 250 ms, and refuses requests after this long without a majority.
	quietAfter = 1500 * time.Millisecond

	// longestWatch is the length at which a watch ends and another begins.
	longestWatch = time.Hour
	// mostUneven bounds the error of a reader, who interpolates the real time of a moment within a watch. Ledger time runs
	// slower while the replicas are busy, so a watch also ends once no steady pace fits all of it this well.
	mostUneven = time.Second
	// jumpsApart is the least time between two jumps of the wall clock that each end a watch, unless the second is over
	// twice as large. Without this limit, a clock that keeps jumping would fill the disks with watches.
	jumpsApart = time.Minute
)

// A snapshot is what a replica saw at one moment.
type snapshot struct {
	ledger time.Duration // ledger time
	uptime time.Duration // by the monotonic clock
	wall   time.Time     // with no monotonic reading
	epoch  uint64        // the open epoch
	terms  *wire.Accord  // of that epoch
	lanes  map[string]laneSize
	heard  map[string]bool // the taps that are calling this replica
}

// A laneSize is how many records this replica holds of the latest lane that a tap has written.
type laneSize struct{ number, size uint64 }

// A tapActivity follows the growth of one tap's lanes.
//
// A silence is noticed only after quietAfter, and a quick restart only once it is over. So the first part of every gap
// has already been counted as recorded. To make up for that, the tap goes on counting as silent after it is back, for
// as long as was wrongly counted. For example, if a tap stops for 10 s, the first 1.5 s count as recorded, and so the
// first 1.5 s after its return do not.
//
// Where the snapshots leave the exact times open, the gap is taken to be as long as it could have been. It may thus be
// shown a few snapshots too long, but never too short.
type tapActivity struct {
	last laneSize
	seen time.Duration // the uptime of the latest snapshot
	lane uint64        // the lane that grew, or 0 if none has grown since this process began to look

	grewBy   time.Duration // the uptime of the latest snapshot that showed growth
	unproven time.Duration // the time counted as recorded since the snapshot before that one, when the gap may have begun
	owed     time.Duration // how much longer the tap counts as silent, though it is back

	awayAt time.Duration // the uptime of the latest snapshot at which it was not calling
	heldUp bool          // the latest time in which it was not growing is not the tap's own
}

// noteCalls says whose time a silence is. It is the inspection's once the tap has been calling for quietAfter, which leaves a tap
// that starts the time to open a lane. What is owed after a gap goes to whoever had the gap's end.
func (p *tapActivity) noteCalls(heard bool, uptime time.Duration) {
	if !heard {
		p.awayAt = uptime
	}
	if p.lane == 0 || uptime-p.grewBy > snapshotEvery*2 {
		p.heldUp = uptime-p.awayAt > quietAfter
	}
}

// recording notes a lane's size, and reports whether its tap counts as recording since the previous snapshot.
func (p *tapActivity) recording(now laneSize, uptime time.Duration) bool {
	elapsed := uptime - p.seen
	grew := now != p.last && now.size > 0
	// The step in which a tap comes back from a gap counts as part of the gap.
	returned := grew && p.lane > 0 && (uptime-p.grewBy > quietAfter || now.number != p.lane)
	if returned {
		p.owed += p.unproven
	}
	if grew {
		p.grewBy, p.lane, p.unproven = uptime, now.number, 0
	}
	p.last, p.seen = now, uptime

	switch {
	case p.lane == 0 || returned || uptime-p.grewBy > quietAfter:
		return false
	case p.owed > 0:
		p.owed = max(0, p.owed-elapsed)
		return false
	}
	p.unproven += elapsed
	return true
}

// A paces is the range of paces, in real time for each unit of ledger time, that fit every snapshot of a watch.
type paces struct{ least, most float64 }

// admit reports whether a watch can grow to these lengths, and narrows the range to fit that moment too.
func (p *paces) admit(length, ledger time.Duration) bool {
	pace, slack := float64(length)/float64(ledger), float64(mostUneven)/float64(ledger)
	fits := p.least <= pace && pace <= p.most
	p.least, p.most = max(p.least, pace-slack), min(p.most, pace+slack)
	return fits
}

// A watcher turns snapshots into watches. It does no I/O.
type watcher struct {
	previous *snapshot // the last snapshot at which ledger time had advanced
	watched  *snapshot // the last at which a watch ended
	taps     map[string]*tapActivity
	jumped   time.Duration     // the uptime at which a jump of the wall clock last ended a watch, or 0
	jump     time.Duration     // the size of that jump
	open     *evidence.Watch   // the watch that is growing, or nil
	paces    paces             // of that watch
	unsaved  []*evidence.Watch // the watches that the saved evidence lacks, or has a shorter version of
}

// observe extends the open watch to a new snapshot, or starts another watch.
func (w *watcher) observe(s snapshot) {
	previous := w.previous
	if previous != nil && s.ledger <= previous.ledger+time.Nanosecond { // Ledger time has not advanced enough for a watch.
		return
	}
	w.previous = &s
	if previous == nil || w.interrupted(previous, &s) {
		w.open, w.taps = nil, map[string]*tapActivity{}
		w.silent(&s)
		return
	}
	silent, heard := w.silent(&s)
	step := s.uptime - previous.uptime
	goesOn := w.open != nil && slices.Equal(silent, w.open.Silent) && slices.Equal(heard, w.open.Heard) && s.epoch == previous.epoch
	if !goesOn || w.open.Length >= longestWatch || !w.paces.admit(w.open.Length+step, s.ledger-w.open.From) {
		from, start := previous.ledger, previous.wall
		if w.open == nil && w.watched != nil {
			// Readers time an outage from one watch's end to the next one's start. A wall clock that lost time must not shorten it.
			if least := w.watched.wall.Add(previous.uptime - w.watched.uptime); least.After(start) {
				start = least
			}
		}
		if w.open == nil && from > 0 {
			// Ledger time may have stood at this very value throughout an outage, and another replica's watch may
			// end on it. Every honest replica leaves out the nanosecond after that value. So no majority covers
			// that nanosecond, and one lying replica cannot hide the outage by bridging the others' watches.
			from += time.Nanosecond
		}
		w.open = &evidence.Watch{Epoch: s.epoch, From: from, Start: start, Silent: silent, Heard: heard}
		w.paces = paces{0, math.Inf(1)}
		w.paces.admit(step, s.ledger-from)
	}
	w.open.To, w.open.End, w.watched = s.ledger, s.wall, &s
	w.open.Length += step
	if !slices.Contains(w.unsaved, w.open) {
		w.unsaved = append(w.unsaved, w.open)
	}
}

// interrupted reports whether the replica cannot vouch for the time between two snapshots, because more than
// stallAfter passed. It checks the wall clock too, since the monotonic clock stops while a machine is suspended.
func (w *watcher) interrupted(previous, s *snapshot) bool {
	if s.uptime-previous.uptime > stallAfter {
		return true
	}
	if jump := s.wall.Sub(previous.wall); jump > stallAfter && (w.jumped == 0 || s.uptime-w.jumped > jumpsApart || jump/2 > w.jump) {
		w.jumped, w.jump = s.uptime, jump
		return true
	}
	return false
}

// silent returns the taps that do not count as recording at a snapshot, and those of them that are not to blame.
func (w *watcher) silent(s *snapshot) (taps, heard []string) {
	for _, tap := range s.terms.Names(wire.Tap) {
		if w.taps[tap] == nil {
			w.taps[tap] = &tapActivity{last: s.lanes[tap], seen: s.uptime, awayAt: s.uptime}
		}
		p := w.taps[tap]
		p.noteCalls(s.heard[tap], s.uptime)
		if p.recording(s.lanes[tap], s.uptime) {
			continue
		}
		taps = append(taps, tap)
		if p.heldUp {
			heard = append(heard, tap)
		}
	}
	return taps, heard
}

// recordCoverage returns the task that takes snapshots of the lanes, and saves this replica's watches.
func (r *replica) recordCoverage() task {
	var w watcher
	var saved time.Time
	started := time.Now()
	return func(_ context.Context, state rules.State) error {
		if state.TimeIsOld { // The snapshot would pair an old ledger time with the present.
			return nil
		}
		now, epoch := time.Now(), state.LastSealed()+1
		s := snapshot{
			ledger: state.Now(), uptime: now.Sub(started), wall: r.self.Machine.Now().Round(0),
			epoch: epoch, terms: state.Accord.At(epoch), lanes: map[string]laneSize{}, heard: map[string]bool{},
		}
		for _, tap := range s.terms.Names(wire.Tap) {
			s.heard[tap] = !r.observer.IsAway(tap, time.Since(r.started))
			if id := (wire.LaneID{Tap: tap, Number: state.LatestLane(tap)}); id.Number > 0 {
				size, err := r.lanes.Size(id)
				if err != nil {
					return err
				}
				s.lanes[tap] = laneSize{id.Number, size}
			}
		}
		// A claim alone ends no lane, so a tap may still be writing an earlier one.
		for _, id := range slices.Backward(state.OpenLanes()) {
			if latest := s.lanes[id.Tap]; latest.size == 0 && id.Number < latest.number {
				s.lanes[id.Tap] = laneSize{id.Number, r.laneSize(id)}
			}
		}
		w.observe(s)
		if len(w.unsaved) == 0 || time.Since(saved) < publishEvery {
			return nil
		}
		var facts []wire.Fact
		for _, watch := range w.unsaved {
			r.sign(watch)
			facts = append(facts, watch)
		}
		if err := r.saveOwn(facts...); err != nil {
			return err
		}
		w.unsaved, saved = nil, now
		return nil
	}
}
