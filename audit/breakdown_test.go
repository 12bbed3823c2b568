package audit_test

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestOneCheckerCannotNameAChallengesModel(t *testing.T) {
	p := newParties(t)
	p.amend(5, func(terms *audit.Terms) {
		terms.Models = []audit.Model{nodetest.Model("large"), nodetest.Model("nano")}
	})
	for name, c := range map[string]struct {
		epoch   uint64
		numbers []uint16
		want    string
	}{
		"all agree":               {5, []uint16{2, 2, 2}, "nano"},
		"the first lies":          {5, []uint16{1, 2, 2}, "nano"},
		"the last lies":           {5, []uint16{1, 1, 2}, "large"},
		"two differ":              {5, []uint16{1, 2}, ""},
		"only one names a model":  {5, []uint16{0, 0, 1}, ""},
		"one vote":                {5, []uint16{1}, ""},
		"before the amendment":    {4, []uint16{1, 1}, "nano"},
		"not declared until then": {4, []uint16{2, 2}, ""},
	} {
		var ch audit.Challenge
		for _, number := range c.numbers {
			ch.Votes = append(ch.Votes, audit.Vote{Epoch: c.epoch, Model: number})
		}
		if got := ch.Model(p.Accord); got != c.want {
			t.Errorf("%s: the model is %q, want %q", name, got, c.want)
		}
	}
}

func TestAVotesModelHasOneEncoding(t *testing.T) {
	for _, model := range []uint16{0, 1, 0x0707} {
		vote, got := audit.Vote{Epoch: 1, Reason: audit.WorkDiffers, Model: model}, audit.Vote{Model: 9}
		if err := audit.Unmarshal(audit.Marshal(&vote), &got); err != nil || got != vote {
			t.Errorf("%+v came back as %+v, %v", vote, got, err)
		}
	}
	sound := audit.Marshal(&audit.Vote{Reason: audit.Replayed, Model: 0x0707})
	for name, bad := range map[string]string{"model 0": "\x81\x00\x00", "no reason": "\x80\x07\x07", "an unknown reason": "\x89\x07\x07"} {
		if audit.Unmarshal(bytes.Replace(sound, []byte("\x81\x07\x07"), []byte(bad), 1), new(audit.Vote)) == nil {
			t.Errorf("a vote with %s was accepted", name)
		}
	}
}

func TestABreakdownLosesNoVerdict(t *testing.T) {
	p := newParties(t)
	b := p.secondEpoch() // It has three matches, and then a mismatch for which no model is named.
	for i := range 2 {
		b.Challenges[i].Votes[0].Model, b.Challenges[i].Votes[1].Model = 1, 1
	}
	b.Challenges[2].Proof.Record.Finish = audit.Worked
	want := &audit.Breakdown{
		Links:   []audit.LinkCount{{Tap: "tap-0", Totals: audit.Totals{Exchanges: 10, Bytes: 1000}, Verdicts: audit.Verdicts{Challenges: 4, Match: 3, Mismatch: 1}}},
		Models:  []audit.ModelCount{{Model: "nano", Verdicts: audit.Verdicts{Challenges: 2, Match: 2}}},
		Idle:    audit.Verdicts{Challenges: 1, Match: 1},
		Unnamed: audit.Verdicts{Challenges: 1, Mismatch: 1},
	}
	got, decoded := must(b.Breakdown(p.Accord)), new(audit.Breakdown)
	if err := canon.Decode(canon.Encode(got.Code), decoded.Code); err != nil || !reflect.DeepEqual(got, want) || !reflect.DeepEqual(decoded, want) {
		t.Errorf("got %+v, which was decoded as %+v, %v", got, decoded, err)
	}
}

func TestALinksTrafficIsThatOfAllItsLanes(t *testing.T) {
	lane := func(tap string, number, from, to uint64) audit.Entry {
		head := audit.Head{Lane: audit.LaneID{Tap: tap, Number: number}, Counters: audit.Counters{Totals: audit.Totals{Exchanges: to}}}
		return audit.Entry{Head: head, From: audit.Totals{Exchanges: from}}
	}
	links := audit.BreakdownOf((&audit.Seal{Cut: []audit.Entry{lane("tap-0", 1, 7, 10), lane("tap-0", 2, 0, 4), lane("tap-1", 1, 5, 6)}})).Links
	if len(links) != 2 || links[0].Totals.Exchanges != 7 || links[1].Totals.Exchanges != 1 {
		t.Errorf("got %+v", links)
	}
}
