package wire

import (
	"fmt"

	"github.com/tapseal/tapseal/core/canon"
)

// A Reveal records whether the operator answered a challenge in time. Either a tap signs the hash of
// the encrypted opening that it posted, or a replica gathers a majority's signatures that the deadline
// passed. The ledger keeps whichever comes first.
type Reveal struct {
	Epoch  uint64
	Index  uint32
	Blob   Hash     // the SHA-256 of the encrypted opening; zero if the deadline passed
	Lapses []Signed // only if the deadline passed: the signatures of the challenge's [Lapse], in the order of their names
	Signed
}

func (*Reveal) Kind() string       { return "reveal" }
func (r *Reveal) KeyEpoch() uint64 { return r.Epoch }

func (r *Reveal) Key() string { return fmt.Sprintf("%sreveal/%08d", EpochPrefix(r.Epoch), r.Index) }

// Missed reports whether the deadline passed.
func (r *Reveal) Missed() bool { return r.Blob == Hash{} }

func (r *Reveal) Body(c *canon.Coder) {
	c.U64(&r.Epoch)
	c.U32(&r.Index)
	r.Blob.Code(c)
	if r.Missed() {
		canon.List(c, &r.Lapses, func(s *Signed, c *canon.Coder) {
			c.Name(&s.Signer)
			c.Fixed(s.Signature[:])
		})
	}
}

// Verify checks that a tap signed the reveal or, if it was missed, that a majority of replicas says so.
func (r *Reveal) Verify(a *Accord) error {
	if !r.Missed() {
		return a.checkSignedAs(r, r.Epoch, byTap)
	}
	if err := a.checkSignedAs(r, r.Epoch, byReplica); err != nil {
		return err
	}
	return r.checkLapses(a)
}

const (
	// MaxBody and MaxTokens are the highest [Policy.MaxBody] and [Policy.MaxTokens].
	MaxBody, MaxTokens = 64 << 20, 1 << 20
	// DefaultMaxBody is the [Policy.MaxBody] of a new accord.
	DefaultMaxBody = 32 << 20
	// LargestOpening is an upper bound on [Accord.MaxOpening].
	LargestOpening = MaxBody + 17<<20
)

// MaxOutput returns the most bytes of text that an answer of the given number of tokens may have. A tap
// has no tokenizer, so this is how it enforces max_tokens. One token can be long, but the mean of many is not, so
// the limit stops growing.
func MaxOutput(tokens uint32) int { return min(256*int(tokens), 8<<20) }

// MaxMetadata returns the most bytes of replay metadata that an answer of the given number of tokens may
// have, under a profile that allows perToken for each. There is room for a final hash as well.
func MaxMetadata(tokens uint32, perToken uint8) int { return int(perToken)*int(tokens) + len(Hash{}) }

// MaxOpening returns an upper bound on the size of an encrypted opening. The terms of the sum are the
// largest prompt; the longest answer, with its metadata; a 36-byte [Leaf] for each piece of the fullest
// frame; and the fixed fields. Amendments can only raise it, so the last one's holds for every epoch.
func (a *Accord) MaxOpening() int {
	p := &a.terms.Policy
	return int(p.MaxBody) + MaxOutput(p.MaxTokens) + MaxMetadata(p.MaxTokens, MaxMetadataPerToken) + MaxPieces*36 + 1024
}

// OpeningWeight returns what some bytes count for against a limit on the openings that a node holds or passes on. Such limits
// are stated for openings of up to 21 MiB. They stretch if the accord allows larger ones, so that as many of those fit.
func (a *Accord) OpeningWeight(bytes int) int64 {
	const unit = 21 << 20
	largest := int64(max(a.MaxOpening(), unit))
	return (int64(bytes)*unit + largest - 1) / largest
}
