package room

import (
	"math"
	"math/rand/v2"
	"testing"
)

// A store frees a tenth of what it holds in each epoch.
type store struct {
	Shares
	size int64
}

func (s *store) take(c Client, bytes int64) bool {
	fits := s.Fits(c, bytes, s.size-s.Total(), math.MaxInt64)
	if fits {
		s.Add(c, bytes)
	}
	return fits
}

func TestGreedyClientsLeaveRoomForOthers(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	link, other := rng.Uint64(), rng.Uint64()
	keys := []uint64{rng.Uint64(), rng.Uint64(), rng.Uint64()}
	for name, test := range map[string]struct {
		greedy func() Client
		others uint64
		full   float64
	}{
		"one key":      {func() Client { return Client{keys[0], link} }, link, 0.8},
		"three keys":   {func() Client { return Client{keys[rng.IntN(3)], link} }, link, 12. / 13},
		"made-up keys": {func() Client { return Client{rng.Uint64(), link} }, other, 16. / 17},
	} {
		t.Run(name, func(t *testing.T) {
			s := &store{size: 100 << 30}
			for range 50 {
				s.Age(0.9)
				for range 2000 {
					s.take(test.greedy(), 64<<20)
				}
				for range 1000 {
					if !s.take(Client{rng.Uint64(), test.others}, 4<<10) {
						t.Fatal("a modest client was refused")
					}
				}
			}
			if full := float64(s.Total()) / float64(s.size); math.Abs(full-test.full) > 0.01 {
				t.Errorf("the store is %.3f full, and not %.3f", full, test.full)
			}
		})
	}
}

func TestNobodyIsRefusedForChargesThatTheStoreDoesNotHold(t *testing.T) {
	s, c := new(Shares), Client{1 << 40, 2 << 40}
	s.Add(c, 1000)
	if s.Fits(c, 1, 100, 1000) || !s.Fits(c, 1, 100, 300) {
		t.Error("most makes no difference")
	}
	s.Add(c, -2000)
	s.Add(c, 8)
	if s.Total() != 8 || s.Fits(c, 0, 1, 1000) {
		t.Error("a refund left the client in credit")
	}
}

func TestASmallClientIsModestBesideOneFloodOrFiftyAndNobodyIsAmongEquals(t *testing.T) {
	client := func(key, group uint64) Client { return Client{key<<8 | key<<32, group<<8 | group<<32} }
	for _, floods := range []uint64{1, 50} {
		var s Shares
		for key := range floods {
			s.Add(client(key, 0), 400)
		}
		s.Age(0.5)
		s.Add(client(100, 0), 5)
		s.Add(client(101, 1), 5)
		got := [...]Modesty{s.Modesty(client(0, 0)), s.Modesty(client(100, 0)), s.Modesty(client(101, 1))}
		if got != [...]Modesty{Ordinary, ModestKey, ModestGroup} {
			t.Errorf("beside %d floods, got %v", floods, got)
		}
	}
}
