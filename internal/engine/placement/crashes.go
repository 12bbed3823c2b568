package placement

import (
	"cmp"
	"math"
	"time"
)

// SameCrash is how far apart two gateways may notice one crash.
const SameCrash = 2 * time.Second

// A suspect is the least trusted client that other gateways had on a server when it crashed.
type suspect struct {
	trust float64
	heard time.Time
}

func (s suspect) recentTrust() float64 {
	if time.Since(s.heard) > 2*SameCrash {
		return math.Inf(1)
	}
	return s.trust
}

// TellCrash tells the other gateways that a server has crashed, and this one's least trust in a client that was there.
func (t *Table) TellCrash(s *Server, trust float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for f := range t.followers {
		f.tell(s, nil)
		if f.unsent.Crashed == nil {
			f.unsent.Crashed = map[uint32]float64{}
		}
		f.unsent.Crashed[uint32(s.ID)] = trust
	}
}

// LeastTrustElsewhere returns the least that the others have told of a crash that this one noticed [SameCrash] ago, or
// infinity.
func (t *Table) LeastTrustElsewhere(s *Server) float64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return s.suspect.recentTrust()
}

// Abused returns when another gateway last told of a crash there under a client that had run out of trust already.
func (s *Server) Abused() time.Time { return *cmp.Or(s.abused.Load(), new(time.Time)) }

// A Suspect stands for a client that may have crashed a server. It has too few bits to test a guess of a key with.
type Suspect uint16

type bar struct {
	who Suspect
	at  time.Time
}

// Bar names the suspect in a server's crash, to every gateway.
func (t *Table) Bar(s *Server, who Suspect) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s.barred.Store(&bar{who, time.Now()})
	for f := range t.followers {
		f.tell(s, nil)
		if f.unsent.Barred == nil {
			f.unsent.Barred = map[uint32]uint32{}
		}
		f.unsent.Barred[uint32(s.ID)] = uint32(who)
	}
}

// Barred returns the suspect that some gateway has named last, and when.
func (s *Server) Barred() (Suspect, time.Time) {
	b := cmp.Or(s.barred.Load(), new(bar))
	return b.who, b.at
}
