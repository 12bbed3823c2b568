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

// bundleVersion is the version of a bundle's encoding. Bundles are kept for ever.
const bundleVersion = 1

func (b *Bundle) body(c *canon.Coder) {
	version := uint8(bundleVersion)
	c.U8(&version)
	c.Require(version == bundleVersion, "a bundle of another version")
	canon.List(c, &b.Amendments, codeSigned)
	canon.Optional(c, &b.Previous, (*Published).code)
	b.Published.code(c)
	codeSigned(&b.Draw, c)
	canon.List(c, &b.Challenges, (*Challenge).code)
}

// Verify checks the whole bundle, and that every challenge has a verdict.
// The accord's first terms are enough: the bundle carries the amendments that it needs.
// But only an accord that includes an amendment can refuse the keys that it retired.
func (b *Bundle) Verify(a *Accord) error { return b.verify(a, true) }

// VerifySoFar is like Verify, but lets challenges lack a verdict.
func (b *Bundle) VerifySoFar(a *Accord) error { return b.verify(a, false) }

func (b *Bundle) verify(a *Accord, closed bool) error {
	a, err := a.Merge(b.Amendments)
	if err != nil {
		return err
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
