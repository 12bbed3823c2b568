package verify

import (
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"strings"
)

// The causes of findings, as far as they need telling apart.
const (
	tapReturned, tapSilent = 0, 1
	bypassed, dissented    = 2, 5
	restarts, input        = 11, 12
	aborts, skippedReplay  = 17, 18
	signalling, tapRetired = 19, 20
	recordsLost            = 21
)

// measuredCauses are those that rest on measurements alone.
var measuredCauses = []uint8{tapReturned, tapSilent, 6, 7, 8, 9, 10, 13, 15, tapRetired, recordsLost}

// laneCauses are those of them that are about a lane.
var laneCauses = []uint8{tapReturned, tapSilent, tapRetired, recordsLost}

// figures are what a finding says, besides its cause, subject and lane.
type figures struct {
	epoch, time, length, count uint64
	unanswered                 [4]uint64
}

// Finding checks that an exported finding is what its facts give. It accepts no exhibit but a checker's two votes:
// no run of the soak gives grounds for one against the operator.
func (a *Accord) Finding(data []byte) error {
	r := &reader{data: data}
	kind, version := r.name(), r.u8()
	var dating *reader
	if kind == "facts" && version == 3 {
		a.amendments(r)
		_, dating = a.timing(r)
		kind, version = r.name(), r.u8()
	} else if kind == "facts" && version == 2 {
		r.require(a.amendments(r) > 0, "a finding without amendments has the first form")
		kind, version = r.name(), r.u8()
	}
	r.require(kind == "facts" && version == 1, "not a finding")
	cause, lane := r.u8(), r.lane()
	said := figures{r.u64(), r.u64(), r.u64(), r.u64(), [4]uint64{r.u64(), r.u64(), r.u64(), r.u64()}}
	number := lane.Number
	if !slices.Contains(laneCauses, cause) {
		number = said.epoch
		r.require(lane.Number == 0, "it names a lane")
	}
	measured := a.measurements(r, cause, Lane{lane.Tap, number})
	if r.bool() {
		a.twoVotes(r, cause, Lane{lane.Tap, number})
		bare := said == figures{epoch: said.epoch, time: said.time}
		r.require(bare && len(measured) == 0 && r.u32() == 0 && r.u32() == 0, "it has more than its exhibit")
		return r.end()
	}
	var seals []Seal
	r.each(func() { seals = append(seals, a.published(r)) })
	var votes []vote
	r.each(func() { votes = append(votes, a.vote(r)) })
	if r.end() != nil {
		return r.err
	}

	if slices.Contains(measuredCauses, cause) {
		if len(seals)+len(votes) > 0 || len(measured) < 2 {
			return errors.New("two replicas did not measure that")
		}
		given := combined(measured)
		if dating != nil {
			given.epoch, given.time = dated(dating, cause, Lane{lane.Tap, number})
		}
		r.require(said == given && given.epoch > 0, "the replicas did not measure or date it so")
		return r.err
	}
	if len(measured) > 0 || len(seals) == 0 {
		return errors.New("it has measurements, or lacks its epoch's seal")
	}
	seal := seals[len(seals)-1]
	given, shown := figures{}, false
	switch cause {
	case dissented:
		shown = len(seals) == 1 && outvoted(lane.Tap, seal.Epoch, votes)
	case skippedReplay:
		shown = len(seals) == 1 && lazy(lane.Tap, seal.Epoch, votes)
	default:
		var previous Seal
		if len(seals) > 1 {
			previous = seals[0]
		}
		r.require(len(votes) == 0 && uint64(len(seals)) == min(seal.Epoch, 2) && (seal.Epoch == 1 || seal.Previous == previous.Root), "it lacks the seal before")
		given, shown = a.overBudget(cause, lane.Tap, previous, seal)
	}
	given.epoch, given.time = seal.Epoch, seal.time
	r.require(shown && said == given, "the epoch's evidence does not show that")
	return r.err
}

// measurements reads a list of measurements of one topic, in the order of their signers. For each signer it returns the
// earliest epoch and time that it gave, and the highest length and count.
func (a *Accord) measurements(r *reader, cause uint8, topic Lane) (measured []figures) {
	var last string
	r.each(func() {
		body := r.at
		r.require(r.u8() == cause && r.lane() == topic, "a measurement is of another topic")
		m := figures{epoch: r.u64(), time: r.u64(), length: r.u64(), count: r.u64()}
		keysSince := m.epoch
		if slices.Contains(laneCauses, cause) {
			keysSince = 0
		}
		signer := a.signed(r, body, keysSince, "measurement", "replica")
		r.require(signer >= last && m.epoch > 0 && m.length < 1<<63, "the measurements are out of order or malformed")
		measured, last = withFigures(measured, m, signer == last), signer
	})
	return measured
}

// withFigures adds a measurement, which may be by the same signer as the one before.
func withFigures(measured []figures, m figures, sameSigner bool) []figures {
	if len(measured) == 0 || !sameSigner {
		return append(measured, m)
	}
	own := &measured[len(measured)-1]
	*own = figures{epoch: min(own.epoch, m.epoch), time: uint64(min(int64(own.time), int64(m.time))),
		length: max(own.length, m.length), count: max(own.count, m.count)}
	return measured
}

