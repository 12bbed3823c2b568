package evidence

import (
	"crypto/sha256"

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
	Deletes    wire.Hash // if there is no ciphertext, the Ref of the note that this one replaces
	Record     []byte    // with Deletes, a ciphertext that says who deleted it
	wire.Signed
}

func (*Note) Kind() string { return "note" }

// IsDeletion reports whether n only takes another note's place, so that no copy of that can come back.
func (n *Note) IsDeletion() bool { return len(n.Ciphertext) == 0 }

// Ref returns the hash of the ciphertext that the note has, or that it deletes.
func (n *Note) Ref() wire.Hash {
	if n.IsDeletion() {
		return n.Deletes
	}
	return sha256.Sum256(n.Ciphertext)
}

// Key returns the note's key, which follows from its content.
func (n *Note) Key() string { return "note/" + n.Ref().String() }

func (n *Note) Body(c *canon.Coder) {
	c.Bytes(&n.Ciphertext)
	if n.IsDeletion() {
		n.Deletes.Code(c)
		c.Bytes(&n.Record)
	}
	c.Require(len(n.Ciphertext)+len(n.Record) <= MaxNoteSize, "the note is too long")
}

// Verify checks that the office signed the note, with any key that it has had.
func (n *Note) Verify(a *wire.Accord) error { return a.CheckSigned(n) }
