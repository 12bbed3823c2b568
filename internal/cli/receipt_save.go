package cli

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/receipt"
)

// This file writes a history again, with its new proofs. That is often over the file that was read, to which the user's
// program may be adding lines all the while. Those lines cannot be replaced, so none may be lost.

// A run has these files beside the one that it saves.
const (
	lockSuffix = ".tapseal-lock" // The file itself is not locked, since the programs that append to it may take turns that way.
	newSuffix  = ".tapseal-new"
	oldSuffix  = ".tapseal-old" // follows the offset from which its lines may be missing from the file
)

// lockWait is how long a run waits for any one other to finish saving.
const lockWait = 5 * time.Second

// save writes every line to a file, and adds the new proofs. Only its owner can read the file, unless it was there before. source is the open file from which
// h was read. A crash leaves either the old file or the new one at path, and the next run takes in any lines that reached the old one late.
func (h *history) save(path string, source *os.File, a *wire.Accord) error {
	return withLock(path, func(path string) error {
		file, err := os.OpenFile(path+newSuffix, os.O_RDWR|os.O_APPEND|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		defer os.Remove(file.Name())
		defer file.Close()
		if h.inPlace {
			return h.replace(path, source, file, evidence.MarshalAccord(a))
		}
		// The file may be the source all the same, as when that came through a pipe. So a program may be adding to it.
		earlier, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		defer earlier.Close()
		isHistory, err := h.keepLinesOf(earlier)
		if err != nil {
			return err
		}
		if info, err := source.Stat(); h.size > 0 && (err != nil || !info.Mode().IsRegular()) {
			isHistory = true
		}
		if err := h.replace(path, earlier, file, evidence.MarshalAccord(a)); isHistory || !errors.Is(err, errNoLeases) && !errors.Is(err, errNoLink) {
			return err
		}
		if err := errors.Join(file.Truncate(0), h.write(file, evidence.MarshalAccord(a)), file.Sync()); err != nil {
			return err
		}
		// Only a program that keeps its own history there would have added to it.
		if info, err := earlier.Stat(); err != nil || info.Size() != h.size {
			return fmt.Errorf("%s has changed meanwhile, so nothing was saved: give --save another file", path)
		}
		return errors.Join(os.Rename(file.Name(), path), syncDirOf(path))
	})
}

// withLock keeps other runs from replacing a file, finishes the work of one that was killed, and calls f with the file's real path.
func withLock(path string, f func(path string) error) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("--save needs an ordinary file, and %s is none", path)
	}
	var made time.Time // each run makes the lock anew
	for end := time.Now().Add(lockWait); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		lock, err := os.OpenFile(path+lockSuffix, os.O_RDONLY|os.O_CREATE, 0o644)
		if err != nil {
			return err
		}
		// Any other error comes from a file system that has no such locks.
		if unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB) == unix.EWOULDBLOCK || !isAt(lock, lock.Name()) {
			if info, err := lock.Stat(); err == nil && !info.ModTime().Equal(made) {
				made, end = info.ModTime(), time.Now().Add(lockWait)
			}
			lock.Close()
			continue
		}
		err = takeInStragglers(path)
		if err == nil {
			err = f(path)
		}
		os.Remove(lock.Name())
		lock.Close()
		return err
	}
	return fmt.Errorf("another run keeps %s locked, so nothing was saved", path)
}

// takeInStragglers adds to a file the lines that reached the one which it replaced, and removes what earlier runs left beside it.
func takeInStragglers(path string) error {
	os.Remove(path + newSuffix)
	entries, err := os.ReadDir(filepath.Dir(path))
	for _, e := range entries {
		number, isOurs := strings.CutPrefix(e.Name(), filepath.Base(path)+".")
		number, isOld := strings.CutSuffix(number, oldSuffix)
		if offset, bad := strconv.ParseInt(number, 10, 64); isOurs && isOld && bad == nil {
			err = errors.Join(err, takeIn(path, filepath.Join(filepath.Dir(path), e.Name()), offset))
		}
	}
	return err
}

func takeIn(path, kept string, offset int64) error {
	old, err := os.Open(kept)
	if err != nil {
		return err
	}
	defer old.Close()
	if !isAt(old, path) { // If it is, the run ended before its rename.
		file, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := appendRest(file, old, offset); err != nil {
			return fmt.Errorf("the last lines of %s may be missing from %s, so run this again: %w", kept, path, err)
		}
	}
	return os.Remove(kept)
}

// keepLinesOf takes over the lines of a file that is about to be replaced, since neither an exchange nor an expired proof can be
// fetched again. A line with a proof takes the place of its exchange's line, and one of another exchange goes at the end.
// isHistory reports whether the file has lines of its own with no proof. h.size becomes the length of its whole lines.
func (h *history) keepLinesOf(earlier io.Reader) (isHistory bool, _ error) {
	if last := len(h.lines) - 1; h.unfinished > 0 && !json.Valid(h.lines[last]) {
		h.lines[last] = nil // It was read while it was being written, and a later run would keep the half beside the whole.
	}
	at, proved := map[[sha256.Size]byte][]int{}, map[int]bool{}
	for i, line := range h.lines {
		id, hasProof := identify(line)
		at[id], proved[i] = append(at[id], i), hasProof && h.rows[i].Status != invalid || h.proofs[i] != nil
	}
	h.size, h.unfinished = 0, 0
	for lines := bufio.NewReader(earlier); ; {
		line, err := lines.ReadBytes('\n')
		if err == io.EOF { // [history.replace] copies an unfinished line as it is.
			return isHistory || len(line) > 0, nil
		} else if err != nil {
			return false, err
		}
		h.size += int64(len(line))
		line = bytes.TrimSpace(line)
		id, hasProof := identify(line)
		switch same := at[id]; {
		case len(same) > 0:
			at[id] = same[1:]
			if hasProof && !proved[same[0]] {
				h.lines[same[0]] = line
			}
		case len(line) > 0:
			h.lines, isHistory = append(h.lines, line), isHistory || !hasProof
		}
	}
}

