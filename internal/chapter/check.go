package chapter

import "github.com/tapseal/tapseal/internal/disk"

// Check reads every record that the file lists, and returns an error for each that is damaged.
func (f File) Check() (records int, problems []error) {
	data, err := disk.ReadFile(f.Disk, f.Name)
	if err != nil {
		return 0, []error{err}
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
