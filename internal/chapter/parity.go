package chapter

import (
	"cmp"
	"errors"

	"github.com/klauspost/reedsolomon"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/internal/disk"
)

// A file may have parity, in a second file beside it. The file is cut into 32 rows of equal length, and those into
// columns of up to 64 KiB. Any two damaged cells of each column can be rebuilt, and so any one stretch of up to a 32nd
// of the file. Parity that is out of date does no harm, since what it rebuilds must pass the record's own checksum.

const (
	dataRows, parityRows = 32, 2
	cellBytes            = 64 << 10

	// ParitySuffix follows a file's name in that of its parity.
	ParitySuffix = ".parity"
)

// A column is one record of a file of parity.
type column struct {
	size   int64  // of the file
	slots  uint32 // the checksum of its slots, which tells its versions apart
	sums   [dataRows]uint32
	parity [parityRows][]byte
}

func (col *column) code(c *canon.Coder) {
	canon.I64(c, &col.size)
	c.U32(&col.slots)
	for i := range col.sums {
		c.U32(&col.sums[i])
	}
	for i := range col.parity {
		c.Bytes(&col.parity[i])
	}
}

func rowBytes(size int64) int64 { return (size + dataRows - 1) / dataRows }

// parity returns the file of the first columns. Reading one does not depend on how many there are.
func (f File) parity(columns int) File {
	return File{f.Disk, f.Name + ParitySuffix, f.Domain, 1, uint64(columns)}
}

// column returns the one that begins at an offset in each row.
func (f File) column(offset int64) (col column, _ error) {
	data, err := f.parity(0).Get(uint64(offset/cellBytes) + 1)
	if err == nil {
		err = canon.Decode(data, col.code)
	}
	return col, err
}

// cells reads a column of a file that should have the given size. A cell that cannot be read is nil.
func (f File) cells(size, offset int64) [][]byte {
	cells := make([][]byte, dataRows)
	for row := range cells {
		cell, at := make([]byte, min(cellBytes, rowBytes(size)-offset)), int64(row)*rowBytes(size)+offset
		if at >= size || f.Disk.Read(f.Name, at, cell[:min(int64(len(cell)), size-at)]) == nil {
			cells[row] = cell
		}
	}
	return cells
}

// Protect writes the file's parity, unless that is sound and up to date. It fails if the file lacks any record.
func (f File) Protect() error {
	size, err := f.Disk.Size(f.Name)
	front, reading := disk.LoadRange(f.Disk, f.Name, 0, int(f.slotAt(f.Last+1)))
	if err := cmp.Or(err, reading); err != nil {
		return err
	}
	slots, current := disk.Checksum(0, front.Bytes), true
	for offset := int64(0); current && offset < rowBytes(size); offset += cellBytes {
		col, err := f.column(offset)
		current = err == nil && col.size == size && col.slots == slots
	}
	if current {
		return nil
	}
	code, err := reedsolomon.New(dataRows, parityRows)
	for epoch := f.First; epoch <= f.Last && err == nil; epoch++ {
		_, err = f.Get(epoch)
	}
	var records [][]byte
	for offset := int64(0); err == nil && offset < rowBytes(size); offset += cellBytes {
		col, cells := column{size: size, slots: slots}, f.cells(size, offset)
		for row, cell := range cells {
			col.sums[row] = disk.Checksum(0, cell)
		}
		for i := range col.parity {
			col.parity[i] = make([]byte, len(cells[0]))
		}
		err = code.Encode(append(cells, col.parity[:]...))
		records = append(records, canon.Encode(col.code))
	}
	if err != nil {
		return err
	}
	return f.parity(len(records)).Replace(records)
}

// Recover is like [File.Get], but rebuilds from the parity whatever is damaged. It writes nothing.
func (f File) Recover(epoch uint64) ([]byte, error) {
	first, err := f.column(0)
	if err != nil {
		return nil, err
	}
	f.Disk = mended{f.Disk, f, first.size}
	return f.Get(epoch)
}

// mended shows one file as it was when its parity was made.
type mended struct {
	disk.Disk
	file File
	size int64
}

func (m mended) Size(string) (int64, error) { return m.size, nil }

func (m mended) Read(_ string, at int64, buf []byte) error {
	code, err := reedsolomon.New(dataRows, parityRows)
	if err != nil || at+int64(len(buf)) > m.size {
		return cmp.Or(err, errors.New("the parity is out of date"))
	}
	for len(buf) > 0 {
		row, inRow := at/rowBytes(m.size), at%rowBytes(m.size)
		offset := inRow - inRow%cellBytes
		col, err := m.file.column(offset)
		if err != nil {
			return err
		}
		cells := append(m.file.cells(m.size, offset), col.parity[:]...)
		for i, sum := range col.sums {
			if disk.Checksum(0, cells[i]) != sum {
				cells[i] = nil
			}
		}
		if cells[row] == nil {
			if err := code.ReconstructData(cells); err != nil {
				return err
			}
		}
		n := copy(buf, cells[row][inRow-offset:])
		at, buf = at+int64(n), buf[n:]
	}
	return nil
}
