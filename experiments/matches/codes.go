package matches

import (
	"encoding/binary"

	"github.com/klauspost/compress/huff0"
)

// To build a Huffman code takes as long as to use it on several thousand bytes, and its table takes about a hundred. So a code
// is kept for later blocks, and has room for every byte that they may have.

// The forms of a column.
const (
	plain = iota
	withoutTable
	withTable
)

const (
	// leastCoded is the size below which a column is left plain.
	leastCoded = 24
	// A code learns from all of the first learnFrom bytes. It is built again each time that it has seen four times
	// as many, and at least once in rebuildAfter.
	learnFrom    = 4 << 10
	rebuildAfter = 24 << 10
)

// A code is the Huffman code of one column, in one kind of block.
type code struct {
	seen, next int // how many bytes it has been given in this stream, and at how many it is built again
	counts     [256]uint32
	built      bool
	sent       bool          // the stream has its table
	table      huff0.Scratch // only holds it
}

// learn takes in a column, and builds the code again if that is due.
func (c *code) learn(column []byte, builder *huff0.Scratch) {
	if c.seen == 0 {
		c.counts, c.next = [256]uint32{}, 0
	}
	young := c.seen < learnFrom
	c.seen += len(column)
	if !young && c.seen < c.next {
		return
	}
	for _, b := range column {
		c.counts[b]++
	}
	if c.seen < c.next {
		return
	}
	var weights [256]uint32
	for b, count := range c.counts {
		weights[b], c.counts[b] = 8*count+1, count-count/2
	}
	c.built, c.sent, c.next = builder.BuildCTable(&weights) == nil, false, min(4*c.seen, c.seen+rebuildAfter)
	c.table.TransferCTable(builder)
}

func (b *block) addPlain(column []byte) {
	b.encoded = append(binary.AppendUvarint(b.encoded, uint64(len(column)<<4)), column...) // in the form plain, which is 0
}

// addCoded adds a column in a code, unless that would save too little.
func (b *block) addCoded(column []byte, kind int, c *code) {
	if len(column) < leastCoded {
		b.addPlain(column)
		return
	}
	c.learn(column, &b.huffman)
	b.huffman.TransferCTable(&c.table)
	b.huffman.Reuse = huff0.ReusePolicyMust
	var table, coded []byte
	var err error
	form := withoutTable
	if !c.sent {
		table, err = b.huffman.AppendTable(b.table[:0])
		form = withTable
	}
	if err == nil {
		coded, _, err = huff0.Compress1X(column, &b.huffman)
	}
	if err != nil || !c.built || len(coded)+len(table)/4 >= len(column) { // Later blocks should repay the rest of the table.
		b.addPlain(column)
		return
	}
	b.encoded = binary.AppendUvarint(b.encoded, uint64(len(column)<<4|kind<<2|form))
	b.encoded = append(append(binary.AppendUvarint(b.encoded, uint64(len(table)+len(coded))), table...), coded...)
	c.sent = true
}
