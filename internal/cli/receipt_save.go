package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file writes a history again, with its new proofs. That is often over the file that was read, to which the user's
// program may be adding lines all the while. Those lines cannot be replaced, so none may be lost.

// save writes every line to a file that only its owner can read, and adds the new proofs. source is the open file from which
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
	if err := errors.Join(h.write(file, evidence.MarshalAccord(a)), file.Sync()); err != nil {
		return err
	}
	return rename(file.Name(), path)
}

// replace puts file in the place of old, which is at path, with whatever has been added to old since it was read.
func (h *history) replace(path string, old, file *os.File, accord []byte) error {
	const advice = "so nothing was saved: give --save another file"
	if err := unix.Flock(int(old.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil || !isAt(old, path) {
		return fmt.Errorf("another program is replacing %s, %s", path, advice)
	}
	if err := waitForWriters(old); err != nil {
		return fmt.Errorf("%s cannot be replaced without the risk of losing lines (%w), %s", path, err, advice)
	}
	info, err := old.Stat()
	if err != nil {
		return err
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
	// A writer that opens the file just before the rename writes to the old one. So that keeps a name until it is done.
	kept := file.Name() + ".old"
	if err := errors.Join(file.Sync(), os.Link(path, kept)); err != nil {
		return err
	}
	if err := rename(file.Name(), path); err != nil {
		return err
	}
	if err := appendRest(path, old, info.Size()); err != nil {
		return fmt.Errorf("the proofs were saved, but the last lines of %s may be missing from %s: %w", kept, path, err)
	}
	return os.Remove(kept)
}

// appendRest waits until nobody writes to old, and adds what it has from an offset on to the file at path.
func appendRest(path string, old *os.File, offset int64) error {
	time.Sleep(200 * time.Millisecond) // for an open that has found the old file, and is not yet counted as its writer
	if err := waitForWriters(old); err != nil {
		return err
	}
	rest, err := io.ReadAll(io.NewSectionReader(old, offset, maxHistoryLine))
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(rest) // in one piece, since others are appending too
	return errors.Join(err, file.Sync(), file.Close())
}

// waitForWriters waits a little for a moment at which no process has the file open for writing.
func waitForWriters(file *os.File) error {
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(time.Millisecond) {
		if busy, err := hasWriter(file); !busy {
			return err
		}
	}
	return errors.New("another program keeps it open for writing")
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
