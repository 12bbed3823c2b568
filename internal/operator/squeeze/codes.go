package squeeze

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// A code gives each of 256 values from 1 to longest bits. It begins with eight for each, and learns from the values that go
// through it, in the same way for the writer and the reader. So every line of span and rebuild is part of the format.
//
// It counts the first values, and is rebuilt after 32, 128, 512 and 2,048 of them. From then on it counts the last
// sampleSize of each period, and is rebuilt at its end.
const (
	longest      = 12
	places       = 1 << longest
	firstRebuild = 32
	sampleSize   = 1 << 10
	period       = 8 << 10
)

// Each kind of data has these codes.
const (
	byteCode = iota
	symbolCode
	sizeCode
	kindCodes
)

type code struct {
	seen, next int // how many values it has had, and at how many it is rebuilt
	counts     [256]uint32
	entries    [256]entry
}

// An entry has a value's bits, above eight bits that say how many.
type entry uint32

func (c *code) reset() { c.next = 0 }

// span returns how many of the next values use the present entries, and whether they must be counted.
func (c *code) span(most int) (n int, counted bool) {
	if c.next == 0 {
		c.seen, c.next, c.counts = 0, firstRebuild, [256]uint32{}
		for v := range c.entries {
			c.entries[v] = entry(v<<8 | 8)
		}
	} else if c.seen == c.next {
		c.rebuild()
		c.next = min(4*c.seen, c.seen+period)
	}
	n = c.next - c.seen
	counted = c.next < period || n <= sampleSize
	if !counted {
		n -= sampleSize
	}
	n = min(n, most)
	c.seen += n
	return n, counted
}

// rebuild shares the places among the values, a power of two for each, and halves the counts. A value first gets as
// many as its count earns, rounded down. What is left goes to those that lost most by that. The result is within about a
// hundredth of Huffman's, and needs no sorting.
func (c *code) rebuild() {
	var memory [256]uint8
	var total uint32
	var n uint8
	for v, count := range &c.counts { // A value that has not been seen has one of the last places.
		c.entries[v], memory[n] = lastPlaces[uint8(v)-n], uint8(v)
		total, n = total+count, n+uint8(oneIf(count > 0))
	}
	seen := memory[:int(n-1)+1] // from 1 to 256
	var earned [256]uint32      // in sixteenths of a place
	var log [256]uint8          // of each value's places
	spare, each := uint32(places-256), uint64(places-256)<<20/uint64(total)
	for _, v := range seen {
		earned[v] = 16 + uint32(uint64(c.counts[v])*each>>16)
		log[v] = uint8(bits.Len32(earned[v]) - 5)
		spare -= 1<<log[v] - 1
		c.counts[v] -= c.counts[v] / 2
	}
	for _, least := range [...]uint32{28, 25, 23, 21, 18, 12} {
		for _, v := range seen {
			if has := uint32(1) << log[v]; earned[v] >= least*has && has <= spare && log[v] < longest-1 {
				log[v], spare = log[v]+1, spare-has
			}
		}
	}

	var first [longest]uint32 // the next place for a value of each size; the largest come first
	for _, v := range seen {
		first[log[v]] += 1 << log[v]
	}
	for l, at := longest-1, uint32(0); l >= 0; l-- {
		first[l], at = at, at+first[l]
	}
	for _, v := range seen {
		c.entries[v] = entryAt(first[log[v]], log[v])
		first[log[v]] += 1 << log[v]
	}
}

// entryAt returns the entry of a value that has 1<<log places, from the given one.
func entryAt(place uint32, log uint8) entry {
	return entry(bits.Reverse16(uint16(place))>>(16-longest))<<8 | entry(longest-log)
}

var lastPlaces = func() (entries [256]entry) {
	for i := range entries {
		entries[i] = entryAt(uint32(places-1-i), 0)
	}
	return entries
}()

func (c *code) count(values []byte) {
	for _, v := range values {
		c.counts[v]++
	}
}

func (c *code) write(w *bitWriter, data []byte) {
	for len(data) > 0 {
		n, counted := c.span(len(data))
		if counted {
			c.count(data[:n])
		}
		for _, b := range c.writeFours(w, data[:n]) {
			w.write(uint64(c.entries[b]>>8), uint(uint8(c.entries[b])))
		}
		data = data[n:]
	}
}

// writeFours is [bitWriter.write] for as many bytes at a time as fit in a register. It returns those that are left over.
func (c *code) writeFours(w *bitWriter, data []byte) []byte {
	out := slices.Grow(w.bytes, 2*len(data)+8)
	at, held, pending := len(out), w.bits, w.pending
	out = out[:cap(out)]
	for i := 3; i < len(data); i += 4 {
		e0, e1, e2, e3 := c.entries[data[i-3]], c.entries[data[i-2]], c.entries[data[i-1]], c.entries[data[i]]
		four := ((uint64(e3>>8)<<(e2&63)|uint64(e2>>8))<<(e1&63)|uint64(e1>>8))<<(e0&63) | uint64(e0>>8)
		held, pending = held|four<<(pending&63), pending+uint(e0+e1+e2+e3)
		binary.LittleEndian.PutUint64(out[at:at+8], held)
		at, held, pending = at+int(pending&63/8), held>>(pending&56), pending&7
	}
	w.bytes, w.bits, w.pending = out[:at], held, pending
	return data[len(data)&^3:]
}
