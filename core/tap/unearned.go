package tap

import (
	"math/rand/v2"
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

// This file keeps [wire.Counters.Unearned]: the most accelerator time that clients' exchanges can have taken. No count
// of tokens bounds that, since an engine may run at any share of the peak. How long they were open does.
//
// That time earns nothing, because an operator can keep exchanges open at will. It only withholds a finding, within
// [wire.Compute.EnginePercent].

// briefAnswer is so short that moving an answer's credit by that much cannot be told from a stall at a seal.
const briefAnswer = time.Second

// countOpenTime counts the exchanges that have no record yet, so that a long answer counts in each of its epochs. Those
// that are being padded go on counting, or the counter would show where padding begins. The caller holds s.mu.
func (s *session) countOpenTime(terms wire.Compute, now time.Time) {
	for _, c := range s.conns {
		for _, x := range c.open {
			s.counters.Unearned += x.unearned(terms, now.Sub(x.admitted), false)
		}
		for _, h := range c.padding.held {
			s.counters.Unearned += h.x.unearned(terms, now.Sub(h.x.admitted), false)
		}
	}
}

// countEndedTime counts the rest of an exchange whose record is being appended. The caller holds s.mu.
func (s *session) countEndedTime(x *exchange) {
	s.counters.Extra.Withheld.Served += x.withheld
	if terms := s.compute(""); terms.Declared() {
		s.counters.Unearned += x.unearned(terms, time.Since(x.admitted), true)
	}
}

// unearned returns the accelerator-microseconds that an exchange of some age adds to those of the earlier calls. Once
// it has ended, its age is rounded up to a power of two, so as to hide its number of tokens.
func (x *exchange) unearned(terms wire.Compute, age time.Duration, ended bool) uint64 {
	if x.isSeed() || terms.Imitated && x.earns != nil && age < briefAnswer { // It then costs just what it earns.
		return 0
	}
	before, total := x.counted, uint64(age.Microseconds())
	if ended && x.length.padded { // A fixed step would divide the answers that have one padded length.
		total += rand.Uint64N(total + 1)
	}
	if ended {
		total = wire.PowerOfTwo(total)
	}
	if model := x.counts.model; terms.Imitated && model != nil { // They charge for tokens, however slowly those come.
		tokens := 2 * max(x.call.Request.MaxTokens, x.input, wire.ShortPrompt)
		if cost := terms.Credit(uint32(wire.PowerOfTwo(uint64(tokens))), model.TokenWork); cost > 0 {
			total = min(total, cost/terms.Width())
		}
	}
	x.counted = max(before, total)
	return (x.counted - before) * terms.Width()
}
