// Package canon is the one encoding of everything that Tapseal hashes or signs:
// big-endian integers, and lengths in front of whatever varies in size.
//
// A type describes its fields once, in a function that takes a [Coder], and that function both writes
// and reads the type. Here, to "code" a value means to encode or decode it, whichever the Coder is doing.
//
// Each value has exactly one encoding, and decoding accepts no other. Decoding allocates in proportion
// to the length of its input, so a false count in the input cannot exhaust memory.
package canon

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"regexp"
)

// ErrMalformed is wrapped by every decoding error. Errors never quote the input.
var ErrMalformed = errors.New("malformed encoding")

// A Coder either encodes or decodes. Each method takes a pointer to a field. When encoding, it appends the
// field's value. When decoding, it sets the field from the input, and keeps the first error for [Decode] to
// return. For example, this one method does both:
//
//	func (p *Point) Code(c *canon.Coder) {
//		c.U32(&p.X)
//		c.U32(&p.Y)
//	}
type Coder struct {
	buf     []byte
	reading bool
	err     error
}

// Append appends the encoding of fields to dst.
func Append(dst []byte, fields func(*Coder)) []byte {
	c := Coder{buf: dst}
	fields(&c)
	return c.buf
}

// Encode returns the encoding of fields.
func Encode(fields func(*Coder)) []byte { return Append(make([]byte, 0, 256), fields) }

// Decode fills fields from the whole of src. Byte slices in the result point into src.
func Decode(src []byte, fields func(*Coder)) error {
	c := Coder{buf: src, reading: true}
	fields(&c)
	c.Require(len(c.buf) == 0, "trailing bytes")
	return c.err
}

// Reading reports whether c is decoding, as opposed to encoding.
func (c *Coder) Reading() bool { return c.reading }

// More reports whether a decoding has input left, and has not failed.
func (c *Coder) More() bool { return c.reading && len(c.buf) > 0 }

// Require fails a decoding unless ok, with otherwise as the error's text. It does nothing while encoding.
func (c *Coder) Require(ok bool, otherwise string) {
	if !ok && c.reading && c.err == nil {
		c.err, c.buf = fmt.Errorf("%w: %s", ErrMalformed, otherwise), nil
	}
}

// take consumes n bytes of input, or fails and returns none.
func (c *Coder) take(n int) []byte {
	c.Require(n <= len(c.buf), "truncated")
	if c.err != nil {
		return nil
	}
	b := c.buf[:n:n]
	c.buf = c.buf[n:]
	return b
}

// Fixed codes exactly len(b) bytes.
func (c *Coder) Fixed(b []byte) {
	if c.reading {
		copy(b, c.take(len(b)))
	} else {
		c.buf = append(c.buf, b...)
	}
}

// U8 codes one byte.
func (c *Coder) U8(v *uint8) {
	if !c.reading {
		c.buf = append(c.buf, *v)
	} else if b := c.take(1); b != nil {
		*v = b[0]
	}
}

// U32 codes four bytes.
func (c *Coder) U32(v *uint32) {
	if !c.reading {
		c.buf = binary.BigEndian.AppendUint32(c.buf, *v)
	} else if b := c.take(4); b != nil {
		*v = binary.BigEndian.Uint32(b)
	}
}

// U64 codes eight bytes.
func (c *Coder) U64(v *uint64) {
	if !c.reading {
		c.buf = binary.BigEndian.AppendUint64(c.buf, *v)
	} else if b := c.take(8); b != nil {
		*v = binary.BigEndian.Uint64(b)
	}
}

// I64 codes eight bytes, in two's complement.
func I64[T ~int64](c *Coder, v *T) {
	u := uint64(*v)
	c.U64(&u)
	if c.reading {
		*v = T(u)
	}
}

// Bool codes one byte, 0 or 1.
func (c *Coder) Bool(v *bool) {
	var b uint8
	if *v {
		b = 1
	}
	Enum(c, &b, 1)
	if c.reading {
		*v = b == 1
	}
}

// Bytes codes a four-byte length, then the bytes.
func (c *Coder) Bytes(v *[]byte) {
	n := uint32(len(*v))
	c.U32(&n)
	if c.reading {
		*v = c.take(int(n))
	} else {
		c.buf = append(c.buf, *v...)
	}
}

// Nested codes a value that has its own marshal and unmarshal functions. The marshalled form is coded
// as by [Coder.Bytes], with its length in front.
func (c *Coder) Nested(marshal func() []byte, unmarshal func([]byte) error) {
	var data []byte
	if !c.reading {
		data = marshal()
	}
	c.Bytes(&data)
	if c.reading {
		c.Require(unmarshal(data) == nil, "a nested value is malformed")
	}
}

// MaxName is the length of the longest name, in bytes.
const MaxName = 255

// Name codes a one-byte length, then that much printable ASCII. It panics if the name is longer than
// 255 bytes, so a name from outside must be validated before it is encoded.
func (c *Coder) Name(v *string) {
	for _, r := range c.short(v) {
		c.Require(' ' <= r && r <= '~', "name is not printable ASCII")
	}
}

// Label is like [Coder.Name] for a name in any script.
func (c *Coder) Label(v *string) {
	if read := c.short(v); read != nil {
		c.Require(IsLabel(*v), "label is not printable UTF-8")
	}
}

// notInLabel matches invalid UTF-8, and whatever could command a terminal, break a line or reorder the text around it.
// It lists code points, so that builds with different Unicode tables agree.
var notInLabel = regexp.MustCompile("[\x00-\x1f\x7f-\u009f\u061c\u200e\u200f\u2028-\u202e\u2066-\u206f\ufeff\ufffd]")

// IsLabel reports whether [Coder.Label] takes a name.
func IsLabel(name string) bool { return len(name) <= MaxName && !notInLabel.MatchString(name) }

// short codes a one-byte length and that many bytes. It returns them if it is reading.
func (c *Coder) short(v *string) []byte {
	if len(*v) > MaxName {
		panic("canon: name longer than 255 bytes")
	}
	n := uint8(len(*v))
	c.U8(&n)
	if !c.reading {
		c.buf = append(c.buf, *v...)
		return nil
	}
	b := c.take(int(n))
	*v = string(b)
	return b
}

// Enum codes one byte that is at most last.
func Enum[T ~uint8](c *Coder, v *T, last T) {
	b := uint8(*v)
	c.U8(&b)
	if c.reading {
		c.Require(T(b) <= last, "unknown code")
		*v = T(b)
	}
}

// List codes a four-byte count, then each item. An item's encoding must take at least one byte, so that
// the input's length bounds the number of items.
func List[T any](c *Coder, v *[]T, item func(*T, *Coder)) { ListUpTo(c, math.MaxUint32, v, item) }

// ListUpTo is like List, but decoding fails if the count is above most. Use it for items that are much
// larger in memory than encoded.
func ListUpTo[T any](c *Coder, most uint32, v *[]T, item func(*T, *Coder)) {
	n := uint32(len(*v))
	c.U32(&n)
	if !c.reading {
		for i := range *v {
			item(&(*v)[i], c)
		}
		return
	}
	*v = (*v)[:0]
	c.Require(n <= most, "too many items")
	for ; n > 0 && c.err == nil; n-- {
		var zero T
		*v = append(*v, zero)
		item(&(*v)[len(*v)-1], c)
	}
}

// Optional codes a Bool, then the item if there is one.
func Optional[T any](c *Coder, v **T, item func(*T, *Coder)) {
	present := *v != nil
	c.Bool(&present)
	if c.reading {
		*v = nil
		if present {
			*v = new(T)
		}
	}
	if present {
		item(*v, c)
	}
}
