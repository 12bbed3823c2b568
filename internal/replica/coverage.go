package replica

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// Gaps and budgets are in ledger time, which stands still while the inspection is down. Coverage must
// show exactly that time, so each replica also signs watches: what it saw, timed by its own clocks.
// No rule here depends on a watch. Readers combine those of a majority, with audit.AssessCoverage.
const (
	sampleEvery  = 250 * time.Millisecond
	publishEvery = time.Second // about this much of a watch is lost in a crash, and then counts as not recorded

	stallAfter = 2 * time.Second         // a longer wait for ledger time to advance ends a watch
	quietAfter = 1500 * time.Millisecond // a tap appends at least every 250 ms, and refuses requests after this long without a majority

	longestWatch = time.Hour   // readers interpolate within a watch
	jumpsApart   = time.Minute // so that a wall clock that keeps jumping cannot fill the ledger with watches

	// maxReports is how many of a checker's processes may report on one epoch.
	maxReports = 16
)

// A sample is what a replica saw at one moment.
type sample struct {
	ledger time.Duration // ledger time
	uptime time.Duration // by the monotonic clock
	wall   time.Time     // with no monotonic reading
	epoch  uint64        // the open one
	terms  *audit.Accord // of that epoch
	lanes  map[string]laneSize
}

// A laneSize is how many records this replica holds of a tap's latest lane.
type laneSize struct{ number, size uint64 }

// A pulse follows the growth of one tap's lanes.
type pulse struct {
	last laneSize
	grew time.Duration // the uptime at which it last grew
	lane uint64        // the lane that did, or 0 if none has since this process started to look

	// A silence is noticed late, and a quick restart only once it is over. The part
	// that was missed is added at the end, so that each gap has its real length.
	silentUntil time.Duration
}

// recording notes a lane's size, and reports whether its tap counts as recording.
func (p *pulse) recording(now laneSize, uptime time.Duration) bool {
	if now != p.last && now.size > 0 {
		if quiet := uptime - p.grew; p.lane > 0 && (quiet > quietAfter || now.number != p.lane) {
			p.silentUntil = max(p.silentUntil, uptime) + min(quiet, quietAfter)
		}
		p.grew, p.lane = uptime, now.number
	}
	p.last = now
	return p.lane > 0 && uptime-p.grew <= quietAfter && uptime >= p.silentUntil
}

// A watcher turns samples into watches. It does no I/O.
type watcher struct {
	previous *sample // the last at which ledger time had advanced
	pulses   map[string]*pulse
	jumped   time.Duration  // the uptime at which a jump of the wall clock last ended a watch, or 0
	open     *audit.Watch   // the one that is growing, or nil
	unsaved  []*audit.Watch // those that the ledger lacks, or has a shorter version of
}

// observe extends the open watch to a new sample, or starts another watch.
func (w *watcher) observe(s sample) {
	previous := w.previous
	if previous != nil && s.ledger <= previous.ledger+time.Nanosecond { // too little for a watch
		return
	}
	w.previous = &s
	if previous == nil || w.interrupted(previous, &s) {
		w.open, w.pulses = nil, map[string]*pulse{}
		w.silent(&s)
		return
	}
	silent := w.silent(&s)
	if w.open == nil || !slices.Equal(silent, w.open.Silent) || s.epoch != previous.epoch || w.open.Length >= longestWatch {
		from := previous.ledger
		if w.open == nil && from > 0 {
			// Ledger time may have stood at this very value throughout an outage, and another replica's watch may
			// end on it. Leaving out the first instant gives all honest replicas a hole in common, which no liar can bridge.
			from += time.Nanosecond
		}
		w.open = &audit.Watch{Epoch: s.epoch, From: from, Start: previous.wall, Silent: silent}
	}
	w.open.To, w.open.End = s.ledger, s.wall
	w.open.Length += s.uptime - previous.uptime
	if !slices.Contains(w.unsaved, w.open) {
		w.unsaved = append(w.unsaved, w.open)
	}
}

// interrupted reports whether the replica cannot vouch for the time between two samples.
// The monotonic clock stops while a machine is suspended, which only the wall clock shows.
func (w *watcher) interrupted(previous, s *sample) bool {
	if s.uptime-previous.uptime > stallAfter {
		return true
	}
	if s.wall.Sub(previous.wall) > stallAfter && (w.jumped == 0 || s.uptime-w.jumped > jumpsApart) {
		w.jumped = s.uptime
		return true
	}
	return false
}