// dated returns the epoch and the time that a certified timing gives a topic, or zeros.
func dated(r *reader, cause uint8, topic Lane) (epoch, time uint64) {
	r.require(!r.bool(), "it is a timesheet")
	r.each(func() {
		bySigner := map[string][]figures{}
		measurement := func() {
			itsCause, itsTopic := r.u8(), r.lane()
			m, signer := figures{epoch: r.u64(), time: r.u64(), length: r.u64(), count: r.u64()}, r.name()
			r.take(64)
			if itsCause == cause && itsTopic == topic {
				bySigner[signer] = withFigures(bySigner[signer], m, true)
			}
		}
		r.each(measurement)
		measurement()
		if len(bySigner) >= 2 {
			all := combined(slices.Concat(slices.Collect(maps.Values(bySigner))...))
			epoch, time = all.epoch, all.time
		}
	})
	return epoch, time
}

// combined returns the second earliest epoch and time, and the second highest length and count.
func combined(measured []figures) figures {
	var epochs, lengths, counts []uint64
	var times []int64
	for _, m := range measured {
		epochs, times, lengths, counts = append(epochs, m.epoch), append(times, int64(m.time)), append(lengths, m.length), append(counts, m.count)
	}
	for _, list := range [][]uint64{epochs, lengths, counts} {
		slices.Sort(list)
	}
	slices.Sort(times)
	return figures{epoch: epochs[1], time: uint64(times[1]), length: lengths[len(measured)-2], count: counts[len(measured)-2]}
}

// These are places in [Entry.counters]. The operator is the first of each four parties.
const unansweredAt, refusedAt, cutShortAt, abortedBytesAt, unservedAt = 4, 8, 12, 16, 22

// overBudget returns how much of a budget a tap used in an epoch, and whether that was too much.
func (a *Accord) overBudget(cause uint8, tap string, previous, seal Seal) (used figures, over bool) {
	var grown [len(Entry{}.counters)]uint64
	var crash [3]uint64 // refusals, aborted answers, and their bytes
	var closed, ownBits uint64
	t := a.at(seal.Epoch)
	for _, e := range seal.Entries {
		if e.Lane.Tap != tap {
			continue
		}
		var from Entry
		if i := slices.IndexFunc(previous.Entries, func(p Entry) bool { return p.Lane == e.Lane }); i >= 0 {
			from = previous.Entries[i]
		}
		for i, n := range e.counters {
			grown[i] += n - min(n, from.counters[i])
		}
		ownBits += e.Choices.OwnBits - min(e.Choices.OwnBits, from.Choices.OwnBits)
		for i := range crash {
			crash[i] += (e.extra[1+i] - min(e.extra[1+i], from.extra[1+i])) * min(t.crashBudget, 1)
		}
		ended := e.Closed
		if seal.sinceFormat5 {
			counted := from.Size > 0 && !slices.Contains(previous.Latest, e.Lane)
			ended = (ended || !slices.Contains(seal.Latest, e.Lane)) && !counted
		}
		if ended && e.Size > 0 {
			closed++
		}
	}
	switch cause {
	case restarts:
		return figures{count: closed}, closed > uint64(t.restartBudget) && slices.Contains(t.taps, tap)
	case input:
		used = figures{length: grown[unservedAt], count: grown[refusedAt], unanswered: [4]uint64(grown[unansweredAt:])}
		return used, used.count > t.refusalBudget+crash[0] || used.unanswered[0] > t.unansweredBudget+t.crashBudget ||
			used.length > t.gapBudget
	case aborts:
		used = figures{count: grown[cutShortAt], unanswered: [4]uint64{grown[abortedBytesAt]}}
		return used, used.count > t.abortBudget+crash[1] ||
			used.unanswered[0] > t.unansweredBudget+max(t.crashBudget, crash[2])
	case signalling:
		return figures{count: ownBits}, t.schedule != nil && ownBits > t.schedule.budget
	}
	return figures{}, false
}

func outvoted(checker string, epoch uint64, votes []vote) bool {
	reasons, given := map[string]Reason{}, map[Reason]int{}
	for _, v := range votes {
		if v.on != votes[0].on || v.on.epoch != epoch || v.reason == NotReplayable {
			return false
		}
		reasons[v.signer] = v.reason
		given[v.reason]++
	}
	return len(votes) == 3 && len(reasons) == 3 && len(given) == 2 && given[reasons[checker]] == 1
}

// lazy reports whether three votes for a match show that a checker lacks the tag which the other two expect.
func lazy(checker string, epoch uint64, votes []vote) bool {
	at := slices.IndexFunc(votes, func(v vote) bool { return v.signer == checker })
	if len(votes) != 3 || at < 0 {
		return false
	}
	var expected []string
	for i, v := range votes {
		if v.on != votes[0].on || v.on.epoch != epoch || v.reason != 1 || i > 0 && votes[i-1].signer >= v.signer {
			return false
		}
		if i != at {
			expected = append(expected, v.tags[at])
		}
	}
	given := sha256.Sum256([]byte("tapseal/v2/replay-tag-hash\n" + votes[at].tags[at]))
	return expected[0] == expected[1] && expected[0] != strings.Repeat("\x00", 12) && expected[0] != string(given[:12])
}

// twoVotes reads an exhibit, which must show that a checker contradicted itself in an epoch.
func (a *Accord) twoVotes(r *reader, cause uint8, topic Lane) {
	body := r.at
	r.require(r.u8() == cause && r.lane() == topic && r.u32() == 2, "it has another exhibit")
	v, w := a.vote(r), a.vote(r)
	a.signed(r, body, 0, "exhibit", "replica")
	reasons := cause == dissented && v.reason != w.reason && max(v.reason, w.reason) < NotReplayable
	tags := cause == skippedReplay && v.reason == 1 && w.reason == 1 && v.tags != w.tags
	own := v.on == w.on && v.on.epoch == topic.Number && v.signer == topic.Tap && w.signer == topic.Tap
	r.require(own && (reasons || tags), "the votes do not contradict each other")
}
