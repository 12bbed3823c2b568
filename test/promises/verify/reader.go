// Package verify checks receipts, checkpoints, bundles, amendments, attestations, openings, findings, watches and
// probe reports as a stranger would: it is written from docs/spec/formats.md and docs/spec/findings.md, and shares no code with the product.
package verify

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
)

// A Hash is a SHA-256.
type Hash = [32]byte

func sum(parts ...[]byte) Hash { return sha256.Sum256(slices.Concat(parts...)) }
func tag(x string) []byte      { return []byte("tapseal/v2/" + x + "\n") }
func u32(n uint32) []byte      { return binary.BigEndian.AppendUint32(nil, n) }
func u64(n uint64) []byte      { return binary.BigEndian.AppendUint64(nil, n) }
func name(s string) []byte     { return append([]byte{byte(len(s))}, s...) }
func sized(b []byte) []byte    { return append(u32(uint32(len(b))), b...) }

// A reader decodes the building blocks. After its first error it gives only zeros.
type reader struct {
	data []byte
	at   int
	err  error
}

func (r *reader) require(ok bool, otherwise string) {
	if !ok && r.err == nil {
		r.err = errors.New(otherwise)
	}
}

func (r *reader) take(n int) []byte {
	r.require(n <= len(r.data)-r.at, "cut short")
	if r.err != nil {
		return make([]byte, n)
	}
	r.at += n
	return r.data[r.at-n : r.at]
}

func (r *reader) u8() uint8             { return r.take(1)[0] }
func (r *reader) u16() uint16           { return binary.BigEndian.Uint16(r.take(2)) }
func (r *reader) u32() uint32           { return binary.BigEndian.Uint32(r.take(4)) }
func (r *reader) u64() uint64           { return binary.BigEndian.Uint64(r.take(8)) }
func (r *reader) hash() Hash            { return Hash(r.take(32)) }
func (r *reader) name() string          { return string(r.take(int(r.u8()))) }
func (r *reader) since(from int) []byte { return r.data[from:r.at] }

func (r *reader) bytes() []byte {
	n := int(r.u32())
	r.require(n <= len(r.data)-r.at, "cut short")
	if r.err != nil {
		return nil
	}
	return r.take(n)
}

func (r *reader) bool() bool {
	b := r.u8()
	r.require(b <= 1, "a bool is neither 0 nor 1")
	return b == 1
}

// each reads a list, by calling item once for each of its elements.
func (r *reader) each(item func()) {
	for n := r.u32(); n > 0 && r.err == nil; n-- {
		item()
	}
}

func (r *reader) path() (path [][]byte) {
	r.each(func() { path = append(path, r.take(32)) })
	return path
}

func (r *reader) end() error {
	r.require(r.at == len(r.data), "trailing bytes")
	return r.err
}

// count reads a number as its length, and then its big-endian bytes.
func (r *reader) count() (n uint64) {
	digits := r.take(int(r.u8()))
	r.require(len(digits) <= 8 && (len(digits) == 0 || digits[0] != 0), "a count is too long, or has a leading zero")
	for _, digit := range digits {
		n = n<<8 | uint64(digit)
	}
	return n
}
