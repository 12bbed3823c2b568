package verify

import (
	"crypto/sha256"
	"slices"
	"strings"
)

// The causes of findings that have evidence to check. Those up to historyLost need no other check.
const (
	tapReturned, tapSilent = 0, 1
	bypassed, laneForked   = 2, 4
	dissented, unproven    = 5, 14
	historyLost            = 15
	skippedReplay          = 20
	signalling             = 21
	tapRetired             = 22
)

// Finding checks an exported finding and its evidence. It accepts none of concealment, a bypass or a
// lying replica, whose evidence it cannot check: no run of the soak gives grounds for one.
func (a *Accord) Finding(data []byte) error {
	r := &reader{data: data}
	r.require(r.name() == "finding", "not a finding")
	body := r.at
	cause, lane, epoch := r.u8(), r.lane(), r.u64()
	r.require(cause <= historyLost || cause == skippedReplay || cause == signalling || cause == tapRetired, "the cause is unknown, or is an unproven receipt or a lying replica")
	r.require((cause < bypassed || cause > laneForked) && cause != unproven, "it is of concealment, or of a bypass")
	r.take(7 * 8) // the time, length, count and unanswered bytes, which are two replicas' word

	var head, next Lane
	if r.bool() {
		head = a.head(r).Lane
	}
	if r.bool() {
		next, _ = a.claim(r)
	}
	r.each(func() {
		probe := r.at
		_, _ = r.lane(), r.take(1+3*32)
		a.signed(r, probe, anyEpoch, "probe", "checker")
	})
	lack, fork := r.bool(), r.bool()
	r.require(!lack && !fork, "it has evidence of concealment")
	var votes []vote
	r.each(func() { votes = append(votes, a.vote(r)) })
	seals, summary := r.u32(), r.bool()
	r.require(seals == 0 && !summary, "it has evidence against a replica")
	r.require(r.bool(), "it is only a suggestion")
	a.seconded(r, body, epoch)

	switch cause {
	case tapReturned:
		r.require(next == Lane{lane.Tap, lane.Number + 1}, "the tap did not open the next lane")
		fallthrough
	case tapSilent:
		r.require(head == lane, "the head is not of the lane")
	case tapRetired:
		r.require(head == lane && a.at(epoch).keys[node{lane.Tap, "tap"}] == nil, "the head is not of the lane, or the link is not retired")
	case dissented:
		r.require(outvoted(lane.Tap, epoch, votes), "the votes show no dissent")
	case skippedReplay:
		r.require(lazy(lane.Tap, epoch, votes), "the votes show no skipped replay")
	}
	return r.end()
}

// seconded reads the two signatures that end a finding. The first was made over the body with no signature in it.
func (a *Accord) seconded(r *reader, body int, epoch uint64) {
	draft := slices.Concat(a.domain("finding"), r.since(body), []byte{0})
	r.require(r.bool(), "it is only a draft")
	name := r.at
	drafter := r.name()
	r.require(a.signs(epoch, "replica", drafter, append(draft, r.since(name)...), r.take(64)), "no replica signed the draft")
	r.require(a.signed(r, body, epoch, "finding", "replica") != drafter, "one replica signed twice")
}

func outvoted(checker string, epoch uint64, votes []vote) bool {
	reasons, given := map[string]Reason{}, map[Reason]int{}
	for _, v := range votes {
		if v.on != votes[0].on || v.on.epoch != epoch {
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
