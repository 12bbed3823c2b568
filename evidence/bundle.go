package evidence

import (
	"errors"
	"fmt"
	"sync"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// A Bundle is all the evidence for one epoch, in a form that can be verified offline.
//
// Each part carries its own signatures or proofs, so no verdict depends on the replica that assembled
// the bundle. That replica also signs the whole, so that nobody can later remove a part unnoticed, such
// as a third vote that no verdict needs.
type Bundle struct {
	Amendments []wire.Amendment // all that were known when the bundle was assembled
	Previous   *wire.Published  // the previous epoch's seal; nil for the first epoch
	Published  wire.Published
	Draw       wire.Draw
	Challenges []Challenge      // one for each sample, in order
	Timing     *Certificate     // of the epoch's [Timesheet]; nil until there is one, and in format 3
	Endings    []Certificate    // of the epoch's slots of [Endings], in order
	Reopened   []wire.Published // the earlier seals that this epoch's orders name, in order
	wire.Signed

	format3 bool // it was signed in that format, and so must keep it
}

func (*Bundle) Kind() string       { return "bundle" }
func (b *Bundle) KeyEpoch() uint64 { return b.Published.Seal.Epoch }

// bundleVersion is the first byte of a bundle's body. Bundles are kept for ever, so they need a version.
const bundleVersion = 4

func (b *Bundle) Body(c *canon.Coder) {
	version := uint8(bundleVersion)
	if b.format3 {
		version = 3
	}
	c.U8(&version)
	if c.Reading() {
		b.format3, b.Timing, b.Endings, b.Reopened = version == 3, nil, nil, nil
	}
	c.Require(version == bundleVersion || b.format3,
		fmt.Sprintf("a bundle of format version %d, which only a release of that version can verify", version))
	canon.List(c, &b.Amendments, wire.CodeSigned)
	canon.Optional(c, &b.Previous, (*wire.Published).Code)
	b.Published.Code(c)
	wire.CodeSigned(&b.Draw, c)
	canon.List(c, &b.Challenges, (*Challenge).code)
	if !b.format3 {
		canon.Optional(c, &b.Timing, wire.CodeSigned)
		canon.List(c, &b.Endings, wire.CodeSigned)
	}
	if len(b.Published.Seal.Orders) > 0 {
		canon.List(c, &b.Reopened, (*wire.Published).Code)
	}
	if c.Reading() {
		b.markEnded()
	}
}

// Verify checks every part of the bundle, and that every challenge has a verdict. A nil error means
// that the evidence is sound, and not that the verdicts are matches: use [Bundle.Count] for those.
//
// The accord's first terms are enough, because the bundle carries the amendments that it needs. But
// pass the latest accord if you have it. A forger who holds a retired key could leave out the amendment
// that retired it.
func (b *Bundle) Verify(a *wire.Accord) error { return b.verify(a, true, nothingKnown) }

// VerifyRest is like [Bundle.Verify], but trusts the signatures of the reveals and votes that the caller has verified.
func (b *Bundle) VerifyRest(a *wire.Accord, verified func(wire.Fact) bool) error {
	return b.verify(a, true, verified)
}

func nothingKnown(wire.Fact) bool { return false }

// VerifySoFar is like [Bundle.Verify], but allows challenges that have no verdict yet.
func (b *Bundle) VerifySoFar(a *wire.Accord) error { return b.verify(a, false, nothingKnown) }

func (b *Bundle) verify(a *wire.Accord, needVerdicts bool, verified func(wire.Fact) bool) error {
	a, err := a.Merge(b.Amendments)
	if err != nil {
		return err
	}
	for i := 1; i < len(b.Amendments); i++ { // Replicas keep the archived bundle, and repeats could make it too large to fetch.
		if b.Amendments[i].Number <= b.Amendments[i-1].Number {
			return errors.New("the amendments are repeated or out of order")
		}
	}
	seal := &b.Published.Seal
	if err := b.Published.Verify(a); err != nil {
		return fmt.Errorf("the root: %w", err)
	}
	if err := b.verifyLink(a); err != nil {
		return fmt.Errorf("the link to the previous root: %w", err)
	}
	if err := b.verifyTiming(a); err != nil {
		return fmt.Errorf("the timesheet: %w", err)
	}
	if err := b.verifyOrders(a); err != nil {
		return fmt.Errorf("the follow-ups: %w", err)
	}
	samples, err := b.Draw.Samples(a, seal)
	if err = errors.Join(err, a.CheckSignedSince(&b.Draw, seal.Epoch)); err != nil {
		return fmt.Errorf("the draw: %w", err)
	}
	if len(b.Challenges) != len(samples) {
		return fmt.Errorf("the draw has %d samples, but the bundle has %d challenges", len(samples), len(b.Challenges))
	}
	for i, err := range b.verifyChallenges(a, samples, verified) {
		if err != nil {
			return fmt.Errorf("challenge %d: %w", i, err)
		}
		if needVerdicts && b.Challenges[i].Verdict() == Undecided {
			return fmt.Errorf("challenge %d: no two votes agree, or the replicas have not certified that", i)
		}
	}
	if err := b.verifyEndings(a); err != nil {
		return fmt.Errorf("the endings: %w", err)
	}
	return a.CheckSigned(b)
}

// verifyChallenges returns each challenge's error, at least up to the first. A large draw takes several processors.
func (b *Bundle) verifyChallenges(a *wire.Accord, samples []wire.Sample, verified func(wire.Fact) bool) []error {
	errs, share := make([]error, len(samples)), max(1000, len(samples)/8+1)
	var verifying sync.WaitGroup
	for from := 0; from < len(samples); from += share {
		verifying.Go(func() {
			for i := from; i < min(from+share, len(samples)) && (i == from || errs[i-1] == nil); i++ {
				errs[i] = b.Challenges[i].verify(a, &b.Published.Seal, samples[i], verified)
			}
		})
	}
	verifying.Wait()
	return errs
}

// verifyLink checks that the bundle's seal continues from the previous epoch's seal.
func (b *Bundle) verifyLink(a *wire.Accord) error {
	if b.Previous == nil {
		return CheckFollows(&b.Published.Seal, nil)
	}
	if err := b.Previous.Verify(a); err != nil {
		return err
	}
	return CheckFollows(&b.Published.Seal, &b.Previous.Seal)
}

func (b *Bundle) verifyTiming(a *wire.Accord) error {
	if b.Timing == nil {
		return nil
	}
	if b.Timing.Timesheet() == nil || b.Timing.Slot.Epoch != b.Published.Seal.Epoch {
		return errors.New("the certificate is of something else")
	}
	return b.Timing.Verify(a)
}
