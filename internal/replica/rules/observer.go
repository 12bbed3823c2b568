package rules

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file and delays.go have what one replica sees for itself, and signs as measurements (see incidents.go).
//
// An observer measures every duration by its own clock. That runs in real time, but stands still during an outage of
// the replicas. The stages of an epoch go by ledger time, as their deadlines do, but never faster than real time.
//
// A liar can hold up whatever a tap sends. So a tap is charged only while its calls, which come more than once a
// second, have stopped.
const (
	// clockCredit is how far ledger time may run ahead of real time between two looks, since ticks arrive unevenly.
	clockCredit = time.Second
	// awayAfter is how long a tap must go without calling to count as away.
	awayAfter = time.Second
	// unconfirmedFor is how long a replica may go without copying from a majority, or saving on one, before it no longer
	// times the waits that depend on that. It tries every second, and each try may take three.
	unconfirmedFor = 4 * time.Second
	// observedFor is how long an observer remembers a gap or an epoch that is over.
	observedFor = 2 * time.Minute
)

// An Observer is one replica's own record of gaps and delays. It is in memory, and observed.go says what
// outlasts a restart. Set Name before the first call. It is safe for concurrent use.
type Observer struct {
	Name string // of the replica
	// Lacks, if set, reports whether this replica has no copy of an opening.
	Lacks func(epoch uint64, opening wire.Hash) bool

	mu sync.Mutex

	now        time.Duration // the observer's clock, by which all other times are given unless they say otherwise
	step       time.Duration // how far ledger time advanced at the last look
	credit     time.Duration // how much further that may advance
	tickedReal time.Duration // the real time at which it last did
	ledgerTime time.Duration // at the last look
	realTime   time.Duration // at the last look
	beganReal  time.Duration // the real time of the first look, or of the last one before the first epoch began

	resumed bool // see [Observer.resume]

	copied, spread contact // see [Observer.Copied] and [Observer.Spread]

	listenedAt time.Duration // when a majority last said how long the lanes had been silent
	published  uint64        // the last epoch whose seal and cosignatures have been verified
	// the revision of the saved evidence up to which incidents have been looked at
	dated   uint64
	lacked  bool                             // a replica was awaited at that revision
	undated map[evidence.Topic]time.Duration // since when each finding has lacked its date
	callers map[string]*caller
	lanes   map[wire.LaneID]*observedLane
	epochs  map[uint64]*observedEpoch
	counts  VoteCountCache

	taken []*evidence.Measurement // during this look
}

// A contact is the last time that this replica did something with a majority.
type contact struct {
	real, at time.Duration // in real time, and by the observer's clock
	lost     bool          // at the last look or since, that was longer ago than unconfirmedFor
	owed     time.Duration // what the next look must take back, for a loss that no look saw
}

// renew notes a contact. Whatever held it up, such as a hung disk, may have held up the looks too.
func (c *contact) renew(o *Observer, realTime time.Duration) {
	if !c.lost && realTime-c.real > unconfirmedFor {
		c.lost, c.owed = true, o.now-c.at
	}
	c.real, c.at = realTime, o.now
}

// step returns by how much the waits that depend on the contact grow at this look. When the contact turns out to be lost, that
// is negative, and takes back what was counted since it was last made.
func (c *contact) step(o *Observer) time.Duration {
	wasLost, owed := c.lost, c.owed
	c.lost, c.owed = o.realTime-c.real > unconfirmedFor, 0
	switch {
	case !c.lost && wasLost: // The contact was missing for an unknown part of the step.
		return min(o.step, TickEvery) - owed
	case !c.lost:
		return o.step
	case wasLost:
		return -owed
	}
	return min(0, c.at-(o.now-o.step))
}

// Copied notes that this replica has just copied a majority's facts. One that cannot do so still hears ledger time, but does not
// see an epoch move on. So it times no epoch's stages meanwhile.
func (o *Observer) Copied(realTime time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.copied.renew(o, realTime)
}

// Spread notes that a majority has saved all of this replica's facts. While that fails, openings and votes cannot be saved
// either, so waiting for them is charged to no party.
func (o *Observer) Spread(realTime time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.spread.renew(o, realTime)
}

