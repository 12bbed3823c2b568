// Package idle is the work that an accelerator does when it has nothing to serve. The work has no use. Its purpose is
// to show that the accelerator had no time for anything else, such as training.
//
// A unit of idle work is a fixed function of a shape, from the accord, and a seed, which comes from a tap:
//
//  1. The key is the SHA-256 of "tapseal/v2/idle-key\n", the shape's rows, width and steps, and the seed.
//  2. ChaCha20 (RFC 8439) under that key, with a nonce of zeros, gives the int8 entries of two matrices, row by row:
//     first the weights, which are width × width, and then the activations, which are rows × width.
//  3. A step multiplies the activations by the transpose of the weights, exactly, in int32. It passes every entry of
//     the product through a mixing function, the finaliser of MurmurHash3. The top bytes of the mixed entries, read as
//     int8, are the next activations. Each row's mixed entries are also added up, modulo 2³².
//  4. The result is the SHA-256 of "tapseal/v2/idle-result\n", the key, and every step's row sums, in order.
//
// Numbers are hashed as four bytes, most significant first.
//
// A unit that takes a GPU a tenth of a second would take a checker's core minutes. But rows never mix, so a shape may
// divide them into bands, whose number then enters the key. Each band has a hash of its own, as in 4, and the unit's
// result is the first bit of each. A checker computes one band. Guessing its bit succeeds half the time, for which
// package standing allows. See journal/bands.md.
//
// Integer sums are the same in any order, so every processor gives the same bits however it tiles the product. Nothing
// can be computed before the seed is known, since both matrices come from it. The mixing keeps steps from being merged
// into one product, and keeps a row's sum from being found without its entries. The entries are dense and use all eight
// bits, so sparse units do not apply, and the sums that Strassen's method multiplies would not fit an int8 tensor core.
// None of this is a proof that there is no shortcut. docs/compute.md says what the design rests on.
//
// [CPU] computes the function. Its products are in portable.go, and again in vnni_amd64.go for AVX-512 VNNI.
// [Worker] is how a gateway or a replayer asks for it, and remote.go carries that over HTTP to an operator's own accelerators.
package idle

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"slices"

	"golang.org/x/crypto/chacha20"
	"golang.org/x/crypto/chacha20poly1305"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// A Task is what a worker is asked for: a whole unit, or one of its bands.
type Task struct {
	wire.IdleShape
	Seed wire.Hash `json:"seed"`
	Band *uint32   `json:"band,omitempty"` // from 0
}

// Validate returns an error unless the task is defined.
func (t Task) Validate() error {
	if t.Band != nil && int64(*t.Band) >= t.Bands {
		return errors.New("band must be less than bands")
	}
	return t.IdleShape.Validate()
}

// wantsBits reports whether the task's result is a bit for each band. Otherwise it is a hash.
func (t Task) wantsBits() bool { return t.Bands > 0 && t.Band == nil }

// A Worker computes units of idle work. It is all that an engine must supply for its compute to be accounted for.
type Worker interface {
	// Work returns the result of one task. It is called from many goroutines at once, so that more work is always
	// waiting. A worker that shares its accelerators with an engine must let the engine's requests go first, after at
	// most one more step, and so Work may block for as long as the engine is busy. It must return soon after ctx ends.
	//
	// A wrong result is a mismatch if it is drawn, while an error only earns nothing. So a worker that is in any doubt
	// must return an error.
	Work(ctx context.Context, t Task) ([]byte, error)
}

// CPU is a [Worker] that computes each unit on the calling goroutine. With AVX-512 VNNI it comes close to a core's
// peak. Any other processor gives the same results, about 200 times more slowly.
type CPU struct{}

// Work implements [Worker].
func (CPU) Work(ctx context.Context, t Task) ([]byte, error) {
	err := t.Validate()
	if err != nil {
		return nil, err
	}
	return compute(ctx, fastest(), t)
}

// Compute returns the result of one unit. The shape must be valid, and have no bands.
func Compute(shape wire.IdleShape, seed wire.Hash) wire.Hash {
	result, _ := compute(context.Background(), fastest(), Task{shape, seed, nil}) // fails only when the context ends
	return wire.Hash(result)
}

// A kernel takes over a unit's two matrices, in which each byte is an int8. It returns a function that takes the next
// step, and returns that step's row sums, which are valid until the step after.
type kernel func(weights, activations []byte, width int) (step func() []uint32)

func compute(ctx context.Context, k kernel, t Task) ([]byte, error) {
	key := sha256.Sum256(slices.Concat([]byte("tapseal/v2/idle-key\n"), link.SeedRequest(t.IdleShape).Prompt, t.Seed[:]))
	weights, activations := t.matrices(key)
	step := k(weights, activations, int(t.Width))

	bands := make([]hash.Hash, 1)
	if t.wantsBits() {
		bands = make([]hash.Hash, t.Bands)
	}
	for i := range bands {
		bands[i] = sha256.New()
		bands[i].Write(append([]byte("tapseal/v2/idle-result\n"), key[:]...))
	}
	var sums []byte
	for range t.Steps {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		sums = sums[:0]
		for _, sum := range step() {
			sums = binary.BigEndian.AppendUint32(sums, sum)
		}
		size := len(sums) / len(bands)
		for i, band := range bands {
			band.Write(sums[i*size:][:size])
		}
	}
	if !t.wantsBits() {
		return bands[0].Sum(nil), nil
	}
	bits := make([]byte, len(bands)/8)
	for i, band := range bands {
		bits[i/8] |= Bit(band.Sum(nil), 0) << (7 - i%8)
	}
	return bits, nil
}

// Bit returns bit i of a result, counting from the most significant of its first byte.
func Bit(result []byte, i int) byte { return result[i/8] >> (7 - i%8) & 1 }

// matrices returns a unit's weights, and those of its activations that the task needs.
func (t Task) matrices(key [32]byte) (weights, activations []byte) {
	rows, width := int(t.Rows), int(t.Width)
	if t.Band == nil {
		entries := keyStream(key, (width+rows)*width)
		return entries[:width*width], entries[width*width:]
	}
	rows /= int(t.Bands)
	activations = make([]byte, rows*width)
	cipher, _ := chacha20.NewUnauthenticatedCipher(key[:], make([]byte, chacha20.NonceSize)) // the sizes are right
	cipher.SetCounter(uint32((width + int(*t.Band)*rows) * (width / block)))
	cipher.XORKeyStream(activations, activations)
	return keyStream(key, width*width), activations
}

// block is the size of ChaCha20's blocks.
const block = 64

// keyStream returns the first n bytes of ChaCha20's stream, where n is at least one block.
//
// On amd64, package chacha20 has no vector code and chacha20poly1305 has. Sealing zeros gives the same stream from its
// second block on, several times faster, followed by a tag that is of no use here.
func keyStream(key [32]byte, n int) []byte {
	stream, nonce := make([]byte, n+chacha20poly1305.Overhead), make([]byte, chacha20.NonceSize)
	cipher, _ := chacha20.NewUnauthenticatedCipher(key[:], nonce) // fails only for other sizes
	cipher.XORKeyStream(stream[:block], stream[:block])
	sealer, err := chacha20poly1305.New(key[:])
	if err != nil { // Go's FIPS 140-only mode forbids it
		cipher.XORKeyStream(stream[block:n], stream[block:n])
		return stream[:n]
	}
	sealer.Seal(stream[block:block], nonce, stream[block:n], nil)
	return stream[:n]
}