// identify returns a hash of a line's exchange, or else of the line, and whether the line has a proof.
func identify(line []byte) (id [sha256.Size]byte, hasProof bool) {
	var e receipt.Exchange
	if json.Unmarshal(line, &e) != nil || len(e.Request) == 0 {
		return sha256.Sum256(line), false
	}
	return sha256.Sum256(fmt.Appendf(nil, "%q %x %x", e.Receipt, sha256.Sum256(e.Request), sha256.Sum256(e.Response))), len(e.Proof) > 0
}

// replace puts file in the place of old, which is at path, with whatever has been added to old since it was read.
func (h *history) replace(path string, old, file *os.File, accord []byte) error {
	const advice = "so nothing was saved: give --save another file"
	if !isAt(old, path) {
		return fmt.Errorf("another program has replaced %s, %s", path, advice)
	}
	var info fs.FileInfo
	err := betweenWriters(old, false, func() (err error) {
		info, err = old.Stat()
		return err
	})
	if err != nil {
		return fmt.Errorf("%s cannot be replaced without the risk of losing lines (%w), %s", path, err, advice)
	}
	if info.Size() > h.size && h.unfinished > 0 { // the last line was read while it was being written
		h.lines, h.size = h.lines[:len(h.lines)-1], h.size-h.unfinished
	}
	if err := h.write(file, accord); err != nil {
		return err
	}
	// The program that appends must still be able to, whoever runs this.
	owner := info.Sys().(*syscall.Stat_t)
	if err := errors.Join(file.Chown(int(owner.Uid), int(owner.Gid)), copyACL(file, old), file.Chmod(info.Mode().Perm()), file.Sync()); err != nil {
		return fmt.Errorf("%w, %s", err, advice)
	}
	err = betweenWriters(old, false, func() error {
		added, err := io.Copy(file, io.NewSectionReader(old, h.size, math.MaxInt64-h.size))
		if err == nil && added > 0 {
			err = file.Sync()
		}
		if err != nil {
			return err
		}
		// A writer that is opening the file now will write to the old one. So that keeps a name until it is done.
		if err := os.Link(path, fmt.Sprint(path, ".", h.size+added, oldSuffix)); err != nil {
			return fmt.Errorf("%w: %v", errNoLink, err)
		}
		return os.Rename(file.Name(), path)
	})
	if err != nil {
		return fmt.Errorf("%s cannot be replaced (%w), %s", path, err, advice)
	}
	err = errors.Join(file.Close(), syncDirOf(path))
	time.Sleep(200 * time.Millisecond) // for an open that has found the old file, and is not yet counted as its writer
	return errors.Join(err, takeInStragglers(path))
}

// appendRest waits until nobody writes to old, and adds what it has from an offset on to file.
func appendRest(file, old *os.File, offset int64) error {
	var rest []byte
	err := betweenWriters(old, false, func() (err error) {
		rest, err = io.ReadAll(io.NewSectionReader(old, offset, math.MaxInt64-offset))
		return err
	})
	if err != nil || len(rest) == 0 {
		return err
	}
	add := func() error {
		if _, err := file.Seek(0, io.SeekEnd); err != nil {
			return err
		}
		_, err := file.Write(rest)
		return err
	}
	err = betweenWriters(file, true, add)                                  // A program may write one line in several parts.
	for tries := 0; errors.Is(err, errKeptOpen) && tries < 1000; tries++ { // A mere reader, such as tail, keeps the lease away too.
		if endsWithALine(file) {
			err = add()
		}
		time.Sleep(time.Millisecond)
	}
	return errors.Join(err, file.Sync())
}

func endsWithALine(file *os.File) bool {
	size, _ := file.Seek(0, io.SeekEnd)
	last := []byte{'\n'}
	_, _ = file.ReadAt(last, max(size-1, 0)) // An empty file leaves it as it is.
	return last[0] == '\n'
}

var (
	errKeptOpen = errors.New("another program keeps it open")
	errNoLink   = errors.New("it cannot be given a second name")
	errNoLeases = errors.New("cannot tell whether another program writes to it")
)

// betweenWriters waits a little for a moment at which no other process has the file open for writing, and keeps them out
// while it runs f. If writable is set, the file is open for writing here, and readers count too.
func betweenWriters(file *os.File, writable bool, f func() error) error {
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(time.Millisecond) {
		release, err := lease(file, writable)
		if err != nil {
			return err
		}
		if release != nil {
			return errors.Join(f(), release())
		}
	}
	return errKeptOpen
}

// isAt reports whether an open file is the one that path names.
func isAt(file *os.File, path string) bool {
	open, err := file.Stat()
	named, namedErr := os.Stat(path)
	return err == nil && namedErr == nil && os.SameFile(open, named)
}

// syncDirOf returns once a file's name is on disk.
func syncDirOf(path string) error {
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
