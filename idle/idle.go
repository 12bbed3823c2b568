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
// Integer sums are the same in any order, so every processor gives the same bits however it tiles the product. Nothing
// can be computed before the seed is known, since both matrices come from it. The mixing keeps steps from being merged
// into one product, and keeps a row's sum from being found without its entries. The entries are dense and use all eight
// bits, so sparse units do not apply, and the sums that Strassen's method multiplies would not fit an int8 tensor core.
// None of this is a proof that there is no shortcut. docs/compute.md says what the design rests on.
//
// [Unit] is the function. [Worker] is how a gateway or a replayer asks for it, and remote.go carries that over HTTP to
// an operator's own accelerators.
package idle

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"golang.org/x/crypto/chacha20"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/canon"
)

// A Worker computes units of idle work. It is all that an engine must supply for its compute to be accounted for.
type Worker interface {
	// Work returns the result of one unit. It is called from many goroutines at once, so that more work is always
	// waiting. A worker that shares its accelerators with an engine must let the engine's requests go first, after at
	// most one more step, and so Work may block for as long as the engine is busy. It must return soon after ctx ends.
	//
	// A wrong result is a mismatch if it is drawn, while an error only earns nothing. So a worker that is in any doubt
	// must return an error.
	Work(ctx context.Context, shape audit.IdleShape, seed audit.Hash) (audit.Hash, error)
}

// CPU is a [Worker] that computes each unit on the calling goroutine, as fast as it can.
type CPU struct{}

// Work implements [Worker].
func (CPU) Work(ctx context.Context, shape audit.IdleShape, seed audit.Hash) (audit.Hash, error) {
	err := shape.Validate()
	if err != nil {
		return audit.Hash{}, err
	}
	u := Begin(shape, seed)
	for range shape.Steps {
		if ctx.Err() != nil {
			return audit.Hash{}, ctx.Err()
		}
		u.Step()
	}
	return u.Result(), nil
}

// Compute returns the result of one unit. The shape must be valid.
func Compute(shape audit.IdleShape, seed audit.Hash) audit.Hash {
	u := Begin(shape, seed)
	for range shape.Steps {
		u.Step()
	}
	return u.Result()
}

// A Unit is one unit of idle work in progress. It is not safe for concurrent use.
type Unit struct {
	width       int
	weights     []byte // each byte is an int8
	activations []byte
	nextRow     []byte
	sums        hash.Hash
}

// Begin returns a unit that has taken no step yet. The shape must be valid.
func Begin(shape audit.IdleShape, seed audit.Hash) *Unit {
	key := sha256.Sum256(append(canon.Append([]byte("tapseal/v2/idle-key\n"), shape.Code), seed[:]...))
	rows, width := int(shape.Rows), int(shape.Width)
	entries := make([]byte, (width+rows)*width)
	cipher, _ := chacha20.NewUnauthenticatedCipher(key[:], make([]byte, chacha20.NonceSize)) // fails only for other sizes
	cipher.XORKeyStream(entries, entries)

	u := &Unit{width: width, weights: entries[:width*width], activations: entries[width*width:], nextRow: make([]byte, width), sums: sha256.New()}
	u.sums.Write(append([]byte("tapseal/v2/idle-result\n"), key[:]...))
	return u
}

// Step computes one product. A unit is complete after as many steps as its shape says.
func (u *Unit) Step() {
	var sum [4]byte
	for rest := u.activations; len(rest) > 0; rest = rest[u.width:] {
		binary.BigEndian.PutUint32(sum[:], multiplyRow(u.nextRow, rest[:u.width], u.weights))
		u.sums.Write(sum[:])
		copy(rest, u.nextRow)
	}
}

// Result returns the hash of the steps so far.
func (u *Unit) Result() audit.Hash { return audit.Hash(u.sums.Sum(nil)) }

// multiplyRow computes one row of a product. It writes the row's next activations to next, and returns the sum of its
// mixed entries. It takes four entries at a time, so that each activation is loaded a quarter as often.
//
// The race detector would make this function fifty times slower. It touches only one unit's own memory.
//
//go:norace
func multiplyRow(next, row, weights []byte) (sum uint32) {
	n := len(row)
	for j := 0; j < n; j += 4 {
		w0, w1, w2, w3 := weights[j*n:][:n], weights[(j+1)*n:][:n], weights[(j+2)*n:][:n], weights[(j+3)*n:][:n]
		var a, b, c, d int32
		for k, activation := range row {
			x := int32(int8(activation))
			a += x * int32(int8(w0[k]))
			b += x * int32(int8(w1[k]))
			c += x * int32(int8(w2[k]))
			d += x * int32(int8(w3[k]))
		}
		for i, entry := range [4]int32{a, b, c, d} {
			mixed := mix(uint32(entry))
			next[j+i], sum = byte(mixed>>24), sum+mixed
		}
	}
	return sum
}

// mix is a permutation of 32-bit words in which every bit of the result depends on every bit of h.
func mix(h uint32) uint32 {
	h = (h ^ h>>16) * 0x85ebca6b
	h = (h ^ h>>13) * 0xc2b2ae35
	return h ^ h>>16
}
