package wire

import "testing"

func TestEveryRecordFallsInExactlyOneEpoch(t *testing.T) {
	head := func(number, size uint64) Head {
		return Head{Lane: LaneID{"tap-0", number}, Size: size, Root: Hash{byte(size)}, Counters: Counters{Totals: Totals{Exchanges: size, Bytes: 10 * size}}}
	}
	prev := &Seal{Epoch: 7, Earlier: CompactRange{{1}, {2}}, Cut: []Entry{{Head: head(1, 3), Closed: true}, {Head: head(2, 5)}}}
	prev.Latest = []LaneID{{"tap-0", 2}}
	for name, spoil := range map[string]func(*Seal){
		"":                         func(*Seal) {},
		"an epoch is skipped":      func(s *Seal) { s.Epoch++ },
		"another root is named":    func(s *Seal) { s.Previous[0]++ },
		"an old root is replaced":  func(s *Seal) { s.Earlier[2][0]++ },
		"an open lane is left out": func(s *Seal) { s.Cut = s.Cut[1:] },
		"a closed lane comes back": func(s *Seal) {
			s.Cut = append([]Entry{{Head: head(1, 4), FromSize: 3, From: Totals{Exchanges: 3, Bytes: 30}}}, s.Cut...)
		},
		"a lane number is skipped":  func(s *Seal) { s.Cut[1].Head.Lane.Number, s.Latest[0].Number = 4, 4 },
		"the latest lane is wrong":  func(s *Seal) { s.Latest[0].Number++ },
		"a record is skipped":       func(s *Seal) { s.Cut[0].FromSize++ },
		"a byte is drawn twice":     func(s *Seal) { s.Cut[0].From.Bytes-- },
		"a new lane starts late":    func(s *Seal) { s.Cut[1].From.Exchanges = 1 },
		"an idle lane changes root": func(s *Seal) { s.Cut[0].Head.Size = 5 },
	} {
		s := &Seal{Epoch: 8, Previous: prev.Root(), Earlier: prev.Next().Earlier, Cut: []Entry{{Head: head(2, 9), FromSize: 5, From: Totals{Exchanges: 5, Bytes: 50}}, {Head: head(3, 2)}}}
		s.Latest = []LaneID{{"tap-0", 3}}
		spoil(s)
		if err := s.Follows(prev); (err == nil) != (name == "") {
			t.Errorf("%q: %v", name, err)
		}
	}
}
