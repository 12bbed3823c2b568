package chapter

import (
	"bytes"
	"fmt"

	"github.com/tapseal/tapseal/internal/disk"
)

// Check reads every record that the file lists, and returns an error for each that is damaged.
func (f File) Check() (records int, problems []error) {
	data, err := disk.ReadFile(f.Disk, f.Name)
	if err != nil {
		return 0, []error{err}
	}
	if len(data) > 0 && len(bytes.TrimLeft(data, "\x00")) == 0 {
		return 0, []error{fmt.Errorf("%s holds only zeros", f.Name)}
	}
	for epoch := f.First; epoch <= f.Last && f.slotAt(epoch+1) <= int64(len(data)); epoch++ {
		if [slotBytes]byte(data[f.slotAt(epoch):]) == [slotBytes]byte{} {
			continue
		}
		records++
		if _, err := f.Get(epoch); err != nil {
			problems = append(problems, err)
		}
	}
	return records, problems
}

// Unlisted is for a file whose records are put in order. It returns what follows those that are listed before the first
// empty slot. A crash in [File.Put] can leave one record there, and any more have lost their slots.
func (f File) Unlisted() []byte {
	data, _ := disk.ReadFile(f.Disk, f.Name) // Check reports any error.
	end := f.slotAt(f.Last + 1)
	for epoch := f.First; epoch <= f.Last && end < int64(len(data)); epoch++ {
		if [slotBytes]byte(data[f.slotAt(epoch):]) == [slotBytes]byte{} {
			return data[end:]
		}
		s, sound := f.decode(epoch, data[f.slotAt(epoch):])
		if !sound {
			break
		}
		end = max(end, s.offset+int64(s.size))
	}
	return nil
}

// CheckParity returns an error if the file has parity, and that is damaged.
func (f File) CheckParity() error {
	if _, err := f.Disk.Size(f.Name + ParitySuffix); disk.Classify(err) == disk.Absent {
		return nil
	}
	first, err := f.column(0)
	for offset := int64(cellBytes); err == nil && offset < rowBytes(first.size); offset += cellBytes {
		_, err = f.column(offset)
	}
	return err
}
