package liar

import (
	"bytes"
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/proto/ballotpb"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

func TestTheLiarLiesInEveryFieldOfTheBallots(t *testing.T) {
	w := rulestest.New(t, 1)
	l := New(w.Accord, w.State().Sign, 1)
	f := w.Endorsed(rulestest.Proposal{Slot: evidence.Slot{Epoch: 1}, Value: []byte("value")}, w.Majority()...)
	ballot := &rules.Ballot{Of: *f.Endorsement(), Step: 3}
	w.State().Sign(ballot)
	tally := &rules.Tally{Step: 3, Ballots: []wire.Signed{ballot.Signed}, Certificate: *f}
	changed := map[string]bool{}
	note := func(field string, differs bool) { changed[field] = changed[field] || differs }
	for _, m := range []proto.Message{
		&ballotpb.Round{Number: 1}, &ballotpb.Closing{Slot: wire.Marshal(f), Before: 1},
		&ballotpb.Motion{Step: 3, Proposal: wire.Marshal(f), Shown: tally.Marshal()},
		&ballotpb.Leading{Round: 1, Proposal: wire.Marshal(f)},
		&ballotpb.Ballot{Ballot: wire.Marshal(ballot)}, &ballotpb.Tally{Tally: tally.Marshal(), Proposal: wire.Marshal(f)},
		&ballotpb.Backlog{End: 9}, &ballotpb.Cosignatures{Signatures: [][]byte{ballot.Signature[:]}},
	} {
		for i := range 400 {
			lie := l.Change(m, string(rune('a'+i)), []Tactic{Corrupt, Equivocate}[i%2])
			for fields, j := m.ProtoReflect().Descriptor().Fields(), 0; j < fields.Len(); j++ {
				field := fields.Get(j)
				note(string(field.FullName()), !lie.ProtoReflect().Get(field).Equal(m.ProtoReflect().Get(field)))
			}
			switch lie := lie.(type) {
			case *ballotpb.Ballot:
				var b rules.Ballot
				signed := wire.Unmarshal(lie.Ballot, &b) == nil && b.Verify(w.Accord) == nil
				note("a signed ballot's step", signed && b.Step != ballot.Step)
				note("a signed ballot's slot", signed && b.Of.Slot != f.Slot)
				note("a signed ballot's value", signed && b.Of.Value != ballot.Of.Value)
			case *ballotpb.Tally:
				got := rules.ParseTally(lie.Tally)
				note("a tally's step", got != nil && got.Step != tally.Step)
				note("a tally's ballots", got != nil && !reflect.DeepEqual(got.Ballots, tally.Ballots))
				note("a tally's slot", got != nil && got.Slot != f.Slot)
				note("a tally's value", got != nil && !bytes.Equal(got.Value, f.Value))
			}
		}
	}
	for field, ok := range changed {
		if !ok {
			t.Errorf("it never lies about %s", field)
		}
	}
}