// DroppedOpenings notes that this replica has deleted some of an epoch's openings before every checker had voted on them. No
// checker is then called absent from that epoch.
func (o *Observer) DroppedOpenings(epoch uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if e := o.epochs[epoch]; e != nil {
		e.droppedOpenings = true
	}
}

// A caller is a tap.
type caller struct {
	calledReal time.Duration // when it last called this replica, in real time
	absence    time.Duration // since then, as of the last look
	heldReal   time.Duration // until when this replica held that call, or 0
	excused    bool          // the absence at the last look has turned out to be a wait for this replica's answer
}

// betweenCalls is the longest that a tap which is there takes to call again, once it has its answer.
const betweenCalls = wire.StandbyEvery * 3 / 2

// An observedLane is a lane, and the gap after it.
type observedLane struct {
	heardAt    time.Duration
	heardWall  time.Time     // heardAt by the wall clock
	rumouredAt time.Duration // a later time at which the tap may have been heard
	closed     bool          // by a seal that the observer has verified, or else an earlier process knew that the lane had ended
	succeeded  bool          // the tap has claimed the next lane, so the gap is over
	endedAt    time.Duration // when that was first seen

	absence, earlier time.Duration // the tap's latest absence in the gap, and the sum of those before it
	carried          time.Duration // the part of earlier that an earlier process counted, if the lane had not ended by this one's start
	counted          time.Duration // how much of both the last seal has counted against the budget
	spent            bool          // that was all of the gap

	dark map[string][]wire.Hash // for each checker, the nonces of its probes that got no output in the gap

	sightings int           // as [State.sightings] counted them at the last look
	sightedAt time.Duration // when the observer last learned of one
}

// sawBypass reports whether a probe may have got output without a receipt in the gap. That keeps the gap unexplained, even
// though it proves nothing: the checker may be the one that lies. A probe from well before the gap says nothing about it.
func (l *observedLane) sawBypass() bool { return l.sightings > 0 && l.sightedAt >= l.heardAt-probeWait }

// away returns how much of the gap is the tap's own time.
func (l *observedLane) away() time.Duration { return l.earlier + l.absence }

// Called notes a call from a tap, at a real time like those given to [Observer.Follow].
func (o *Observer) Called(name string, realTime time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	c := o.caller(name)
	c.excused = c.excused || c.heldReal > 0 && realTime-c.heldReal <= betweenCalls
	c.calledReal, c.heldReal = realTime, 0
}

// Held notes that this replica has kept a tap's last call waiting until now. Unless the tap then calls again promptly,
// it has been away since that call came.
func (o *Observer) Held(name string, realTime time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.caller(name).heldReal = realTime
}

// IsAway reports whether a tap has stopped calling.
func (o *Observer) IsAway(name string, realTime time.Duration) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return realTime-o.caller(name).calledReal > awayAfter
}

func (o *Observer) caller(name string) *caller {
	if o.callers == nil {
		o.callers = map[string]*caller{}
	}
	if o.callers[name] == nil {
		o.callers[name] = new(caller)
	}
	return o.callers[name]
}

func (o *Observer) lane(s State, id wire.LaneID) *observedLane {
	if o.lanes == nil {
		o.lanes = map[wire.LaneID]*observedLane{}
	}
	if o.lanes[id] == nil {
		o.lanes[id] = &observedLane{heardAt: o.now, heardWall: s.Wall}
	}
	return o.lanes[id]
}

// Hear takes the silences of the open lanes, which are as for [State.UpdateLastHeard]. But one is endless if the replicas have
// restarted and not heard the tap since, so that their restart does not pass for its being heard.
func (o *Observer) Hear(s State, ids []wire.LaneID, silences []time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.listenedAt = o.now
	for i, id := range ids {
		l, at := o.lane(s, id), o.now-silences[i]
		if silences[i] < l.carried { // The tap came back while this replica was down.
			l.heardWall, l.earlier, l.carried = s.Wall.Add(-silences[i]), l.earlier-l.carried, 0
		}
		if at <= l.heardAt {
			continue
		}
		// A stray batch can end a silence, once. So the tap of a lane with a gap must be heard twice running, and must also be calling.
		if s.HasGap(id) || l.succeeded {
			before, c := max(l.rumouredAt, l.heardAt), o.caller(id.Tap)
			if at < before+silentAfter/2 || c.calledReal == 0 || c.absence > awayAfter {
				continue
			}
			l.rumouredAt = at
			if at > before+2*silentAfter {
				continue
			}
		}
		l.heardAt, l.heardWall, l.absence, l.earlier, l.carried, l.dark = at, s.Wall.Add(-silences[i]), 0, 0, 0, nil
	}
}

