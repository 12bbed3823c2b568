package rules

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// This file keeps one replica's [evidence.Watch] of the open epoch. timing.go makes timesheets from a majority's
// watches.

const (
	// LookEvery is how often a replica looks at the lanes.
	LookEvery = 250 * time.Millisecond
	// quietAfter is how long a lane may stop growing before its tap counts as not recording. A tap
	// appends at least every 250 ms, and refuses requests after this long without a majority.
	quietAfter = 1500 * time.Millisecond
)

// A Sight is what a replica sees of one tap.
type Sight struct {
	Lane, Size uint64 // the latest lane that the tap has written, and how many of its records this replica holds
	Credit     uint64 // of those records
	Calling    bool
}

// A Watcher turns what a replica sees into watches. Its moments are in uptime, which is the monotonic clock since the
// process started. Set Name and Boot before the first call. It is safe for concurrent use.
type Watcher struct {
	Name string // of the replica
	Boot uint64 // see [evidence.Watch.Boot]

	mu     sync.Mutex
	open   evidence.Watch // up to the last look; its Epoch is 0 before the first
	looked time.Duration
	booted time.Duration // the machine's age at that look, or 0
	ticked time.Duration // the last look at which ledger time had advanced
	down   bool          // since then, the replica has started or that time has stalled
	taps   map[string]*activity
	trail  trail

	missed  uint64 // the last epoch that was sealed before its first look
	blank   bool   // it had no saved watch then
	byWall  bool   // only the wall clock could time its last stop
	untimed bool   // its clock went back while it was stopped, and it has closed no epoch since

	reported  uint64        // the last epoch for whose seal this replica made a report
	asked     time.Duration // when it first did
	slept     time.Duration // the open watch's by then
	askedLast time.Duration // when it last did
	sealed    uint64        // the last epoch whose cut it has placed
	cut       placement     // where
}

// A placement says when a replica takes an epoch to have been cut, and between which moments it must have been.
type placement struct{ earliest, likely, latest time.Duration }

// An activity follows the growth of one tap's lanes. Where the looks leave the ends of a gap open, it is taken to be as
// long as it could have been. So it may be shown a few looks too long, but never too short.
type activity struct {
	last    Sight
	lane    uint64        // the lane that last grew, or 0 if none has since the replica was last down
	grew    time.Duration // the last look that showed growth
	settled time.Duration // up to when it is known whether the tap was recording
	away    time.Duration // the last look at which it was not calling
}

// Look extends the open watch to the present, and returns the final, unsigned watches of any epochs that have been
// sealed. The first call goes on from the replica's last saved watch, so the store must have caught up by then.
func (w *Watcher) Look(s State, now time.Duration, sights map[string]Sight) (final []*evidence.Watch) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.open.Epoch == 0 || s.Now() == 0 && s.LastSealed() == 0 { // The parties may first start their replicas days apart.
		w.resume(s, now)
	}
	jump := w.unseen(s, now)
	if jump.Abs() > time.Second && w.open.Slept < evidence.LongestEpoch {
		w.open.Slept = min(max(w.open.Slept+min(jump, evidence.LongestEpoch), 0), evidence.LongestEpoch)
	}
	w.open, w.down = w.until(s, now)
	before := w.looked
	w.looked = now
	w.watchTaps(s, before, sights)
	if !s.TimeIsOld && s.Now() != w.open.To {
		w.open.To, w.ticked, w.down = s.Now(), now, false
	}
	for w.open.Epoch <= s.LastSealed() && w.placeCut(s) {
		closed := splitWatch(&w.open, max(w.offset(w.cut.likely), 0))
		closed.Doubt = min(w.cut.latest-w.cut.earliest, evidence.LongestEpoch)
		if w.blank && closed.Epoch <= w.missed {
			closed.Doubt = evidence.LongestEpoch
		}
		w.follow(s, closed)
		if closed.Epoch == w.reported && closed.Slept > w.slept {
			// Replicas close at different moments, and must agree on whose that is.
			closed.Slept, w.open.Slept = w.slept, closed.Slept-w.slept
		}
		if w.untimed { // The stop that it cannot time may have come after the cut.
			w.open.Slept, w.untimed = evidence.LongestEpoch, false
		}
		if closed.Epoch > s.LastTimed() && (closed.Epoch > w.missed || !s.isWatched(closed.Epoch)) {
			final = append(final, closed)
		}
	}
	if w.open.Epoch > s.LastSealed() {
		w.open.From = s.SealedAt()
	}
	if !w.down && !s.TimeIsOld { // Otherwise its lanes may be far behind.
		w.trail.add(s, now, sights)
	}
	return final
}

// clockSettles is for how long after a machine starts its wall clock may still be making up for the time that it was off.
const clockSettles = 15 * time.Minute

