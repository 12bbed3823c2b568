package tap

import (
	"crypto/rand"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// This file is the tap's part in accounting for compute, and does nothing unless the accord declares a capacity. It keeps
// each gateway supplied with seeds of idle work, and says what credit an exchange has earned.
//
// A seed is an exchange that has no client (see [inference.IdleWork]). It earns once, because an exchange ends once. Nobody can
// work ahead on it, because its units follow from a random salt. The tap checks no result: that is for the checkers' samples.

// compute returns the terms under which work in a number format earns now. Idle work's format is "".
func (t *tap) compute(format string) wire.Compute {
	return computeTerms(t.self.Accord(), t.self.Epoch(), t.lastSeal.Load(), format)
}

// computeTerms returns the open epoch's terms on compute. seal is the last that the tap has verified, or nil.
//
// The tap cannot be sure in which epoch a record will fall. It may be the one after the open epoch. It may also be as early
// as the one after the seal, since the open epoch is only one replica's word. So the terms have the highest rate of all those
// epochs, which gives the least credit.
func computeTerms(a *wire.Accord, epoch uint64, seal *wire.Seal, format string) wire.Compute {
	terms, begun := a.InForce(epoch).Policy.Compute, provedBegun(a, seal)
	if terms.Declared() {
		terms.Rate = a.HighestRate(format, begun, max(epoch, begun)+1)
	}
	if proved := a.InForce(min(epoch, begun+1)).Policy.Compute.Idle; terms.Idle.Bands > 0 && proved.Bands == 0 {
		terms.Idle = proved // Readers allow for guesses at bands only from the epoch before theirs.
	}
	return terms
}

// provedBegun returns the latest epoch that a verified seal proves to have begun under a's terms. That is epoch 1 if the seal
// is nil, or names other terms.
func provedBegun(a *wire.Accord, seal *wire.Seal) uint64 {
	if seal == nil || a.CheckVersion(seal) != nil {
		return 1
	}
	return seal.Epoch + 1
}

// renewSeeds cancels the connection's seeds that have expired, and hands out new ones until its window is full. It does so
// even while clients are refused, since no such time is excused. The caller holds session.mu.
func (c *conn) renewSeeds() {
	s, terms := c.session, c.session.compute("")
	if !c.forSeeds {
		return
	}
	for _, x := range c.open {
		if time.Since(x.admitted) > terms.Expiry.Duration {
			x.cancelLocked(wire.OverAge)
		}
	}
	if terms.Idle.Rows == 0 || c.seedless.Load() || s.halted.Load() {
		return
	}
	for len(c.open) < link.IdleWindow {
		request := &link.Exchange{Request: link.SeedRequest(terms.Idle)}
		rand.Read(request.TextSalt[:])
		rand.Read(request.MetaSalt[:])
		x := &exchange{
			unitWork: terms.Idle.ResultOperations(), admitted: time.Now(),
			transcript: *link.NewTranscript(s.self.Accord(), request), validator: link.NewValidator(&request.Request, 0),
		}
		c.begin(x, request)
		c.wake()
	}
}

// isSeed reports whether the tap began the exchange itself. Such an exchange has no call.
func (x *exchange) isSeed() bool { return x.unitWork > 0 }

// credit returns what an exchange earns, given its last piece and when that came. Idle work earns if it is in time. An
// answer earns if it is complete, since only then does it have the token counts, which a replay checks.
func (s *session) credit(x *exchange, last *link.Piece, received time.Time) uint64 {
	switch {
	case x.isSeed():
		terms := s.compute("")
		if received.Sub(x.admitted) > terms.Expiry.Duration {
			return 0
		}
		credit := terms.Credit(uint32(len(link.IdleResults(last.Metadata).Done())), x.unitWork)
		s.idleCredit.Add(credit)
		s.counters.Extra.Withheld.Idle += s.withheld(credit, terms, "")
		return credit
	case x.earns != nil && last.Finish.Complete():
		terms := s.compute(x.earns.NumberFormat())
		credit := terms.ServedCredit(x.earns, last.Usage, int(x.transcript.Extent().Metadata))
		credit = s.rounding.round(credit, terms.Credit(wire.CreditedTokens, x.earns.TokenWork))
		s.servedCredit.Add(credit)
		x.withheld = s.withheld(credit, terms, x.earns.NumberFormat())
		return credit
	case x.cancelled != wire.Open, last.Finish == wire.Rejected: // Its client may be why it earns nothing.
		x.earns = nil
	}
	return 0
}

// withheld returns how much more some credit would be at the rate of the epoch that is proved to have begun. Readers add
// that if the record does fall in that epoch.
func (t *tap) withheld(credit uint64, given wire.Compute, format string) uint64 {
	a := t.self.Accord()
	own := a.InForce(provedBegun(a, t.lastSeal.Load())).Policy.Compute.RateOf(format)
	if own == 0 || own >= given.Rate {
		return 0
	}
	return uint64(float64(credit) * float64(given.Rate-own) / float64(own))
}