// Follow looks at the store. It is called about once a tick, with the real time since the process
// started. It returns the signed measurements that the saved evidence lacks, which the caller must add to it.
func (o *Observer) Follow(s State, realTime time.Duration) []*evidence.Measurement {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.epochs == nil {
		o.epochs, o.ledgerTime, o.realTime, o.beganReal = map[uint64]*observedEpoch{}, s.Now(), realTime, realTime
	}
	if s.Now() == 0 && len(s.OpenLanes()) == 0 {
		o.beganReal = realTime
	}
	o.credit = min(o.credit, clockCredit) + realTime - o.realTime
	o.step = max(0, min(s.Now()-o.ledgerTime, o.credit))
	passed := o.step
	if passed > 0 {
		if real := realTime - o.tickedReal; real <= evidence.LongestStall { // Ledger time runs slow on busy replicas.
			passed = real
		}
		o.tickedReal = realTime
	}
	o.now, o.credit, o.ledgerTime, o.realTime, o.taken = o.now+passed, o.credit-o.step, s.Now(), realTime, nil
	for _, name := range s.Accord.Directory().NamesSince(wire.Tap, o.published) {
		c := o.caller(name)
		c.absence = max(0, min(c.absence+passed, realTime-c.calledReal))
	}

	for _, id := range gaps.lanes(s) {
		if !s.isFinished(id) {
			o.lane(s, id)
		}
	}
	o.hearEarlierLanes(s)
	for id, l := range o.lanes {
		if n := s.sightings(id); n > l.sightings {
			l.sightings, l.sightedAt = n, o.now
		}
		o.timeGap(s, id, l)
	}
	for _, c := range o.callers {
		c.excused = false
	}
	o.followSeals(s)
	for id, l := range o.lanes {
		o.measureGap(s, id, l)
	}
	o.followEpochs(s)
	o.resume(s)
	o.followIncidents(s)
	if loss := s.Accord.Loss(); loss != nil {
		o.measure(s, evidence.Measurement{Topic: evidence.Topic{Cause: evidence.HistoryLost, Subject: "replicas", Number: 1}, Epoch: 1, Count: loss.Epoch}, final)
	}

	maps.DeleteFunc(o.lanes, func(id wire.LaneID, l *observedLane) bool {
		gone := o.published > 0 && evidence.RetiredBy(s.Accord, id.Tap, o.published-1)
		return !s.HasGap(id) && (gone || l.spent && o.now-l.endedAt > observedFor)
	})
	return o.taken
}

// These say whether a measurement is of something that is over.
const ongoing, final = false, true

// measure signs m, unless this replica has said as much already. m's epoch and date default to the present. While a wait is
// ongoing, it is signed again only each time that it has doubled.
func (o *Observer) measure(s State, m evidence.Measurement, over bool) {
	m.Epoch, m.Time = cmp.Or(m.Epoch, o.published+1), cmp.Or(m.Time, s.Wall)
	if held := s.measured(m.Topic, o.Name); held != nil {
		m.Epoch, m.Time, m.Length, m.Count = held.Epoch, held.Time, max(m.Length, held.Length), max(m.Count, held.Count)
		if m.Length == held.Length && m.Count == held.Count || !over && m.Length < 2*held.Length {
			return
		}
	}
	s.Sign(&m)
	o.taken = append(o.taken, &m)
}

// MeasureAgain notes that another receipt is missing, for which an earlier exhibit has to stand. The measurement's count is the open
// epoch, by which readers doubt the periods up to then. It returns the measurement, unless this replica has said as much already.
func (o *Observer) MeasureAgain(s State, e *evidence.Exhibit) []*evidence.Measurement {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.taken = nil
	if open := s.LastSealed() + 1; s.mayDate(e) || s.isFound(e.Topic) {
		o.measure(s, evidence.Measurement{Topic: e.Topic, Epoch: open, Count: open}, final)
	}
	return o.taken
}

// secondAfter is how long a replica leaves itself to measure what two others have, before it only notes when it learned
// of that.
const secondAfter = 3 * TickEvery

