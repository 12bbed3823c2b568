// Package fixedkey verifies Ed25519 signatures quickly under a key that signs very often, as a tap's does.
//
// Verification compares a signature's R with [S]B - [k]A, where B is the curve's base point and A is the key. Most of the
// time of crypto/ed25519 goes into the 253 doublings of that sum. With tables of multiples of A and of B, it needs none.
// This package computes the same point and compares the same bytes, so it accepts exactly the same signatures.
// It handles no secret, and does not run in constant time.
//
// The product does not use it. journal/price-of-a-commit.md says why.
package fixedkey

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"sync"

	"filippo.io/edwards25519"
)

// The widths of a scalar's digits, in bits. A wider digit saves additions, and nearly doubles the table with each bit.
const (
	keyDigit  = 6 // 220 KB for each key
	baseDigit = 8 // 660 KB for the process
)

var base = sync.OnceValue(func() table { return newTable(edwards25519.NewGeneratorPoint(), baseDigit) })

// A Key is a public key with its table. It is safe for concurrent use.
type Key struct {
	encoded [ed25519.PublicKeySize]byte
	negated table // of -A
}

// New prepares a key, which takes as long as about seven calls of [ed25519.Verify]. It fails if the key is not on the curve.
func New(key [ed25519.PublicKeySize]byte) (*Key, error) {
	a, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil {
		return nil, err
	}
	return &Key{key, newTable(a.Negate(a), keyDigit)}, nil
}

// Verify is [ed25519.Verify].
func (key *Key) Verify(message []byte, signature [ed25519.SignatureSize]byte) bool {
	r := signature[:32]
	s, err := new(edwards25519.Scalar).SetCanonicalBytes(signature[32:])
	if err != nil {
		return false
	}
	h := sha512.New()
	h.Write(r)
	h.Write(key.encoded[:])
	h.Write(message)
	k, err := new(edwards25519.Scalar).SetUniformBytes(h.Sum(make([]byte, 0, sha512.Size)))
	if err != nil {
		return false
	}
	sum := edwards25519.NewIdentityPoint()
	base().addMultiple(sum, s)
	key.negated.addMultiple(sum, k)
	return bytes.Equal(sum.Bytes(), r)
}

// A table holds multiples of a point P. Entry j of row i is (j+1) * 2^(i*width) * P. Digits are signed, so a row needs
// only half as many entries as a digit has values.
type table struct {
	width int
	rows  [][]edwards25519.Point
}

const (
	scalarBits = 254 // one more than a scalar has, so that the highest digit never carries
	maxRows    = scalarBits/min(keyDigit, baseDigit) + 1
)

func newTable(p *edwards25519.Point, width int) table {
	t, unit := table{width: width}, new(edwards25519.Point).Set(p)
	for bit := 0; bit < scalarBits; bit += width {
		row := make([]edwards25519.Point, 1<<(width-1))
		row[0].Set(unit)
		for j := 1; j < len(row); j++ {
			row[j].Add(&row[j-1], unit)
		}
		t.rows = append(t.rows, row)
		unit.Double(&row[len(row)-1])
	}
	return t
}

// addMultiple adds [x]P to sum.
func (t table) addMultiple(sum *edwards25519.Point, x *edwards25519.Scalar) {
	var bits [33]byte // little-endian, with a spare byte so that any digit can be read from two
	copy(bits[:], x.Bytes())
	// The entries are copied in a loop of their own, in which the processor can wait for many cache misses at once.
	var digits [maxRows]int
	var terms [maxRows]edwards25519.Point
	carry := 0
	for i, row := range t.rows {
		at := i * t.width
		digit := carry + (int(bits[at/8])|int(bits[at/8+1])<<8)>>(at%8)&(1<<t.width-1)
		carry = (digit + len(row) - 1) >> t.width // 1 if the digit is beyond the row
		digits[i] = digit - carry<<t.width
		terms[i] = row[max(digits[i]-1, -digits[i]-1, 0)]
	}
	for i, digit := range digits {
		if digit > 0 {
			sum.Add(sum, &terms[i])
		} else if digit < 0 {
			sum.Subtract(sum, &terms[i])
		}
	}
}
