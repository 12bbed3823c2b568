package store

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// This file looks for damage on the disk. Verify, Scrub and Reread run inside a vault, and keep each file's index in line
// with what can really be read, so that repair replaces the rest. Check only reports, and needs no open store.

// ScrubStep is the most that Scrub reads at a time from a sound file. The burst of its rate limiter must be at least this.
const ScrubStep = 256 << 10

// Scrub verifies the first file whose number is at least from, at the limiter's rate in bytes a second. It takes
// any shard that is damaged or gone out of the index, so that repair replaces it. It returns the
// number to pass to the next call, which is 0 after the last file.
func (s *Store) Scrub(ctx context.Context, from uint64, limiter *rate.Limiter) (next uint64, err error) {
	s.mu.Lock()
	i, _ := s.find(from)
	if i == len(s.files) {
		s.mu.Unlock()
		return 0, nil
	}
	f := s.files[i]
	s.mu.Unlock()
	return f.number + 1, s.scrub(ctx, f, limiter)
}

// Verify scrubs the files that have not been read back since the store was opened, newest first. After an error, some
// may be left: see [Stats].
func (s *Store) Verify(ctx context.Context, limiter *rate.Limiter) (err error) {
	for _, f := range slices.Backward(s.selectFiles(func(f *file) bool { return f.unverified })) {
		if ctx.Err() == nil {
			err = errors.Join(err, s.scrub(ctx, f, limiter))
		}
	}
	return err
}

// markVerified notes that a file's index says what can really be read. The caller holds mu.
func (s *Store) markVerified(f *file) {
	if f.unverified {
		f.unverified, s.unverified = false, s.unverified-1
	}
}

func (s *Store) scrub(ctx context.Context, f *file, limiter *rate.Limiter) (err error) {
	defer hideKeys(&err)
	s.mu.Lock()
	size, shards, hasGap := f.size, f.index.shards, f.index.gap != nil
	s.mu.Unlock()

	if handle, err := s.openShards(f); err == nil {
		start := handle.mask.start()
		shards -= leadingShards(rateLimitedReader{ctx, limiter, io.NewSectionReader(handle, start, max(size-start, 0))})
		handle.Close()
		if handle.mask.spoilt > 0 {
			_ = s.mendHead(f, handle.mask) // Otherwise the next pass tries again.
		}
	}
	var indexErr error
	if hasGap { // Only the saved index tells Check that the gap is known.
		_, indexErr = readIndex(s.disk, f)
	}
	if (shards != 0 || errors.Is(indexErr, errBadIndex)) && ctx.Err() == nil {
		err = s.rescan(f)
	}
	if ctx.Err() == nil && disk.Classify(err) != disk.Unknown {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.markVerified(f)
	}
	return err
}

// Reread retries the files that were missing or unreadable, or that have a gap. It reads a few bytes where each failed, and
// scans the file again if the result is new. Call it often: until then the file's shards are not
// served, and Scrub may take many minutes to reach it.
// It also scans the files in which a read has missed a shard, and those that the folder no longer lists.
func (s *Store) Reread() (err error) {
	defer hideKeys(&err)
	s.suspectUnlisted()
	for _, f := range s.selectFiles(func(f *file) bool { return f.suspect }) {
		scanErr := s.rescan(f)
		err = errors.Join(err, scanErr)
		s.mu.Lock()
		f.suspect = disk.Classify(scanErr) == disk.Unknown
		s.mu.Unlock()
	}
	for _, f := range s.selectFiles(func(f *file) bool { return f.unreadable || f.index.gap != nil }) {
		s.mu.Lock()
		unreadable, was, failed, buffer := f.unreadable, f.index.gap, f.index.size, make([]byte, 1)
		f.rereads++
		s.mu.Unlock()
		if !unreadable && was != nil {
			failed, buffer = was.offset, make([]byte, gapSize)
		}
		handle, openErr := s.disk.Open(f.name(shardsSuffix), disk.ReadRandom)
		if openErr != nil {
			continue
		}
		n, readErr := handle.ReadAt(buffer, failed)
		handle.Close()
		if (readErr == nil || readErr == io.EOF) && (unreadable || !was.equal(&gap{failed, buffer[:n]})) {
			err = errors.Join(err, s.rescan(f))
		}
	}
	return err
}

func (s *Store) suspectUnlisted() {
	held := s.selectFiles(func(f *file) bool { return !f.absent }) // first, so that the list is newer than each
	names, err := s.disk.List()
	for _, f := range held {
		if _, listed := slices.BinarySearch(names, f.name(shardsSuffix)); !listed && err == nil {
			s.mu.Lock()
			f.suspect = true
			s.mu.Unlock()
		}
	}
}

type rateLimitedReader struct {
	ctx     context.Context
	limiter *rate.Limiter
	from    io.Reader
}

func (r rateLimitedReader) Read(b []byte) (int, error) {
	n, err := r.from.Read(b[:min(len(b), ScrubStep)])
	if err == nil {
		err = r.limiter.WaitN(r.ctx, n)
	}
	return n, err
}

