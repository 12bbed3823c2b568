// Package signedframes tries having the gateway sign each frame, so that a tap's stolen key could commit no output that
// the operator never sent. See journal/signed-frames.md.
package signedframes

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/sha512"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// A signedRecord is what a lane would hold for a frame.
type signedRecord struct {
	wire.Record
	frame     wire.Hash // of the frame as the gateway sent it
	signature []byte
}

var gateway = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// accepted is all that a replica can check, since it may not see the frame.
func (r signedRecord) accepted() bool {
	return ed25519.Verify(gateway.Public().(ed25519.PublicKey), r.frame[:], r.signature)
}

func commit(text string) (r signedRecord) {
	f := link.Frame{Number: 1, Pieces: []link.Piece{{Text: []byte(text)}}}
	r.frame = sha256.Sum256(canon.Encode(f.Code))
	r.signature = ed25519.Sign(gateway, r.frame[:])

	rand.Read(r.Nonce[:]) // The tap must draw this after the frame has come.
	t := link.NewTranscript(new(wire.Accord), new(link.Exchange))
	t.Add(&f.Pieces[0])
	leaf := wire.Leaf{Digest: t.Digest(r.Nonce), Size: f.Pieces[0].Size()}
	r.Kind, r.Digest = wire.FrameRecord, wire.FrameTree(r.Nonce, []wire.Leaf{leaf}).Root()
	return r
}

func TestAThiefCanPutATrueSignatureOnAFalseRecord(t *testing.T) {
	forged := commit("what the vaults hold")
	forged.Record = commit("what nobody was served").Record
	if !forged.accepted() {
		t.Error("the signature binds the record after all")
	}
	t.Logf("a frame's record has %d bytes, and would gain %d", len(canon.Encode(forged.Code)), 32+len(forged.signature))
}

// An Ed25519 signer chooses its nonce, and whoever shares its key can solve for that.
func TestAGatewayCanSendOut31BytesInEachSignature(t *testing.T) {
	r, secret := commit("an honest answer"), []byte("thirty-one bytes of the weights")
	expanded := sha512.Sum512(gateway.Seed())
	key, _ := edwards25519.NewScalar().SetBytesWithClamping(expanded[:32])
	blind := func(point []byte) *edwards25519.Scalar {
		sum := sha512.Sum512(slices.Concat(point, []byte(gateway[32:]), r.frame[:]))
		k, _ := edwards25519.NewScalar().SetUniformBytes(sum[:])
		return k.Multiply(k, key)
	}
	nonce, _ := edwards25519.NewScalar().SetCanonicalBytes(append(secret, 0))
	point := new(edwards25519.Point).ScalarBaseMult(nonce).Bytes()
	r.signature = slices.Concat(point, nonce.Add(nonce, blind(point)).Bytes())

	s, _ := edwards25519.NewScalar().SetCanonicalBytes(r.signature[32:])
	if read := s.Subtract(s, blind(r.signature[:32])).Bytes()[:31]; !r.accepted() || !bytes.Equal(read, secret) {
		t.Errorf("the accomplice reads %q", read)
	}
}

// RSA's signatures leave the signer no choice, if its key was made properly.
func BenchmarkAFrame(b *testing.B) {
	r := commit("an honest answer")
	key, _ := rsa.GenerateKey(rand.Reader, 3072)
	for name, work := range map[string]func(){
		"sign":     func() { ed25519.Sign(gateway, r.frame[:]) },
		"verify":   func() { r.accepted() },
		"sign-rsa": func() { _, _ = rsa.SignPKCS1v15(nil, key, crypto.SHA256, r.frame[:]) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
		})
	}
}
