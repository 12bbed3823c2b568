package squeeze

import (
	"encoding/binary"
	"math/bits"
)

// A word has from two to eight bytes, of which only the first two can be zero. So as a little-endian number, it also
// shows its own size.
//
// An item of words has four columns:
//
//	symbols   for each word: followerSymbol, newSymbol, or else the high byte of its number
//	low       the low bytes of those numbers; they have no code, and begin at a whole byte
//	sizes     of each new word, which gets the next number
//	spelling  the bytes of the new words
const (
	followerSymbol = 0 // the word that followed the previous word last time
	newSymbol      = 1

	shortestWord = 2
	itemWords    = itemSize / shortestWord
	firstNumber  = (newSymbol + 1) << 8
	numbers      = 1 << 15
	// full is the count from which the next item of words begins with an empty dictionary.
	full = numbers - itemWords

	hashBits = 15
)

// A dictionary has the words of a stream so far, by their numbers.
type dictionary struct {
	count    uint // the next number
	previous uint // the latest word's
	words    [numbers]uint64
	follower [numbers]uint16 // the word that last came after each
}

// makeRoom is called before each item of words, and reports whether it has emptied the dictionary.
func (d *dictionary) makeRoom() bool {
	if d.count < full {
		return false
	}
	d.count, d.previous = firstNumber, 0
	d.words[0] = 0xff << 24 // which is no word
	clear(d.follower[:])
	return true
}

func sizeOf(word uint64) int { return (bits.Len64(word|1<<8) + 7) / 8 }

// columns is the scratch space for one item of words.
type columns struct {
	symbols, low, sizes [itemWords]byte
	spelling            [itemSize + 8]byte
}

// writeWords writes an item with the first words of some text, and returns their size. noise says that they were many, and
// nearly all new.
func (e *Encoder) writeWords(text []byte) (taken int, noise bool) {
	if len(text) < shortestWord {
		return 0, false
	}
	if e.makeRoom() {
		clear(e.table[:])
	}
	size, first := copy(e.text[:itemSize], text), e.count
	clear(e.text[size:][:8]) // which ends the last word
	e.markStarts(size)
	last := size - shortestWord
	if size < len(text) {
		last = size - 8 // so that no word is cut short
	}
	taken, words, lows := e.findWords(uint(last))
	added, spelled := e.words[first:e.count], 0
	for i, word := range added {
		binary.LittleEndian.PutUint64(e.spelling[spelled:], word)
		size := sizeOf(word)
		e.sizes[i], spelled = byte(size), spelled+size
	}

	codes := &e.codes[e.Kind]
	e.beginItem(wordsItem, words)
	codes[symbolCode].write(&e.block, e.symbols[:words])
	e.block.writePlain(e.low[:lows])
	codes[sizeCode].write(&e.block, e.sizes[:len(added)])
	codes[byteCode].write(&e.block, e.spelling[:spelled])
	return taken, words > itemSize/16 && 8*len(added) > 7*words
}

// markStarts sets the top bit of each byte of e.starts at which a word may begin, up to eight bytes beyond the text's end. Each
// word's place depends on the last one's, so this is kept out of that chain. Readers do not know these rules. A start is:
//
//   - one of the bytes 0x0?, 0x2?, 0xc? and 0xe?: spaces, most punctuation, and the start of each character of the scripts
//     that have no spaces. But a run of indentation stays whole. A zero is always a start.
//   - whatever ends a run of small letters, as the capitals and underscores of a name in code do.
func (e *Encoder) markStarts(size int) {
	const each = 0x0101010101010101 // Only the top bit of each byte of the conditions counts.
	var last, lastSmall uint64
	for at := 0; at < min(size, itemSize)+8; at += 8 {
		w := binary.LittleEndian.Uint64(e.text[at : at+8])
		separator, small := ^(w<<3 | (w ^ w<<1)), w<<1&(w<<2)&^w
		differs := (w^(w<<8|last>>56))&(0x7f*each) + 0x7f*each
		repeats := (w<<2 | w<<4) &^ differs // as a space or a tab can, and no zero
		endsSmall := (small<<8 | lastSmall>>56) &^ small
		binary.LittleEndian.PutUint64(e.starts[at:at+8], 0x80*each&(separator&^repeats|endsSmall))
		last, lastSmall = w, small
	}
}

// findWords fills the columns of symbols and low bytes from e.text, up to the word that begins at last. It returns the size of
// those words, how many they are, and how many low bytes.
//
// This is most of the work. The masks only spare checks of bounds, and only a new word takes a branch.
func (e *Encoder) findWords(last uint) (taken, words, lows int) {
	previous, at := e.previous, uint(0)
	for last &= itemSize - 1; at <= last; words++ {
		word := binary.LittleEndian.Uint64(e.text[at : at+8])
		ends := binary.LittleEndian.Uint64(e.starts[at+1:at+9])&^0xff | 1<<63 // the top bit of each byte that could be the last
		at += uint(bits.TrailingZeros64(ends))/8 + 1
		word &= ends ^ (ends - 1)

		follower := &e.follower[previous&(numbers-1)]
		slot := &e.table[word*0x9e3779b185ebca87>>(64-hashBits)]
		number := uint(*slot) & (numbers - 1)
		if e.words[number] != word {
			number = e.count & (numbers - 1)
			e.count++
			*slot, e.words[number], e.symbols[words&(itemWords-1)] = uint16(number), word, newSymbol
		} else {
			other := oneIf(*follower != uint16(number))
			e.symbols[words&(itemWords-1)], e.low[lows&(itemWords-1)] = byte(int(number>>8)*other), byte(number)
			lows += other
		}
		*follower, previous = uint16(number), number
	}
	e.previous = previous
	return int(at), words, lows
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}
