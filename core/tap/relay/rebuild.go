package relay

import (
	"slices"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// This file decides what of a vault's opening may leave the site. A checker may be the operator's accomplice, and can
// decrypt it. So whatever the vault can vary, while the opening still matches its hash, is a way to signal.
//
// A commitment is a digest that the tap recorded, either in an exchange record or as a leaf of a frame's tree. It covers
// a prefix of the answer, whose length is its extent (see [link.Prefix]). The tap builds a new opening, in which:
//
//   - the request, salts, answer, metadata, extents and leaves are those that hash to the commitment;
//   - the exchange's number, which no hash binds, is 0;
//   - there is one prefix for each commitment, in a fixed order, and none whose challenges have been answered before;
//   - each prefix names the lowest of the challenges that it answers, and the tap posts the opening for them all.
//
// TestNoChangeToAnOpeningSurvivesRebuilding fails if the format gains another field that no hash binds.
//
// A vault can still choose when to hand in each commitment's opening, to which taps, and with which others of the same
// exchange. docs/inspect/signalling.md counts those choices.

// A draw is one epoch's verified draw, and what the tap has done about it.
type draw struct {
	*quorum.Challenges
	encodedProofs []byte
	byRecord      map[recordID][]uint32 // the challenges that fall in each record, in order

	posting sleep.Mutex    // held while its openings are being sent to a replica
	client  *quorum.Client // which sends them; guarded by posting

	// Guarded by Relay.mu.
	revealed wire.ChallengeSet // a majority holds their reveals
	taken    wire.ChallengeSet // this tap has taken their openings, which it does only once
	postings []*posting        // taken, and not yet revealed
}

type recordID struct {
	lane  wire.LaneID
	index uint64
}

func newDraw(drawn *quorum.Challenges) *draw {
	d := &draw{Challenges: drawn, encodedProofs: quorum.MarshalProofs(drawn.Proofs), byRecord: map[recordID][]uint32{}}
	for _, s := range drawn.Samples {
		d.byRecord[d.recordOf(s.Index)] = append(d.byRecord[d.recordOf(s.Index)], s.Index)
	}
	return d
}

func (d *draw) recordOf(index uint32) recordID {
	return recordID{d.Samples[index].Lane, d.Proofs[index].Index}
}

// answeredBy returns, in order, the challenges that a verified prefix answers: those that fall in the same exchange
// record as the one that it names, or in the same piece of a frame.
func (d *draw) answeredBy(p *link.Prefix) (indexes []uint32) {
	named, record := d.Samples[p.Index], &d.Proofs[p.Index].Record
	piece := named.Piece(record, p.Leaves)
	for _, index := range d.byRecord[d.recordOf(p.Index)] {
		if named.By != wire.ByByte || d.Samples[index].Piece(record, p.Leaves) == piece {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// rebuild checks an encoded joint opening, and returns the opening to post and the challenges that it answers, in
// order. It leaves out those for which answered returns true, and returns no opening if that is all of them.
// sound is false if data is not what a tap committed.
func (d *draw) rebuild(a *wire.Accord, data []byte, answered func(index uint32) bool) (fresh *link.JointOpening, indexes []uint32, sound bool) {
	given := new(link.JointOpening)
	if len(data) > a.MaxOpening() || canon.Decode(data, given.Code) != nil {
		return nil, nil, false
	}
	if _, sound := given.Verify(a, d.Samples, d.Proofs); !sound {
		return nil, nil, false
	}
	given.Exchange.Number, given.Answer.Exchange = 0, 0
	openings := map[uint32]*link.Opening{}
	var seen wire.ChallengeSet
	for _, p := range given.Prefixes {
		if seen.Has(p.Index) {
			continue
		}
		same := d.answeredBy(&p)
		for _, index := range same {
			seen.Add(index)
		}
		lowest := same[0]
		same = slices.DeleteFunc(same, answered)
		if len(same) > 0 {
			openings[lowest] = &link.Opening{Exchange: given.Exchange, Answer: given.Answer.Prefix(p.Extent), Leaves: p.Leaves}
			indexes = append(indexes, same...)
		}
	}
	if len(indexes) == 0 {
		return nil, nil, true
	}
	slices.Sort(indexes)
	return link.Join(openings), indexes, true
}
