package store

import (
	"errors"
	"io/fs"
	"strings"

	"github.com/tapseal/tapseal/internal/disk"
)

// Carry durably copies one folder's files of shards into another, under new numbers. No store may be open on either. Shards say
// themselves what they are part of, and storing one twice does no harm, so this may be interrupted or repeated.
func Carry(from fs.FS, to disk.Disk) (files int, err error) {
	defer hideKeys(&err)
	entries, err := fs.ReadDir(from, ".")
	held, listErr := listFiles(to)
	if err := errors.Join(err, listErr); err != nil {
		return 0, err
	}
	var number uint64
	if len(held) > 0 {
		number = held[len(held)-1].number + 1
	}
	for _, entry := range entries {
		stem, ok := strings.CutSuffix(entry.Name(), shardsSuffix)
		if !ok {
			continue
		}
		f := &file{stem: digitsOf(number) + strings.TrimLeft(stem, "0123456789")} // with any key
		shards, err := fs.ReadFile(from, entry.Name())
		free, total, spaceErr := to.Space()
		if err := errors.Join(err, spaceErr, to.Remove(f.name(indexSuffix))); err != nil {
			return files, err
		}
		if free < uint64(len(shards))+min(total/20, 256<<20) { // It may be a bare mount point, on the system's own disk.
			return files, errors.New("there is no room for more")
		}
		if err := disk.Replace(to, f.name(shardsSuffix), shards); err != nil {
			return files, err
		}
		files, number = files+1, number+1
	}
	return files, nil
}