// followIncidents notes when this replica first held each exhibit, and each finding that it has not measured for
// itself. So every finding gets a majority's measurements, which its date needs.
func (o *Observer) followIncidents(s State) {
	note := func(topic evidence.Topic) {
		if !slices.ContainsFunc(o.taken, func(m *evidence.Measurement) bool { return m.Topic == topic }) {
			o.measure(s, evidence.Measurement{Topic: topic, Epoch: topic.OwnEpoch()}, final)
		}
	}
	if o.undated == nil {
		o.undated = map[evidence.Topic]time.Duration{}
	}
	if o.lacked && !s.LacksAReplica() { // Some exhibits have waited for that.
		o.dated = 0
	}
	o.lacked = s.LacksAReplica()
	for entry := range s.View.Since(o.dated) {
		var topic evidence.Topic
		if exhibits.contains(entry.Key) {
			topic = exhibits.parse(entry).Topic
		} else if measurements.contains(entry.Key) {
			topic = measurements.parse(entry).Topic
		} else {
			continue
		}
		if e := s.exhibit(topic); e != nil && s.mayDate(e) {
			note(topic)
		}
		if _, known := o.undated[topic]; !known && s.needsDate(topic) {
			o.undated[topic] = o.now
		}
	}
	o.dated = s.View.Revision()
	for _, topic := range o.undatedTopics() {
		if !s.needsDate(topic) {
			delete(o.undated, topic)
		} else if o.now-o.undated[topic] >= secondAfter {
			note(topic)
		}
	}
}

func (o *Observer) undatedTopics() []evidence.Topic {
	return slices.SortedFunc(maps.Keys(o.undated), func(x, y evidence.Topic) int {
		return cmp.Compare(x.String(), y.String())
	})
}

// HasUndated reports whether some finding lacked its date at the last look.
func (o *Observer) HasUndated() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.undated) > 0
}

// NextDating returns the value that would date those findings which a majority has measured, or nil if there are none.
func (o *Observer) NextDating(s State) *evidence.Timing {
	o.mu.Lock()
	defer o.mu.Unlock()
	var dated []evidence.Incident
	for _, topic := range o.undatedTopics() {
		if in := s.incident(topic); len(dated) < evidence.MostDated && s.needsDate(topic) &&
			in.Signers() >= s.Accord.Majority() {
			dated = append(dated, *in)
		}
	}
	if dated == nil {
		return nil
	}
	return &evidence.Timing{Dated: dated}
}

// hearEarlierLanes keeps the gap after a lane that was only claimed from beginning while its tap still writes an earlier one.
func (o *Observer) hearEarlierLanes(s State) {
	for id, live := range o.lanes {
		if !live.succeeded || !s.IsOpen(id) || s.HasGap(id) {
			continue
		}
		latest := o.lanes[wire.LaneID{Tap: id.Tap, Number: s.LatestLane(id.Tap)}]
		if latest != nil && live.heardAt-latest.heardAt >= silentAfter {
			latest.heardAt, latest.heardWall, latest.absence, latest.earlier, latest.counted, latest.dark = live.heardAt, live.heardWall, 0, 0, 0, nil
		}
	}
}

// timeGap adds up the time since a lane was last heard in which its tap was away, until the tap claims the next lane.
func (o *Observer) timeGap(s State, id wire.LaneID, l *observedLane) {
	if l.succeeded {
		return
	}
	absence := max(0, min(o.caller(id.Tap).absence, min(o.now, o.listenedAt+TickEvery)-l.heardAt))
	if absence < l.absence && l.absence > betweenCalls && !o.caller(id.Tap).excused {
		l.earlier += l.absence
	}
	l.absence, l.succeeded, l.endedAt = absence, s.isSuperseded(id), o.now
}

// hasEnded reports whether a lane has a gap. A liar can keep a claim to the next lane for later, so a
// majority must also have stopped hearing the lane.
func (o *Observer) hasEnded(s State, id wire.LaneID, l *observedLane) bool {
	return l.closed || (s.HasGap(id) || l.succeeded) && o.isSilent(l)
}

func (o *Observer) isSilent(l *observedLane) bool { return o.listenedAt-l.heardAt >= silentAfter }

