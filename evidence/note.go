package evidence

import (
	"crypto/sha256"
	"fmt"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// Limits on notes, which bound what the office can make a replica store.
const (
	MaxNoteSize = 8 << 10 // bytes of ciphertext
	MaxNotes    = 20_000  // under one accord
)

// A Note is an inspector's remark on a finding. The office encrypts it to itself and signs it, and the replicas store it
// so that it outlives the office's disk. It is not evidence: it is in no bundle, and no verdict or standing depends on it.
type Note struct {
	Ciphertext []byte
	wire.Signed
}

func (*Note) Kind() string { return "note" }

// Key returns the note's key, which follows from its content.
func (n *Note) Key() string { return fmt.Sprintf("note/%x", sha256.Sum256(n.Ciphertext)) }

func (n *Note) Body(c *canon.Coder) {
	c.Bytes(&n.Ciphertext)
	c.Require(len(n.Ciphertext) <= MaxNoteSize, "the note is too long")
}

// Verify checks that the office signed the note, with any key that it has had.
func (n *Note) Verify(a *wire.Accord) error { return a.CheckSigned(n, wire.AnyEpoch, wire.Office) }
