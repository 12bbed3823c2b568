package squeeze

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"
)

// Begins reports whether some bytes begin as a stream of this package does.
func Begins(stream []byte) bool { return len(stream) > 0 && stream[0] == magic }

var errMalformed = errors.New("a compressed block is malformed")

// Decode appends the text of a stream's first blocks to dst.
func Decode(dst, stream []byte) ([]byte, error) {
	if !Begins(stream) {
		return nil, errMalformed
	}
	d, start := decoders.Get().(*decoder), len(dst)
	defer decoders.Put(d)
	d.reset(stream[1:])
	defer d.reset(nil)
	for inBlock := false; inBlock || d.at < 8*len(d.stream); {
		form := d.read(2)
		inBlock = form != endItem
		switch form {
		case endItem:
			d.plain(0)
		case repeatItem:
			size, back := d.number(longestRepeat), d.number(len(dst)-start)
			if d.failed || size > back {
				return nil, errMalformed
			}
			dst = append(dst, dst[len(dst)-back:][:size]...)
		case bytesItem:
			codes := &d.codes[d.read(2)]
			dst = append(dst, d.decode(&codes[byteCode], d.spelling[:d.number(itemSize)])...)
		case wordsItem:
			dst = d.appendWords(dst)
		}
		if d.failed || d.at > 8*len(d.stream) {
			return nil, errMalformed
		}
	}
	return dst, nil
}

// A decoder reads one stream. Once it has failed, its results mean nothing.
type decoder struct {
	stream []byte
	at     int // in bits; beyond the end, it reads zeros
	failed bool
	codes  [Kinds][kindCodes]readingCode

	dictionary
	columns
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// A readingCode is a code, with a table from the next longest bits to the value that they begin with.
type readingCode struct {
	code
	tabled int // code.next, when the table was made
	table  [1 << longest]struct{ value, size uint8 }
}

func (d *decoder) reset(stream []byte) {
	d.stream, d.at, d.failed, d.count = stream, 0, false, full
	for i := range Kinds * kindCodes {
		c := &d.codes[i/kindCodes][i%kindCodes]
		c.reset()
		c.tabled = 0
	}
}

// peek returns at least the next 56 bits.
func (d *decoder) peek() uint64 {
	if i := d.at >> 3; i+8 <= len(d.stream) {
		return binary.LittleEndian.Uint64(d.stream[i:]) >> (d.at & 7)
	}
	var last [8]byte
	copy(last[:], d.stream[min(d.at>>3, len(d.stream)):])
	return binary.LittleEndian.Uint64(last[:]) >> (d.at & 7)
}

func (d *decoder) read(n int) int {
	value := d.peek() & (1<<n - 1)
	d.at += n
	return int(value)
}

func (d *decoder) number(most int) int {
	below := d.read(5)
	n := 1<<below | d.read(below)
	if n > most || n <= 0 {
		d.failed = true
		return 0
	}
	return n
}

// plain skips to a whole byte, and returns the next n.
func (d *decoder) plain(n int) []byte {
	from := (d.at + 7) / 8
	d.at = 8 * (from + n)
	if from+n > len(d.stream) {
		d.failed = true
		return nil
	}
	return d.stream[from:][:n]
}

// span is [code.span], and also brings the table up to date. Bits that begin no value get a size of 0.
func (c *readingCode) span(most int) (n int, counted bool) {
	n, counted = c.code.span(most)
	if c.tabled == c.next {
		return n, counted
	}
	c.tabled = c.next
	clear(c.table[:])
	for v, e := range c.entries {
		for bits, size := int(e>>8), uint8(e); bits < len(c.table); bits += 1 << size {
			c.table[bits].value, c.table[bits].size = uint8(v), size
		}
	}
	return n, counted
}

// decode fills a column with values of a code, and returns it.
func (d *decoder) decode(c *readingCode, column []byte) []byte {
	for rest := column; len(rest) > 0; {
		n, counted := c.span(len(rest))
		least := uint8(longest)
		for i := 0; i < n; {
			next, used := d.peek(), 0
			for end := min(i+4, n); i < end; i++ {
				found := c.table[next&(1<<longest-1)]
				rest[i], next, used, least = found.value, next>>(found.size&63), used+int(found.size), min(least, found.size)
			}
			d.at += used
		}
		if counted {
			c.count(rest[:n])
		}
		rest, d.failed = rest[n:], d.failed || least == 0
	}
	return column
}

func (d *decoder) appendWords(dst []byte) []byte {
	d.makeRoom()
	codes := &d.codes[d.read(2)]
	symbols := d.decode(&codes[symbolCode], d.symbols[:d.number(itemWords)])
	added := bytes.Count(symbols, []byte{newSymbol})
	copy(d.low[:], d.plain(len(symbols)-added-bytes.Count(symbols, []byte{followerSymbol})))
	sizes, spelled := d.decode(&codes[sizeCode], d.sizes[:added]), 0
	for _, size := range sizes {
		spelled += int(size)
	}
	if d.failed || spelled > itemSize {
		d.failed = true
		return dst
	}
	spelling := d.decode(&codes[byteCode], d.spelling[:spelled])
	for i, size := range sizes {
		d.words[d.count+uint(i)], spelling = binary.LittleEndian.Uint64(spelling[:8])&(1<<(8*uint(size))-1), spelling[size:]
	}

	count, previous, lows := d.count, d.previous, 0
	for _, symbol := range symbols {
		number := uint(symbol)<<8 | uint(d.low[lows&(itemWords-1)])
		number ^= (number ^ uint(d.follower[previous])) & -uint(oneIf(symbol == followerSymbol))
		number ^= (number ^ count) & -uint(oneIf(symbol == newSymbol))
		count, lows = count+uint(oneIf(symbol == newSymbol)), lows+oneIf(symbol > newSymbol)
		if number < firstNumber || number >= count {
			d.failed = true
			return dst
		}
		d.follower[previous], previous = uint16(number), number
		dst = binary.LittleEndian.AppendUint64(dst, d.words[number])[:len(dst)+sizeOf(d.words[number])]
	}
	d.count, d.previous = count, previous
	return dst
}
