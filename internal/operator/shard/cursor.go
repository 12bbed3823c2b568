package shard

import "encoding/binary"

// A Cursor reads the compact varint encoding that shards and blocks use. After a read fails, Failed stays set and
// further reads return zeros, so a caller needs to check only once, at the end.
type Cursor struct {
	Rest   []byte
	Failed bool
}

// Number reads a varint.
func (c *Cursor) Number() uint64 {
	v, n := binary.Uvarint(c.Rest)
	if n <= 0 {
		c.Rest, c.Failed = nil, true
		return 0
	}
	c.Rest = c.Rest[n:]
	return v
}

// Take reads n bytes, without copying them.
func (c *Cursor) Take(n uint64) []byte {
	if n > uint64(len(c.Rest)) {
		c.Rest, c.Failed = nil, true
		return nil
	}
	b := c.Rest[:n:n]
	c.Rest = c.Rest[n:]
	return b
}

// Byte reads one byte.
func (c *Cursor) Byte() byte {
	if b := c.Take(1); len(b) == 1 {
		return b[0]
	}
	return 0
}

// Field reads what AppendField wrote.
func (c *Cursor) Field() []byte { return c.Take(c.Number()) }

// AppendField appends v after its length.
func AppendField(b, v []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(v))), v...)
}
