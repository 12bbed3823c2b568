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
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/receipt"
)

// This file writes a history again, with its new proofs. That is often over the file that was read, to which the user's
// program may be adding lines all the while. Those lines cannot be replaced, so none may be lost.

// save writes every line to a file, which only its owner can read unless it replaces a history, and adds the new proofs. source is the open file from which
// h was read. A crash leaves either the old file or the new one at path.
func (h *history) save(path string, source *os.File, a *wire.Accord) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if h.inPlace {
		return h.replace(path, source, file, evidence.MarshalAccord(a))
	}
	earlier, err := lockForReplacing(path)
	if err != nil {
		return err
	}
	defer earlier.Close()
	isHistory, err := h.keepLinesOf(earlier)
	if err != nil {
		return err
	}
	if isHistory { // A program may be adding to it.
		return h.replace(path, earlier, file, evidence.MarshalAccord(a))
	}
	if err := errors.Join(h.write(file, evidence.MarshalAccord(a)), file.Sync()); err != nil {
		return err
	}
	return rename(file.Name(), path)
}

// lockForReplacing opens a file, which it makes if need be, and keeps other runs from replacing it until it is closed. It is
// the lock that [history.replace] takes.
func lockForReplacing(path string) (*os.File, error) {
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o600)
		if err != nil {
			return nil, err
		}
		// Any other error comes from a file system that has no such locks.
		if unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) != unix.EWOULDBLOCK && isAt(file, path) {
			return file, nil
		}
		file.Close()
	}
	return nil, fmt.Errorf("another program keeps %s locked, so nothing was saved", path)
}

// keepLinesOf takes over the lines of a file that is about to be replaced, since neither an exchange nor an expired proof can be
// fetched again. A line with a proof takes the place of its exchange's line, and one of another exchange goes at the end.
// isHistory reports whether the file has lines of its own with no proof. h.size becomes the length of its whole lines.
func (h *history) keepLinesOf(earlier io.Reader) (isHistory bool, _ error) {
	at, proved := map[[sha256.Size]byte]int{}, map[int]bool{}
	for i, line := range h.lines {
		id, hasProof := identify(line)
		at[id], proved[i] = i, hasProof || h.proofs[i] != nil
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
		switch i, isRead := at[id]; {
		case !isRead && len(line) > 0:
			h.lines, isHistory = append(h.lines, line), isHistory || !hasProof
		case isRead && hasProof && !proved[i]:
			h.lines[i] = line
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
	if err := unix.Flock(int(old.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil || !isAt(old, path) {
		return fmt.Errorf("another program is replacing %s, %s", path, advice)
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
	if _, err := io.Copy(file, io.NewSectionReader(old, h.size, info.Size()-h.size)); err != nil {
		return err
	}
	// The program that appends must still be able to, whoever runs this.
	owner := info.Sys().(*syscall.Stat_t)
	if err := errors.Join(file.Chown(int(owner.Uid), int(owner.Gid)), copyACL(file, old), file.Chmod(info.Mode().Perm()), file.Sync()); err != nil {
		return fmt.Errorf("%w, %s", err, advice)
	}
	// A writer that opens the file just before the rename writes to the old one. So that keeps a name until it is done.
	kept := file.Name() + ".old"
	if err := os.Link(path, kept); err != nil {
		return fmt.Errorf("%w, %s", err, advice)
	}
	if err := rename(file.Name(), path); err != nil {
		return err
	}
	if err := appendRest(file, old, info.Size()); err != nil {
		return fmt.Errorf("the proofs were saved, but the last lines of %s may be missing from %s: %w", kept, path, err)
	}
	return os.Remove(kept)
}

// appendRest waits until nobody writes to old, and adds what it has from an offset on to file.
func appendRest(file, old *os.File, offset int64) error {
	time.Sleep(200 * time.Millisecond) // for an open that has found the old file, and is not yet counted as its writer
	var rest []byte
	err := betweenWriters(old, false, func() (err error) {
		rest, err = io.ReadAll(io.NewSectionReader(old, offset, math.MaxInt64-offset))
		return err
	})
	if err != nil || len(rest) == 0 {
		return err
	}
	err = betweenWriters(file, true, func() error { // A program may write one line in several parts.
		if _, err := file.Seek(0, io.SeekEnd); err != nil {
			return err
		}
		_, err := file.Write(rest)
		return err
	})
	return errors.Join(err, file.Sync())
}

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
	return errors.New("another program keeps it open")
}

// isAt reports whether an open file is the one that path names.
func isAt(file *os.File, path string) bool {
	open, err := file.Stat()
	named, namedErr := os.Stat(path)
	return err == nil && namedErr == nil && os.SameFile(open, named)
}

// rename is os.Rename, and returns once that is on disk.
func rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(to))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
