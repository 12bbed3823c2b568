package evidence

import (
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
)

func TestEveryRecordFallsInExactlyOneEpoch(t *testing.T) {
	head := func(number, size uint64) wire.Head {
		return wire.Head{Lane: wire.LaneID{Tap: "tap-0", Number: number}, Size: size, Root: wire.Hash{byte(size)}, Counters: wire.Counters{Totals: wire.Totals{Exchanges: size, Bytes: 10 * size}}}
	}
	prev := &wire.Seal{Epoch: 7, Earlier: wire.CompactRange{{1}, {2}}, Cut: []wire.Entry{{Head: head(1, 3), Closed: true}, {Head: head(2, 5)}}}
	prev.Latest = []wire.LaneID{{Tap: "tap-0", Number: 2}}
	skip := func(s *wire.Seal) {
		dated := uint64(2.8e12)
		s.Cut[1].Head.Lane.Number, s.Latest[0].Number = dated, dated
		s.Reports = []wire.HeadReport{{Lanes: []wire.HeldLane{{Lane: head(1, 0).Lane, Size: 3}, {Lane: head(3, 0).Lane, Fenced: true}}}}
	}
	for name, spoil := range map[string]func(*wire.Seal){
		"":                              func(*wire.Seal) {},
		"ok: a lane has a dated number": skip,
		"older rules have no such numbers": func(s *wire.Seal) {
			skip(s)
			s.Rules, prev.Rules = wire.Format5Rules, wire.Format5Rules
			s.Previous, s.Earlier = prev.Root(), prev.Next().Earlier
		},
		"an epoch is skipped":      func(s *wire.Seal) { s.Epoch++ },
		"another root is named":    func(s *wire.Seal) { s.Previous[0]++ },
		"an old root is replaced":  func(s *wire.Seal) { s.Earlier[2][0]++ },
		"an open lane is left out": func(s *wire.Seal) { s.Cut = s.Cut[1:] },
		"a closed lane comes back": func(s *wire.Seal) {
			s.Cut = append([]wire.Entry{{Head: head(1, 4), FromSize: 3, From: wire.Totals{Exchanges: 3, Bytes: 30}}}, s.Cut...)
		},
		"a lane number is skipped": func(s *wire.Seal) { s.Cut[1].Head.Lane.Number, s.Latest[0].Number = 4, 4 },
		"a lane with records is skipped": func(s *wire.Seal) {
			skip(s)
			s.Reports = []wire.HeadReport{{}, {Lanes: []wire.HeldLane{{Lane: head(3, 0).Lane, Size: 1}}}}
		},
		"the latest lane is wrong":  func(s *wire.Seal) { s.Latest[0].Number++ },
		"a record is skipped":       func(s *wire.Seal) { s.Cut[0].FromSize++ },
		"a byte is drawn twice":     func(s *wire.Seal) { s.Cut[0].From.Bytes-- },
		"a new lane starts late":    func(s *wire.Seal) { s.Cut[1].From.Exchanges = 1 },
		"an idle lane changes root": func(s *wire.Seal) { s.Cut[0].Head.Size = 5 },
	} {
		prev.Rules = wire.CurrentRules
		s := &wire.Seal{Epoch: 8, Previous: prev.Root(), Earlier: prev.Next().Earlier, Cut: []wire.Entry{{Head: head(2, 9), FromSize: 5, From: wire.Totals{Exchanges: 5, Bytes: 50}}, {Head: head(3, 2)}}}
		s.Latest = []wire.LaneID{{Tap: "tap-0", Number: 3}}
		spoil(s)
		if err := CheckFollows(s, prev); (err == nil) != (name == "" || strings.HasPrefix(name, "ok")) {
			t.Errorf("%q: %v", name, err)
		}
	}
}