// unseen returns how much more time may have passed since the last look than the monotonic clock shows. Where the
// machine counts its suspensions, a jump of the wall clock alone is no such time.
func (w *Watcher) unseen(s State, now time.Duration) time.Duration {
	before := w.booted
	if s.Boot != nil {
		w.booted = s.Boot()
	}
	if age := min(before, w.booted); age == 0 || w.byWall && age < clockSettles {
		return s.Wall.Round(0).Sub(w.open.Date) - (now - w.looked)
	}
	return max(w.booted-before-(now-w.looked), 0)
}

// Open returns the unsigned watch of the open epoch up to the present, or nil before the first look.
func (w *Watcher) Open(s State, now time.Duration) *evidence.Watch {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.open.Epoch == 0 {
		return nil
	}
	open, _ := w.until(s, max(now, w.looked))
	return &open
}

// Reported notes that this replica has reported its lanes for the seal of the open epoch, which has the given age. The
// cut is no earlier than the first such moment at which the seal was about due. A liar may ask at any time.
func (w *Watcher) Reported(s State, age, now time.Duration) {
	if age < s.DueAfter()-LookEvery {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.askedLast = now
	if epoch := s.LastSealed() + 1; epoch != w.reported {
		w.reported, w.asked, w.slept = epoch, now, w.open.Slept
	}
}

// noteBegan returns the note that the inspection had begun by a date, if that is news to the first timesheet. The note is
// synced with the first claim to a lane, and so before anything is served. A watch is synced only a second or two later.
func (s State) noteBegan(unixMilli uint64) []kv.Entry {
	if was, noted := beganKey.lookup(s); s.LastTimed() > 0 || noted && was <= unixMilli {
		return nil
	}
	return []kv.Entry{beganKey.entry(unixMilli)}
}

// resume begins with the replica's last saved watch, or else at the last timesheet. The machine's age times the rest,
// or the wall clock if the machine has restarted too.
func (w *Watcher) resume(s State, now time.Duration) {
	w.open, w.missed = evidence.Watch{Epoch: s.LastTimed() + 1, Date: s.Wall}, s.LastSealed()
	w.blank = s.lastWatch(w.Name) == nil
	if last := s.lastWatch(w.Name); last != nil && !last.Final {
		w.open = *last
	} else if last != nil {
		w.open.Epoch, w.open.Date = last.Epoch+1, last.Date
		w.follow(s, last)
	} else if date, length, ok := s.sealTime(max(s.LastTimed(), 1)); ok && s.LastTimed() == 0 {
		w.open.Date = date.Add(-length)
	} else if ok {
		w.open.Date = date
	}
	if began, noted := beganKey.lookup(s); noted && s.LastTimed() == 0 && w.blank {
		w.open.Date = slices.MinFunc([]time.Time{w.open.Date, time.UnixMilli(int64(began))}, time.Time.Compare)
	}
	pause := s.Wall.Sub(w.open.Date)
	w.byWall = s.Boot == nil || s.Now() > 0
	if s.Boot != nil && w.Boot != 0 && w.Boot == w.open.Boot {
		pause, w.byWall = s.Boot()-w.open.Booted, false
	}
	w.untimed = pause < -time.Second
	if w.untimed {
		w.open.Slept = evidence.LongestEpoch
	}
	w.looked = now - min(max(pause, 0), evidence.LongestEpoch/2)
	w.open.Date, w.ticked, w.down = s.Wall.Round(0).Add(w.looked-now), w.looked, true
}

// follow gives the open watch what it must tell of the time before it, in case its timesheet begins earlier. That
// cannot be before the last one that is certified ends.
func (w *Watcher) follow(s State, previous *evidence.Watch) {
	all, from, began := previous.Whole(), previous.Began, previous.Began+previous.Length
	own := slices.Index(slices.Sorted(slices.Values(s.Accord.Replicas())), w.Name)
	if t := timesheets.at(s.LastTimed()).get(s).Timesheet(); t != nil {
		from -= min(max(time.Duration(previous.Odometer-t.Odometers[own]), 0), from)
	}
	from = max(from, all.Length-evidence.LongestEpoch)
	earlier := all.Within(from, all.Length)
	earlier.Down = widened(earlier.Down)
	for i := range earlier.Links {
		l := &earlier.Links[i]
		l.Silent, l.Away = widened(l.Silent), l.Away[max(len(l.Away)-evidence.MostStretches, 0):]
	}
	w.open.Odometer, w.open.Earlier, w.open.Began = previous.Odometer+uint64(previous.Length), earlier, began-from
}

// offset returns how far into the open epoch a moment is.
func (w *Watcher) offset(moment time.Duration) time.Duration {
	return w.open.Length - (w.looked - moment)
}

// until returns the open watch as it is at a later moment, with nothing more about the taps, and whether the replica is
// down then.
func (w *Watcher) until(s State, now time.Duration) (open evidence.Watch, down bool) {
	open, down = w.open, w.down || now-w.ticked > evidence.LongestStall
	open.Length, open.Date = min(w.offset(now), evidence.LongestEpoch), s.Wall.Round(0)
	open.Boot, open.Booted = 0, 0
	if w.booted > 0 && w.Boot != 0 {
		open.Boot, open.Booted = w.Boot, w.booted+now-w.looked
	}
	if down {
		open.Down = widened(open.Down.With(w.offset(w.ticked), open.Length))
	}
	return open, down
}

// watchTaps adds each tap's silence to the open watch. before is the look before this one.
func (w *Watcher) watchTaps(s State, before time.Duration, sights map[string]Sight) {
	taps, now := map[string]*activity{}, w.looked
	var links []evidence.LinkGaps
	for _, tap := range slices.Compact(slices.Sorted(slices.Values(s.Accord.Directory().NamesSince(wire.Tap, w.open.Epoch)))) {
		l, sight := w.open.Link(tap), sights[tap]
		p := w.taps[tap]
		if p == nil || w.down {
			p = &activity{last: sight, settled: now, away: now}
		}
		if !sight.Calling {
			p.away = now
		}
		grew := sight.Size > 0 && (sight.Lane != p.last.Lane || sight.Size != p.last.Size)
		if p.lane == 0 && !grew || p.lane > 0 && (now-p.grew > quietAfter || grew && sight.Lane != p.lane) {
			// A silence is the inspection's once the tap has been calling for long enough to open a lane.
			addSilence(&l, w.offset(p.settled), w.open.Length, now-p.away <= quietAfter)
			p.settled = now
		}
		if grew {
			p.lane, p.grew, p.settled = sight.Lane, now, max(p.settled, before)
		}
		p.last, taps[tap] = sight, p
		if len(l.Silent) > 0 {
			links = append(links, l)
		}
	}
	w.taps, w.open.Links = taps, links
}

// addSilence adds a stretch to a link's gaps. Once there are too many, the link's silence is overstated, and its tap's
// absence understated.
func addSilence(l *evidence.LinkGaps, from, to time.Duration, away bool) {
	l.Silent = widened(l.Silent.With(from, to))
	if more := l.Away.With(from, to); away && len(more) <= evidence.MostStretches {
		l.Away = more
	}
}

// widened returns the stretches, with the closest joined while there are too many for a watch.
func widened(ss evidence.Stretches) evidence.Stretches {
	if len(ss) <= evidence.MostStretches {
		return ss
	}
	var between evidence.Stretches
	for i, s := range ss[1:] {
		between = append(between, evidence.Stretch{From: ss[i].To, To: s.From})
	}
	shortest := slices.MinFunc(between, func(x, y evidence.Stretch) int { return cmp.Compare(x.Length(), y.Length()) })
	return widened(ss.With(shortest.From, shortest.To))
}

// placeCut finds the moment at which the open watch's epoch was cut, and reports whether all is known of the time
// before that.
//
// A seal is published some time after its cut, and that time is the next epoch's. The seal's date says how much it is,
// but only within what the monotonic clock and the growth of the lanes allow.
func (w *Watcher) placeCut(s State) (ready bool) {
	if epoch := w.open.Epoch; w.sealed != epoch {
		date, length, ok := s.sealTime(epoch)
		if !ok {
			return false
		}
		since, most := s.Wall.Sub(date), w.open.Length-length
		if w.reported == epoch {
			most = min(w.looked-w.asked, w.open.Length)
			if since-time.Second > most { // A clock is wrong. Replicas' first reports may be a whole outage apart.
				since = w.looked - w.askedLast
			}
		}
		cut := placement{w.looked - w.open.Length, w.looked - max(min(since, most), 0), w.looked}
		w.sealed, w.cut = epoch, w.trail.bound(epoch, s.Seal(epoch), cut)
	}
	for _, p := range w.taps {
		if p.settled < w.cut.latest {
			return false
		}
	}
	return true
}

// splitWatch returns the final watch that has the first part of an open one, which it turns into the next epoch's.
func splitWatch(open *evidence.Watch, length time.Duration) *evidence.Watch {
	closed := *open
	closed.Boot, closed.Booted = 0, 0
	closed.Later = open.Within(length, open.Length)
	closed.Final, closed.Gaps, closed.Date = true, open.Within(0, length), open.Date.Add(length-open.Length)
	open.Epoch, open.Gaps, open.Slept, open.From = open.Epoch+1, closed.Later, 0, open.To
	return &closed
}
