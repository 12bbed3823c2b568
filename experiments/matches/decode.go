package matches

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/klauspost/compress/huff0"
)

// Begins reports whether some bytes begin as a stream of this package does.
func Begins(stream []byte) bool { return len(stream) > 0 && stream[0] == magic }

var errMalformed = errors.New("a compressed block is malformed")

// Decode appends the text of a stream's first blocks to dst.
func Decode(dst, stream []byte) ([]byte, error) {
	if !Begins(stream) {
		return nil, errMalformed
	}
	d, start := decoder{rest: stream[1:]}, len(dst)
	for len(d.rest) > 0 {
		literals, sizes, high, low, longer := d.column(0), d.column(1), d.column(2), d.column(3), d.column(4)
		if d.failed || len(high) != len(sizes) || len(low) != len(sizes) {
			return nil, errMalformed
		}
		limit := len(dst) + window
		for i, both := range sizes {
			run := d.size(both>>4, &longer)
			size, back := minMatch+d.size(both&long, &longer), 1+(int(high[i])<<8|int(low[i]))
			if d.failed || run > len(literals) || back > len(dst)+run-start || len(dst)+run+size > limit {
				return nil, errMalformed
			}
			dst, literals = append(dst, literals[:run]...), literals[run:]
			for from, end := len(dst)-back, len(dst)+size; len(dst) < end; { // A match may overlap itself.
				dst = append(dst, dst[from:min(len(dst), from+end-len(dst))]...)
			}
		}
		dst = append(dst, literals...)
	}
	return dst, nil
}

// A decoder reads columns. Once it has failed, its results mean nothing.
type decoder struct {
	rest    []byte
	failed  bool
	tables  [Kinds][codedColumns]*huff0.Scratch
	columns [codedColumns][]byte // memory for those that are coded
}

// number takes a uvarint from the start of b.
func (d *decoder) number(b *[]byte) int {
	n, size := binary.Uvarint(*b)
	if size <= 0 || n >= (window+1)<<4 {
		d.failed = true
		return 0
	}
	*b = (*b)[size:]
	return int(n)
}

// size returns what a half of a step's sizes stands for.
func (d *decoder) size(half byte, longer *[]byte) int {
	if half < long {
		return int(half)
	}
	return long + d.number(longer)
}

func (d *decoder) take(size int) (b []byte) {
	if size > len(d.rest) {
		d.failed = true
		return nil
	}
	b, d.rest = d.rest[:size], d.rest[size:]
	return b
}

// column reads the next column, which is the ith of its block.
func (d *decoder) column(i int) []byte {
	head := d.number(&d.rest)
	size, kind, form := head>>4, head>>2%Kinds, head&3
	if form == plain {
		return d.take(size)
	} else if i >= codedColumns || form > withTable {
		d.failed = true
		return nil
	}
	var err error
	table, coded := &d.tables[kind][i], d.take(d.number(&d.rest))
	if form == withTable {
		*table, coded, err = huff0.ReadTable(coded, *table)
	}
	if err == nil && *table != nil {
		d.columns[i], err = (*table).Decoder().Decompress1X(slices.Grow(d.columns[i][:0], size)[:0:size], coded)
	}
	d.failed = d.failed || err != nil || *table == nil || len(d.columns[i]) != size
	return d.columns[i]
}
