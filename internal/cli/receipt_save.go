package cli

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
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

const saveAdvice = "so nothing was saved: give --save another file, which does not exist yet"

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
		earlier, err := os.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			return h.create(path, file, evidence.MarshalAccord(a))
		} else if err != nil {
			return err
		}
		defer earlier.Close()
		if err := h.keepLinesOf(earlier); err != nil {
			return err
		}
		return h.replace(path, earlier, file, evidence.MarshalAccord(a))
	})
}

// create gives file the name path, unless another has that by then.
func (h *history) create(path string, file *os.File, accord []byte) error {
	if err := errors.Join(h.keepLinesOf(new(bytes.Buffer)), h.write(file, accord), file.Sync()); err != nil {
		return err
	}
	if err := os.Link(file.Name(), path); err != nil && renameNoReplace(file.Name(), path) != nil {
		return fmt.Errorf("%w, %s", err, saveAdvice)
	}
	return syncDirOf(path)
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
		err = takeInStragglers(path, nil)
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
// leased is that file, if the caller has it to itself. Otherwise lines stay where they are while any program has the file open.
func takeInStragglers(path string, leased *os.File) error {
	os.Remove(path + newSuffix)
	entries, err := os.ReadDir(filepath.Dir(path))
	for _, e := range entries {
		number, isOurs := strings.CutPrefix(e.Name(), filepath.Base(path)+".")
		number, isOld := strings.CutSuffix(number, oldSuffix)
		if offset, bad := strconv.ParseInt(number, 10, 64); isOurs && isOld && bad == nil {
			err = errors.Join(err, takeIn(path, filepath.Join(filepath.Dir(path), e.Name()), offset, leased))
		}
	}
	return err
}

func takeIn(path, kept string, offset int64, leased *os.File) error {
	old, err := os.Open(kept)
	if err != nil {
		return err
	}
	defer old.Close()
	var rest []byte
	if !isAt(old, path) { // If it is, the run ended before its rename.
		err = betweenWriters(old, false, func() (err error) {
			rest, err = io.ReadAll(io.NewSectionReader(old, offset, math.MaxInt64-offset))
			return err
		})
	}
	if err == nil && len(rest) > 0 {
		if endsLine(old, offset) {
			rest = append([]byte("\n"), rest...)
		}
		err = appendRest(path, leased, rest)
		if errors.Is(err, errKeptOpen) { // A mere reader, such as tail, does that too. The next replacement takes the lines in.
			return nil
		}
	}
	if err != nil {
		return fmt.Errorf("the last lines of %s may be missing from %s, so run this again: %w", kept, path, err)
	}
	return os.Remove(kept)
}

// endsLine reports whether a file has only whole lines before an offset.
func endsLine(file *os.File, offset int64) bool {
	last := []byte("\n")
	_, _ = file.ReadAt(last, offset-1) // which fails at the start of the file
	return last[0] == '\n'
}

// appendRest adds to a file only under a lease, since a program may write one line in several parts. If rest starts with a
// newline, that is written only after an unfinished line.
func appendRest(path string, leased *os.File, rest []byte) error {
	if leased != nil {
		if info, err := leased.Stat(); err == nil && endsLine(leased, info.Size()) {
			rest = bytes.TrimPrefix(rest, []byte("\n"))
		}
		_, err := leased.Write(rest)
		return errors.Join(err, leased.Sync())
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	return betweenWriters(file, true, func() error { return appendRest(path, file, rest) })
}

// keepLinesOf takes over the lines of a file that is about to be replaced, since neither an exchange nor an expired proof can be
// fetched again. A line with a proof takes the place of its exchange's line, and one of another exchange goes at the end.
// h.size becomes the length of its whole lines.
func (h *history) keepLinesOf(earlier io.Reader) error {
	if last := len(h.lines) - 1; h.unfinished > 0 && !json.Valid(h.lines[last]) {
		h.lines[last] = nil // It was read while it was being written, and a later run would keep the half beside the whole.
	}
	at, proved := map[[sha256.Size]byte][]int{}, map[int]bool{}
	for i, line := range h.lines {
		id, hasProof := identify(line)
		at[id], proved[i] = append(at[id], i), hasProof && h.rows[i].Status == receipt.Sealed || h.proofs[i] != nil
	}
	h.size, h.unfinished, h.sum = 0, 0, 0
	for lines := bufio.NewReader(earlier); ; {
		line, err := lines.ReadBytes('\n')
		if err == io.EOF { // [history.replace] copies an unfinished line as it is.
			return nil
		} else if err != nil {
			return err
		}
		h.noteRead(line)
		line = bytes.TrimSpace(line)
		id, hasProof := identify(line)
		switch same := at[id]; {
		case len(same) > 0:
			at[id] = same[1:]
			if hasProof && !proved[same[0]] {
				h.lines[same[0]] = line
			}
		case len(line) > 0:
			h.lines = append(h.lines, line)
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
	read := io.NewSectionReader(old, 0, h.size)
	var info fs.FileInfo
	err := betweenWriters(old, false, func() (err error) {
		info, err = old.Stat()
		return err
	})
	if err != nil {
		return fmt.Errorf("%s cannot be replaced without the risk of losing lines (%w), %s", path, err, saveAdvice)
	}
	// A last line that was read while it was being written is copied as it is now. Its writer may still come back with the rest.
	if h.unfinished > 0 && (info.Size() > h.size || !json.Valid(h.lines[len(h.lines)-1])) {
		h.lines, h.size = h.lines[:len(h.lines)-1], h.size-h.unfinished
	}
	if err := h.write(file, accord); err != nil {
		return err
	}
	// The program that appends must still be able to, whoever runs this.
	owner := info.Sys().(*syscall.Stat_t)
	if err := errors.Join(file.Chown(int(owner.Uid), int(owner.Gid)), copyACL(file, old), file.Chmod(info.Mode().Perm()), file.Sync()); err != nil {
		return fmt.Errorf("%w, %s", err, saveAdvice)
	}
	// Programs wait to open the new file until it has the lines that reached the old one late.
	err = betweenWriters(file, true, func() error {
		if err := betweenWriters(old, false, func() error { return h.swap(path, old, file, read) }); err != nil {
			return fmt.Errorf("%s cannot be replaced (%w), %s", path, err, saveAdvice)
		}
		err := syncDirOf(path)
		time.Sleep(200 * time.Millisecond) // for an open that has found the old file, and is not yet counted as its writer
		return errors.Join(err, takeInStragglers(path, file))
	})
	return errors.Join(err, file.Chmod(info.Mode().Perm())) // "tail -F" does not wait for a lease, and tries again after that
}

// swap finishes [history.replace], while nobody writes to either file. read is the part of old that has been read.
func (h *history) swap(path string, old, file *os.File, read io.Reader) error {
	sum := crc32.NewIEEE()
	if _, err := io.Copy(sum, read); err != nil {
		return err
	}
	added, err := io.Copy(file, io.NewSectionReader(old, h.size, math.MaxInt64-h.size))
	if err == nil && added > 0 {
		err = file.Sync()
	}
	if err != nil {
		return err
	}
	if sum.Sum32() != h.sum || !isAt(old, path) {
		return errRotated
	}
	// A writer that is opening the file now will write to the old one. So that keeps a name until it is done.
	kept := keptName(path, h.size+added)
	if err := os.Link(path, kept); err != nil {
		return fmt.Errorf("%w: %v", errNoLink, err)
	}
	if !isAt(old, kept) {
		return errors.Join(errRotated, os.Remove(kept))
	}
	if err := exchange(file.Name(), path); err != nil {
		return errors.Join(err, os.Remove(kept))
	}
	if !isAt(old, file.Name()) { // Another file has only just taken its place, and all its lines are stragglers.
		return os.Rename(file.Name(), keptName(path, 0))
	}
	return nil
}

// keptName returns an unused name for a replaced file, whose lines from an offset on may be missing from path.
func keptName(path string, offset int64) string {
	for number := fmt.Sprint(offset); ; number = "0" + number {
		if _, err := os.Lstat(path + "." + number + oldSuffix); err != nil {
			return path + "." + number + oldSuffix
		}
	}
}

var (
	errKeptOpen = errors.New("another program keeps it open")
	errRotated  = errors.New("another program has replaced or emptied it")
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