// measureGap signs what is known of the gap after a lane. A gap that is still going on is unexplained (TapSilent). Once
// the tap is back, the gap is a mere outage (TapReturned), provided that no probe got output meanwhile and that the
// probes are working.
//
// A link's retirement ends its gap too. If the gap had been reported by then, it is likewise an outage (TapRetired).
// Otherwise it is only the tap's exit.
func (o *Observer) measureGap(s State, id wire.LaneID, l *observedLane) {
	if !o.hasEnded(s, id, l) || s.isConcealed(id) || complaints.at(id).exists(s) {
		return // A complaint is about to become an exhibit of concealment.
	}
	m := evidence.Measurement{Topic: laneTopic(evidence.TapSilent, id), Time: l.heardWall}
	returned := laneTopic(evidence.TapReturned, id)
	switch {
	case s.measured(returned, o.Name) != nil:
	case !l.succeeded && evidence.RetiredBy(s.Accord, id.Tap, o.published+1):
		if s.isFound(m.Topic) && !l.sawBypass() {
			m.Cause = evidence.TapRetired
			o.measure(s, m, final)
		}
	case !l.succeeded:
		if l.away() >= s.OpenPolicy().Silence.Duration {
			o.measure(s, m, final)
		}
	case l.sawBypass() || s.probesFail(id.Tap):
		if !s.isFound(returned) {
			o.measure(s, m, final)
		}
	case o.now-l.endedAt >= probeWait:
		m.Topic, m.Length, m.Count = returned, l.away(), l.darkProbes(s)
		o.measure(s, m, final)
	}
}

// maxDarkProbes is how many of one checker's dark probes are counted in one gap.
const maxDarkProbes = 100

// Probed takes a verified probe. A dark probe, which got no output, only shows that a link served nothing during a gap.
// So it is counted if its lane is silent, and is never saved.
func (o *Observer) Probed(p *evidence.Probe) {
	o.mu.Lock()
	defer o.mu.Unlock()
	l := o.lanes[p.Lane]
	if l != nil && p.Outcome != evidence.ProbeDark { // Only a checker's first is saved.
		l.sightedAt = o.now
	}
	if p.Outcome != evidence.ProbeDark || l == nil || !o.isSilent(l) {
		return
	}
	if l.dark == nil {
		l.dark = map[string][]wire.Hash{}
	}
	if own := l.dark[p.Signer]; len(own) < maxDarkProbes && !slices.Contains(own, p.Nonce) {
		l.dark[p.Signer] = append(own, p.Nonce)
	}
}

// darkProbes returns how many dark probes at least two checkers have each reported in the gap.
func (l *observedLane) darkProbes(s State) uint64 {
	var counts []uint64
	for _, checker := range s.Accord.Checkers() {
		counts = append(counts, uint64(len(l.dark[checker])))
	}
	return evidence.MedianChecker(counts)
}

// countGaps measures each link whose gaps go over the policy's GapBudget in an epoch that has just been sealed.
//
// A gap counts from its very start in each epoch that it touches, so that a long gap cannot hide by spanning several
// epochs. It is reported only in the epoch in which it first takes the link over its budget.
func (o *Observer) countGaps(s State, seal *wire.Seal) {
	for _, e := range seal.Cut {
		if l := o.lanes[e.Head.Lane]; l != nil && e.Closed {
			l.closed = true
		}
	}
	total, counted := map[string]time.Duration{}, map[string]time.Duration{}
	for id, l := range o.lanes {
		if o.hasEnded(s, id, l) && !l.spent {
			total[id.Tap], counted[id.Tap] = total[id.Tap]+l.away(), counted[id.Tap]+l.counted
			l.counted, l.spent = l.away(), l.succeeded
		}
	}
	for tap, length := range total {
		// Another replica may see the budget passed one epoch later, and a finding needs both to name the same.
		before := evidence.Topic{Cause: evidence.GapsOverBudget, Subject: tap, Number: seal.Epoch - 1}
		alone := s.measured(before, o.Name) != nil && !s.isFound(before)
		if budget := s.policy(seal.Epoch).GapBudget.Duration; length > budget && (counted[tap] <= budget || alone) &&
			!evidence.RetiredBy(s.Accord, tap, seal.Epoch) {
			o.measure(s, inEpoch(evidence.GapsOverBudget, tap, seal.Epoch, length, 0), final)
		}
	}
}
