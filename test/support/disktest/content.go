package disktest

import (
	"bytes"
	"slices"
)

const pageSize = 4096

var zeros [pageSize]byte

// A content is a file's bytes. A page of zeros takes no memory, since stores fill whole journals with zeros in advance.
type content struct {
	size  int64
	pages []*[pageSize]byte // nil for zeros, as is all that lies beyond size
}

// pagesOf returns a copy of data, as writes that each lie within one page.
func pagesOf(offset int64, data []byte) (writes []write) {
	for len(data) > 0 {
		n := min(len(data), pageSize-int(offset%pageSize))
		part := zeros[:n]
		if !bytes.Equal(data[:n], part) {
			part = slices.Clone(data[:n])
		}
		writes = append(writes, write{offset: offset, data: part})
		offset, data = offset+int64(n), data[n:]
	}
	return writes
}

// apply makes a write, which lies within one page, or a truncation.
func (c *content) apply(w write) {
	c.size = max(c.size, w.offset+int64(len(w.data)))
	if w.truncate {
		c.size = w.offset
	}
	pages := int((c.size + pageSize - 1) / pageSize)
	c.pages = append(c.pages[:min(pages, len(c.pages))], make([]*[pageSize]byte, max(0, pages-len(c.pages)))...)
	i, at := int(w.offset/pageSize), w.offset%pageSize
	switch {
	case i == pages:
	case c.pages[i] == nil && bytes.Equal(w.data, zeros[:len(w.data)]):
	case w.truncate:
		clear(c.pages[i][at:])
	default:
		if c.pages[i] == nil {
			c.pages[i] = new([pageSize]byte)
		}
		copy(c.pages[i][at:], w.data)
	}
}

// read fills as much of buf as the content has from an offset on, and returns how much that is.
func (c *content) read(buf []byte, offset int64) (n int) {
	buf = buf[:max(0, min(int64(len(buf)), c.size-offset))]
	for n < len(buf) {
		at := offset + int64(n)
		page := c.pages[at/pageSize]
		if page == nil {
			page = &zeros
		}
		n += copy(buf[n:], page[at%pageSize:])
	}
	return n
}

// flip inverts the bits of a mask in one byte, if the content is that long.
func (c *content) flip(offset int64, mask byte) {
	if b := make([]byte, 1); c.read(b, offset) == 1 {
		c.apply(write{offset: offset, data: []byte{b[0] ^ mask}})
	}
}

func (c *content) clone() content {
	clone := content{c.size, slices.Clone(c.pages)}
	for i, page := range c.pages {
		if page != nil {
			clone.pages[i] = new(*page)
		}
	}
	return clone
}
