package squeeze

import (
	"encoding/binary"
	"math/bits"
)

// Matches are found in three loops, each over a stride of text. The first two have no branch that depends on the text, so
// the processor works on many positions at once.
//
//  1. findAnchors lists the places where a word may begin.
//  2. findCandidates looks each of those up, and keeps the ones whose first bytes have occurred before.
//  3. takeMatches extends those both ways, and takes each that the last one has not covered.

const (
	stride = 4 << 10
	// hashed is how many bytes from an anchor must have occurred before.
	hashed   = 6
	hashBits = 14
)

// word returns the eight bytes at a position. The mask only spares a check of bounds: where it changes a position, the
// caller has no use for the result.
func (e *Encoder) word(at int) uint64 {
	at &= 2*window - 1
	return binary.LittleEndian.Uint64(e.text[at : at+8])
}

// anchorsIn returns a bit for each byte of a word that is an anchor. Those are the bytes 0x0?, 0x2?, 0xc? and 0xe?, and
// 0x58 to 0x5f. So they include spaces, most punctuation, JSON's escapes, and the start of each character of the scripts
// that have no spaces.
func anchorsIn(w uint64) uint8 {
	bit7, bit6, bit5, bit4, bit3 := w>>7, w>>6, w>>5, w>>4, w>>3
	anchors := ^bit4&^(bit7^bit6) | bit3&bit4&bit6&^bit5&^bit7
	return uint8(anchors & 0x0101010101010101 * 0x0102040810204080 >> 56)
}

// setBits has, for each byte, the positions of its set bits as eight numbers of 16 bits, and how many there are.
var setBits, setBitCounts = func() (positions [256][2]uint64, counts [256]uint8) {
	for b := range positions {
		for rest := uint8(b); rest != 0; rest &= rest - 1 {
			positions[b][counts[b]/4] |= uint64(bits.TrailingZeros8(rest)) << (counts[b] % 4 * 16)
			counts[b]++
		}
	}
	return positions, counts
}()

// findAnchors fills b.anchors with offsets from a position, of 16 bits each, and returns how many. It looks at size bytes,
// or up to seven more.
func (e *Encoder) findAnchors(b *block, from, size int) (count int) {
	for i := 0; i < size; i += 8 {
		found, offset := anchorsIn(e.word(from+i)), uint64(i)*0x0001000100010001
		at := count & (stride - 1) * 2
		binary.LittleEndian.PutUint64(b.anchors[at:at+8], setBits[found][0]+offset)
		binary.LittleEndian.PutUint64(b.anchors[at+8:at+16], setBits[found][1]+offset)
		count += int(setBitCounts[found])
	}
	return count
}

// A candidate is an anchor whose hashed bytes also lie gap+1 bytes earlier, unless that is before the text's start.
type candidate struct{ at, gap int32 }

func (e *Encoder) findCandidates(b *block, from, anchors int) []candidate {
	const unhashed = 64 - 8*hashed
	const multiplier = 0x9e3779b185ebca87 << unhashed & (1<<64 - 1)
	found := 0
	for i := range min(anchors, stride) {
		at := from + int(binary.LittleEndian.Uint16(b.anchors[2*i:2*i+2]))
		w := e.word(at)
		latest := &e.latest[w*multiplier>>(64-hashBits)]
		gap := uint16(at) - *latest - 1
		*latest = uint16(at)
		b.candidates[found&(stride-1)] = candidate{int32(at), int32(gap)}
		var same int
		if (e.word(at-1-int(gap))^w)<<unhashed == 0 { // The compiler makes no branch of this.
			same = 1
		}
		found += same
	}
	return b.candidates[:found]
}

// takeMatches adds a step for each candidate that gives a match, and moves e.done to the end of the last.
func (e *Encoder) takeMatches(b *block, candidates []candidate) {
	done, end, literals, steps := e.done, e.end, b.literalCount, b.steps
	for _, c := range candidates {
		from, back := int(c.at), int(c.gap)+1
		if from+8 < done || from-back < 8 {
			continue
		}
		to := from + hashed
		for more := 8; more == 8 && to < end; to += more {
			more = bits.TrailingZeros64(e.word(to)^e.word(to-back)) / 8
		}
		from -= bits.LeadingZeros64(e.word(from-8)^e.word(from-8-back)) / 8
		from, to = max(from, done), min(to, end)
		run, size := from-done, to-from-minMatch
		if size < 0 {
			continue
		}
		source, target := done&(2*window-1), literals&(window-1)
		*(*[16]byte)(b.literals[target : target+16]) = [16]byte(e.text[source : source+16]) // a size that needs no loop
		literals += run
		if run >= long {
			copy(b.literals[target:], e.text[done:from])
			b.longer, run = binary.AppendUvarint(b.longer, uint64(run-long)), long
		}
		if size >= long {
			b.longer, size = binary.AppendUvarint(b.longer, uint64(size-long)), long
		}
		step := steps & (len(b.sizes) - 1)
		b.sizes[step], b.high[step], b.low[step] = byte(run<<4|size), byte(c.gap>>8), byte(c.gap)
		done, steps = to, steps+1
	}
	e.done, b.literalCount, b.steps = done, literals, steps
}
