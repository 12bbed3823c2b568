package matches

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
	const each = 0x0101010101010101 // The top bit of each byte of these is clear for an anchor.
	byHighHalf, nearBackslash := w<<3|(w^w<<1), (w^0x58*each)&(0x78*each)+0x78*each|w
	return uint8(0x80 * each &^ (byHighHalf & nearBackslash) * 0x0002040810204081 >> 56)
}

// setBits has, for each byte, the positions of its first four set bits as numbers of 16 bits, and how many bytes those take.
var setBits, setBitsSize = func() (positions [256]uint64, sizes [256]uint8) {
	for b := range positions {
		for rest := uint8(b); rest != 0 && sizes[b] < 8; rest &= rest - 1 {
			positions[b] |= uint64(bits.TrailingZeros8(rest)) << (8 * sizes[b])
			sizes[b] += 2
		}
	}
	return positions, sizes
}()

// findAnchors fills b.anchors with offsets from a position, of 16 bits each, and returns how many. It looks at size bytes,
// or up to seven more, and takes at most four in each eight.
func (e *Encoder) findAnchors(b *block, from, size int) int {
	var offset uint64
	var at uint16
	for end := from + size; from < end; from += 8 {
		found, next := anchorsIn(e.word(from)), int(at&(stride-1))
		binary.LittleEndian.PutUint64(b.anchors[next:next+8], setBits[found]+offset)
		at, offset = at+uint16(setBitsSize[found]), offset+0x0008000800080008
	}
	return int(at / 2)
}

// A candidate is an anchor whose hashed bytes also lie gap+1 bytes earlier, unless that is before the text's start.
type candidate struct{ at, gap uint32 }

func (e *Encoder) findCandidates(b *block, from, anchors int) []candidate {
	const unhashed = 64 - 8*hashed
	const multiplier = 0x9e3779b185ebca87 << unhashed & (1<<64 - 1)
	_, _ = e.text[0], b.anchors[0] // so that the loop need not check the pointers
	var found uint64
	for i := range min(anchors, stride/2) {
		at := (from + int(binary.LittleEndian.Uint16(b.anchors[2*i:2*i+2]))) & (2*window - 1)
		w := e.word(at)
		latest := &e.latest[w*multiplier>>(64-hashBits)]
		gap := uint16(at) - *latest - 1
		*latest = uint16(at)
		b.candidates[found&(stride/2-1)] = candidate{uint32(at), uint32(gap)}
		_, same := bits.Sub64((e.word(at-1-int(gap))^w)<<unhashed, 1, 0)
		found += same
	}
	return b.candidates[:found]
}

// takeMatches adds a step for each candidate that gives a match, and moves e.done to the end of the last. It calls no
// function, since the compiler would then keep its variables in memory.
func (e *Encoder) takeMatches(b *block, candidates []candidate) {
	done, literals, steps := e.done, b.literalCount, b.steps
	for i := range candidates {
		from := int(candidates[i].at)
		back := int(candidates[i].gap) + 1
		if from+2 < done || from-back < 8 {
			continue
		}
		to := from + hashed
		differs := e.word(to) ^ e.word(to-back)
		for differs == 0 && to < e.end {
			to += 8
			differs = e.word(to) ^ e.word(to-back)
		}
		to = min(to+bits.TrailingZeros64(differs|1<<63)>>3, e.end)
		from = max(from-bits.LeadingZeros64(e.word(from-8)^e.word(from-8-back)|1)>>3, done)
		run, size := from-done, to-from-minMatch
		if size < 0 {
			continue
		}
		b.copyLiterals(e, literals, done)
		literals += run
		if run >= long {
			for at := done + 16; at < from; at += 16 {
				b.copyLiterals(e, literals-(from-at), at)
			}
			run = b.addLonger(run)
		}
		if size >= long {
			size = b.addLonger(size)
		}
		step := steps & (len(b.sizes) - 1)
		b.sizes[step], b.high[step], b.low[step] = byte(run<<4|size), byte((back-1)>>8), byte(back-1)
		done, steps = to, steps+1
	}
	e.done, b.literalCount, b.steps = done, literals, steps
}

// copyLiterals copies 16 bytes, which takes no loop.
func (b *block) copyLiterals(e *Encoder, to, from int) {
	to, from = to&(window-1), from&(2*window-1)
	*(*[16]byte)(b.literals[to : to+16]) = [16]byte(e.text[from : from+16])
}

// addLonger adds the rest of a long size, and returns its half.
func (b *block) addLonger(size int) int {
	b.longerSize += binary.PutUvarint(b.longer[b.longerSize:], uint64(size-long))
	return long
}
