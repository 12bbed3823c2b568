package store

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// ScrubStep is the most that Scrub reads at a time from a sound file, and the least burst of its limiter.
const ScrubStep = 256 << 10

// Scrub reads the first file numbered from or higher, at the limiter's rate in bytes, and forgets any shard in
// it that is damaged or gone, so that repair replaces it. It returns where to go on, which is 0 after the last file.
func (s *Store) Scrub(ctx context.Context, from uint64, pace *rate.Limiter) (next uint64, err error) {
	s.mu.Lock()
	i, _ := s.find(from)
	if i == len(s.files) {
		s.mu.Unlock()
		return 0, nil
	}
	f := s.files[i]
	size, shards := f.size, f.index.shards
	s.mu.Unlock()

	if handle, err := s.disk.Open(f.name(shardsSuffix), disk.ReadRandom); err == nil {
		shards -= leadingShards(pacedReader{ctx, pace, io.NewSectionReader(handle, 0, size)})
		handle.Close()
	}
	if shards != 0 && ctx.Err() == nil {
		err = s.recheck(f)
	}
	return f.number + 1, err
}

// Reread takes back the files that were missing or unreadable, if the disk now gives the byte at which
// it failed. Until then their shards are not offered, and Scrub may take an hour to come round.
func (s *Store) Reread() (err error) {
	for _, f := range s.filter(func(f *file) bool { return f.unread }) {
		s.mu.Lock()
		failed := f.index.size
		s.mu.Unlock()
		if handle, missing := s.disk.Open(f.name(shardsSuffix), disk.ReadRandom); missing == nil {
			_, still := handle.ReadAt(make([]byte, 1), failed)
			handle.Close()
			if still == nil || still == io.EOF {
				err = errors.Join(err, s.recheck(f))
			}
		}
	}
	return err
}

type pacedReader struct {
	ctx  context.Context
	pace *rate.Limiter
	from io.Reader
}

func (r pacedReader) Read(b []byte) (int, error) {
	n, err := r.from.Read(b[:min(len(b), ScrubStep)])
	if err == nil {
		err = r.pace.WaitN(r.ctx, n)
	}
	return n, err
}

// leadingShards counts a file's shards up to the first damage.
func leadingShards(r io.Reader) (n int) {
	var file shard.HeaderCompressor
	shards := bufio.NewScanner(r)
	shards.Buffer(make([]byte, ScrubStep), shard.MaxSize)
	shards.Split(func(b []byte, _ bool) (int, []byte, error) {
		if _, size, err := file.Parse(b); err == nil {
			return size, b[:size], nil
		}
		return 0, nil, nil // perhaps the rest of it is yet to be read
	})
	for shards.Scan() {
		n++
	}
	return n
}

// recheck indexes a file afresh, unless it gives just what it gave before, as one that is damaged may.
func (s *Store) recheck(f *file) error {
	s.upkeep.Lock()
	defer s.upkeep.Unlock()
	s.mu.Lock()
	_, kept := s.find(f.number)
	active := f == s.active
	s.mu.Unlock()
	if !kept {
		return nil
	}
	if active {
		s.finishActive()
	}
	x, err := s.salvage(f)
	if disk.Classify(err) != disk.Unknown && (x.shards != f.index.shards || f.unread) {
		s.reindex(f, x, err)
	}
	if disk.Classify(err) == disk.Absent {
		return nil
	}
	return err
}

// Report is what Check found in a store's folder.
type Report struct {
	Files, Shards int
	Bytes         int64
	Damage        []string // a line for each damaged file
}

// Check reads every shard in a store's folder, and changes nothing. The end of a
// file that has no index yet is not held against it: a crash may have torn it.
func Check(dir string) (Report, error) {
	var r Report
	d := disk.Folder(dir)
	numbers, err := listFiles(d)
	if err != nil {
		return r, err
	}
	for _, number := range numbers {
		f := &file{number: number}
		name := f.name(shardsSuffix)
		path := filepath.Join(dir, name)
		saved, noIndex := readIndex(d, f) // first, as a running vault writes it last
		b, err := disk.ReadFile(d, name)
		if err == nil {
			_, err = d.Size(name) // a file shrinks only after its name has gone
		}
		if disk.Classify(err) == disk.Absent {
			continue // a running vault pruned it
		} else if err != nil {
			return r, err
		}
		found := scan(b)
		r.Files, r.Shards, r.Bytes = r.Files+1, r.Shards+found.shards, r.Bytes+int64(len(b))
		if noIndex == nil && found.shards < saved.shards {
			r.Damage = append(r.Damage, fmt.Sprintf("%s: %d of %d shards are damaged or gone", path, saved.shards-found.shards, saved.shards))
		} else if noIndex != nil && found.holes > 0 {
			r.Damage = append(r.Damage, fmt.Sprintf("%s: %d bytes between its shards are damaged", path, found.holes))
		}
	}
	return r, nil
}