// leadingShards counts a file's shards up to the first damage.
func leadingShards(r io.Reader) (n int) {
	var file shard.HeaderCompressor
	shards := bufio.NewScanner(r)
	buffer := runBuffers.Get().(*[]byte)
	defer runBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], ScrubStep)
	shards.Buffer(*buffer, shard.MaxSize)
	shards.Split(func(b []byte, _ bool) (int, []byte, error) {
		rest := bytes.TrimPrefix(b, syncMark)
		if _, size, err := file.Parse(rest); err == nil {
			return len(b) - len(rest) + size, rest[:size], nil
		}
		return 0, nil, nil // perhaps the rest of it is yet to be read
	})
	for shards.Scan() {
		n++
	}
	return n
}

// rescan scans a file, and replaces its index if the result differs. A file with known damage
// fails every scrub, but must be counted as a loss only once. Its saved index is the record of that, so rescan also
// replaces one that is damaged.
func (s *Store) rescan(f *file) error {
	s.maintenance.Lock()
	defer s.maintenance.Unlock()
	s.mu.Lock()
	_, kept := s.find(f.number)
	active := s.isActive(f)
	s.mu.Unlock()
	if !kept {
		return nil
	}
	if active {
		s.finishActive(seriesOf(f.number))
	}
	x, err := s.scanFile(f)
	_, indexErr := readIndex(s.disk, f)
	indexDamaged := err == nil && errors.Is(indexErr, errBadIndex)
	gapChanged := x.gap != nil && !x.gap.equal(f.index.gap) || x.gap == nil && f.index.gap != nil && f.index.gap.offset != x.size
	if disk.Classify(err) != disk.Unknown && (x.shards != f.index.shards || f.unreadable || indexDamaged || gapChanged) {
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

// Check reads every shard in a store's folder, and changes nothing. It may run beside a vault. In a file that has no
// index yet, it does not report an incomplete last write, since a crash may leave that.
func Check(dir string) (r Report, err error) {
	defer hideKeys(&err)
	d := disk.Folder(dir)
	files, err := listFiles(d)
	if err != nil {
		return r, err
	}
	names, err := d.List()
	if err != nil {
		return r, err
	}
	for _, name := range names {
		// Pruning removes the index first, so one that is still there after its file has gone proves a loss.
		if base, ok := strings.CutSuffix(name, indexSuffix); ok && isAbsent(d, base+shardsSuffix) && !isAbsent(d, name) {
			r.Damage = append(r.Damage, filepath.Join(dir, base+shardsSuffix)+": it is gone, and its index is left")
		}
		if base, ok := strings.CutSuffix(name, tallySuffix); ok && isAbsent(d, base+shardsSuffix) && !isAbsent(d, name) {
			r.Damage = append(r.Damage, filepath.Join(dir, base+shardsSuffix)+": it is gone")
		}
	}
	for _, f := range files {
		name := f.name(shardsSuffix)
		path := filepath.Join(dir, name)
		saved, indexErr := readIndex(d, f) // before the shards, since a running vault writes the index after them
		tally := readTally(d, f)
		b, err := disk.ReadFile(d, name)
		if err == nil {
			_, err = d.Size(name) // Prune changes a file only after removing its name, so this shows that b is complete
		}
		if disk.Classify(err) == disk.Absent {
			continue // a running vault pruned it
		} else if err != nil {
			return r, err
		}
		if indexErr == nil && saved.size != int64(len(b)) { // A running vault may have sifted it meanwhile.
			if again, err := readIndex(d, f); err != nil || again.size != saved.size {
				continue
			}
		}
		found := f.scan(b)
		r.Files, r.Shards, r.Bytes = r.Files+1, r.Shards+found.shards, r.Bytes+int64(len(b))
		if indexErr == nil && found.shards < saved.shards {
			r.Damage = append(r.Damage, fmt.Sprintf("%s: %d of %d shards are damaged or gone", path, saved.shards-found.shards, saved.shards))
		} else if found.leading < tally {
			r.Damage = append(r.Damage, fmt.Sprintf("%s: at least %d shards are damaged or gone", path, max(tally-found.shards, 1)))
		} else if indexErr != nil && found.holes > 0 {
			r.Damage = append(r.Damage, fmt.Sprintf("%s: %d bytes between its shards are damaged", path, found.holes))
		} else if errors.Is(indexErr, errBadIndex) && found.gap != nil { // Only a finished file has an index, so this is no torn write.
			r.Damage = append(r.Damage, fmt.Sprintf("%s: its index is damaged, and it has no shard at byte %d", path, found.gap.offset))
		} else if found.headSpoilt {
			r.Damage = append(r.Damage, path+": one of the two copies of its key is damaged")
		}
	}
	for i, line := range r.Damage {
		r.Damage[i] = withoutKeys(line)
	}
	return r, nil
}

func isAbsent(d disk.Disk, name string) bool {
	_, err := d.Size(name)
	return disk.Classify(err) == disk.Absent
}