// silent returns the taps that do not count as recording at a sample.
func (w *watcher) silent(s *sample) (taps []string) {
	for _, tap := range s.terms.Names(audit.Tap) {
		if w.pulses[tap] == nil {
			w.pulses[tap] = &pulse{last: s.lanes[tap]}
		}
		if !w.pulses[tap].recording(s.lanes[tap], s.uptime) {
			taps = append(taps, tap)
		}
	}
	return taps
}

// recordCoverage returns every replica's duty of sampling the lanes, and writing its watches to the ledger.
func (r *replica) recordCoverage() duty {
	var w watcher
	var saved time.Time
	started := time.Now()
	return func(ctx context.Context, _ book) error {
		b, err := r.read(ctx) // an old book would pair an old ledger time with the present
		if err != nil {
			return err
		}
		now, epoch := time.Now(), b.sealed()+1
		s := sample{b.now(), now.Sub(started), now.Round(0), epoch, b.accord.At(epoch), map[string]laneSize{}}
		for _, tap := range s.terms.Names(audit.Tap) {
			if id := (audit.LaneID{Tap: tap, Number: b.latestLane(tap)}); id.Number > 0 {
				size, err := r.lanes.Size(id)
				if err != nil {
					return err
				}
				s.lanes[tap] = laneSize{id.Number, size}
			}
		}
		w.observe(s)
		if len(w.unsaved) == 0 || time.Since(saved) < publishEvery {
			return nil
		}
		var t kv.Txn
		for _, watch := range w.unsaved {
			t.Put = append(t.Put, b.signed(watch))
		}
		if err := r.commit(ctx, t); err != nil {
			return err
		}
		w.unsaved, saved = nil, now
		return nil
	}
}

func reportsKey(checker string, epoch uint64) string { return epochKey("probes/"+checker, epoch) + "/" }

// admitReport lets a checker replace its report with a later version.
func (b book) admitReport(r *audit.ProbeReport) (*kv.Txn, error) {
	if r.Epoch > b.sealed()+1 {
		return nil, fmt.Errorf("epoch %d has not begun", r.Epoch)
	}
	held, ok := b.Get(r.Key())
	if !ok && b.Count(reportsKey(r.Signer, r.Epoch)) >= maxReports {
		return nil, fmt.Errorf("%s already has %d probe reports for epoch %d", r.Signer, maxReports, r.Epoch)
	}
	if ok && parse[audit.ProbeReport](held).Version >= r.Version {
		return nil, collision(r, held)
	}
	return &kv.Txn{Unchanged: []kv.Entry{{Key: r.Key(), Revision: held.Revision}}, Put: []kv.Entry{factEntry(r)}}, nil
}

// latestReports returns the last probe report of each checker that has made one.
func (b book) latestReports() (reports []kv.Entry) {
	for _, checker := range b.accord.Names(audit.Checker) {
		latest, ok := b.Last("probes/" + checker + "/")
		if !ok {
			continue
		}
		for e := range b.Range(reportsKey(checker, parse[audit.ProbeReport](latest).Epoch), "") {
			if e.Revision > latest.Revision {
				latest = e
			}
		}
		reports = append(reports, latest)
	}
	return reports
}

// unprobed reports whether two checkers get no receipts from a link even while its tap runs. Their probes
// would find no bypass whether or not there was one, so the link's gaps stay unexplained until that changes.
func (b book) unprobed(tap string) bool {
	failing := 0
	for _, e := range b.latestReports() {
		if parse[audit.ProbeReport](e).Failure(tap).Ongoing {
			failing++
		}
	}
	return failing >= 2
}

// observationsPage returns the watches and probe reports written after a revision,
// as many as suit one message, and the revision to go on from.
func (b book) observationsPage(after uint64) (page [][]byte, cursor uint64) {
	size := 0
	for e := range b.Since(after) {
		if !strings.HasPrefix(e.Key, "watch/") && !strings.HasPrefix(e.Key, "probes/") {
			continue
		}
		page, size = append(page, e.Value), size+len(e.Value)
		if len(page) == ledger.MaxBatch || size >= chunkSize {
			return page, e.Revision
		}
	}
	return page, b.Revision()
}
