package tap

import (
	"cmp"
	"crypto/rand"
	"slices"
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
	terms, begun := a.TermsAt(epoch).Policy.Compute, provedBegun(a, seal)
	if terms.Declared() {
		terms.Rate = a.HighestRate(format, begun, max(epoch, begun)+1)
	}
	if proved := a.TermsAt(min(epoch, begun+1)).Policy.Compute.Idle; terms.Idle.Bands > 0 && proved.Bands == 0 {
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

// renewSeeds cancels the connection's seeds that have expired, and hands out new ones until its window is full. It hands out
// none while the tap would refuse a client. The caller holds session.mu.
func (c *conn) renewSeeds() {
	s, terms := c.session, c.session.compute("")
	for _, x := range c.seeds {
		if time.Since(x.admitted) > terms.Expiry.Duration {
			x.cancelLocked(wire.OverAge)
		}
	}
	if terms.Idle.Rows == 0 || c.refusing.Load() || s.halted.Load() {
		return
	}
	for len(c.seeds) < link.IdleWindow && len(c.open) < maxOpen {
		request := &link.Exchange{Request: link.SeedRequest(terms.Idle)}
		rand.Read(request.TextSalt[:])
		rand.Read(request.MetaSalt[:])
		x := &exchange{
			unitWork: terms.Idle.ResultOperations(), admitted: time.Now(),
			transcript: *link.NewTranscript(s.self.Accord(), request), validator: link.NewValidator(&request.Request, 0),
		}
		c.seeds = append(c.seeds, x)
		c.begin(x, request)
	}
}

// isSeed reports whether the tap began the exchange itself. Such an exchange has no call.
func (x *exchange) isSeed() bool { return x.unitWork > 0 }

// forgetSeed frees a seed's place in the window. The caller holds session.mu.
func (c *conn) forgetSeed(x *exchange) {
	c.seeds = slices.DeleteFunc(c.seeds, func(other *exchange) bool { return other == x })
}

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
		return credit
	case x.earns != nil && last.Finish.Complete():
		terms := s.compute(x.earns.NumberFormat())
		credit := terms.ServedCredit(x.earns, last.Usage, int(x.transcript.Extent().Metadata))
		credit = s.rounding.round(credit, terms.Credit(wire.CreditedTokens, x.earns.TokenWork))
		s.servedCredit.Add(credit)
		x.length.unearned = x.unpricedReading(terms)
		return credit
	case last.Finish.Complete(), last.Finish == wire.Rejected, // as when its choices do not fit in one answer
		x.cancelled.By() == wire.ByClient, x.cancelled == wire.OverAge:
		x.length.unearned = x.unearned(s.compute(x.counts.model.NumberFormat()), last)
	}
	return 0
}

// widest is the most accelerators that one exchange is taken to keep at their full rate.
const widest = 16

// slowest is how many times longer than at the peak rate an engine is taken to need, at worst (see docs/compute.md).
const slowest = 100

// unpricedReading returns about the most that a prompt can have cost, if prompts earn nothing. It takes none
// of the operator's counts, so it shows only the request's size or its wait, as a power of two.
func (x *exchange) unpricedReading(terms wire.Compute) uint64 {
	model, wait := x.counts.model, time.Since(x.admitted)
	if !terms.Declared() || model.PromptCredit() > 0 {
		return 0
	} else if x.call.Streamed() && !x.call.Shape.Several && !x.length.began.IsZero() {
		wait = x.length.began.Sub(x.admitted)
	}
	most := float64(wait.Microseconds()) * float64(min(terms.Accelerators, widest))
	if model.TokenWork > 0 { // A token is at least a byte, and takes no more to read than to generate.
		perByte := cmp.Or(float64(model.PromptWork), slowest*float64(model.TokenWork))
		most = min(most, float64(x.input)*perByte*1e6/float64(terms.Rate))
	}
	return wire.PowerOfTwo(uint64(most))
}

// unearned returns about the most that an answer can have cost, if its client may be why it earned nothing. That is
// rounded up to a power of two, so as to hide its number of tokens.
func (x *exchange) unearned(terms wire.Compute, last *link.Piece) uint64 {
	if !terms.Declared() {
		return 0
	}
	model, shape, complete := x.counts.model, x.call.Shape, last.Finish.Complete()
	price := func(tokens, work uint64) float64 { return float64(tokens) * float64(work) * 1e6 / float64(terms.Rate) }
	most := float64(time.Since(x.admitted).Microseconds()) * float64(min(terms.Accelerators, widest))
	if shape.OnlyNumbers {
		if complete && model.TokenWork > 0 { // To read a token takes no more than to generate one.
			most = min(most, price(uint64(last.Usage.Prompt), cmp.Or(model.PromptWork, model.TokenWork)))
		}
		return wire.PowerOfTwo(uint64(most))
	}
	read := uint64(min(x.input, model.Context)) // A token is at least a byte.
	generated := uint64(x.transcript.Extent().Metadata) / uint64(max(model.MetadataPerToken, 1))
	switch {
	case complete:
		generated = min(generated, uint64(last.Usage.Completion))
		if counted := min(uint64(last.Usage.Prompt), uint64(x.input)+uint64(model.Context)); !x.length.padded {
			read = counted
		} else if counted > read {
			read = wire.PowerOfTwo(counted)
		}
	case x.call.Streamed() && !shape.Several:
		generated += wire.CreditedTokens // A few more may have been under way.
	default: // The tap sees nothing of an unstreamed answer until its end, nor of a choice until its turn.
		read, generated = uint64(x.input), uint64(x.call.Request.MaxTokens)
	}
	reading := max(price(read*(1+uint64(shape.Repeats)), model.PromptWork), float64(x.unpricedReading(terms)))
	if x.length.padded { // A second rounding, with other steps, would say more than the padded length does.
		generated = max(min(x.paddedTokens(), uint64(model.Context)), wire.PowerOfTwo(generated))
		return uint64(min(reading+price(generated, model.TokenWork), wire.MaxCredit))
	}
	return wire.PowerOfTwo(uint64(min(most, reading+price(generated, model.TokenWork))))
}
