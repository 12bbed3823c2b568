package audit

import (
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/internal/canon"
)

// A Bundle is the evidence of one closed epoch. Every part carries its own proof. The replica
// that assembled it signs the whole as well, so that not even a spare vote can be left out.
type Bundle struct {
	Amendments []Amendment // all that were known then
	Previous   *Published  // nil for the first epoch
	Published  Published
	Draw       Draw
	Challenges []Challenge // one for each sample, in order
	Signed
}

func (*Bundle) kind() string { return "bundle" }

func (b *Bundle) body(c *canon.Coder) {
	canon.List(c, &b.Amendments, codeSigned)
	canon.Optional(c, &b.Previous, (*Published).code)
	b.Published.code(c)
	codeSigned(&b.Draw, c)
	canon.List(c, &b.Challenges, (*Challenge).code)
}

// Verify checks the whole bundle, and that every challenge has a verdict.
// The accord's first terms are enough: the bundle carries the amendments that it needs.
func (b *Bundle) Verify(a *Accord) error { return b.verify(a, true) }

// VerifySoFar is like Verify, but lets challenges lack a verdict.
func (b *Bundle) VerifySoFar(a *Accord) error { return b.verify(a, false) }

func (b *Bundle) verify(a *Accord, closed bool) (err error) {
	a = a.At(0)
	for i := range b.Amendments {
		if a, err = a.Amend(&b.Amendments[i]); err != nil {
			return fmt.Errorf("amendment %d: %w", i+1, err)
		}
	}
	seal := &b.Published.Seal
	if err := b.Published.Verify(a); err != nil {
		return fmt.Errorf("the root: %w", err)
	}
	if err := b.verifyLink(a); err != nil {
		return fmt.Errorf("the link to the previous root: %w", err)
	}
	samples, err := b.Draw.Samples(a, seal)
	if err = errors.Join(err, a.checkSigned(&b.Draw, seal.Epoch, Replica)); err != nil {
		return fmt.Errorf("the draw: %w", err)
	}
	if len(b.Challenges) != len(samples) {
		return fmt.Errorf("the draw has %d samples, but the bundle has %d challenges", len(samples), len(b.Challenges))
	}
	for i, sample := range samples {
		if err := b.Challenges[i].Verify(a, seal, sample); err != nil {
			return fmt.Errorf("challenge %d: %w", i, err)
		}
		if closed && b.Challenges[i].Verdict() == Undecided {
			return fmt.Errorf("challenge %d: no two votes agree", i)
		}
	}
	return a.checkSigned(b, seal.Epoch, Replica)
}

func (b *Bundle) verifyLink(a *Accord) error {
	if b.Previous == nil {
		return b.Published.Seal.Follows(nil)
	}
	if err := b.Previous.Verify(a); err != nil {
		return err
	}
	return b.Published.Seal.Follows(&b.Previous.Seal)
}
