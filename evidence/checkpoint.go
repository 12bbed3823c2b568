package evidence

import (
	"crypto/ed25519"
	"encoding/base64"

	"golang.org/x/mod/sumdb/note"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// VerifierKey returns the node's public key in the format of golang.org/x/mod/sumdb/note, for verifying
// checkpoints.
func VerifierKey(n wire.Node) (string, error) { return note.NewEd25519VerifierKey(n.Name, n.Key[:]) }

// Checkpoint returns the epoch log's size and root at this epoch, with the cosignatures, as a signed note
// in the checkpoint format of transparency logs (https://c2sp.org/tlog-checkpoint).
func Checkpoint(p *wire.Published, a *wire.Accord) ([]byte, error) {
	return checkpoint(a, p.Seal.Epoch, p.Seal.LogRoot(), p.Cosignatures)
}

// Checkpoint returns the same note as [Checkpoint].
func (s *Summary) Checkpoint(a *wire.Accord) ([]byte, error) {
	return checkpoint(a, s.Epoch, s.LogRoot(), s.Cosignatures)
}

// checkpoint assembles the signed note. A note identifies each signature by a hash of its key, and an
// amendment may have replaced a replica's key, so it searches the past terms for the key that made each
// one.
func checkpoint(a *wire.Accord, epoch uint64, root wire.Hash, cosignatures []wire.Cosignature) ([]byte, error) {
	n := &note.Note{Text: a.CheckpointText(epoch, root)}
	for _, co := range cosignatures {
		for terms := a; terms != nil; terms = terms.Previous() {
			signer, ok := terms.Own().Node(co.Signer)
			if !ok || !ed25519.Verify(signer.Key[:], []byte(n.Text), co.Signature[:]) {
				continue
			}
			key, err := VerifierKey(signer)
			if err != nil {
				return nil, err
			}
			v, err := note.NewVerifier(key)
			if err != nil {
				return nil, err
			}
			id := v.KeyHash()
			sig := canon.Encode(func(c *canon.Coder) { c.U32(&id); c.Fixed(co.Signature[:]) })
			n.Sigs = append(n.Sigs, note.Signature{Name: co.Signer, Hash: id, Base64: base64.StdEncoding.EncodeToString(sig)})
			break
		}
	}
	return note.Sign(n)
}
