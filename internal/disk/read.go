package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"syscall"
)

// This file decides what a failed read means. A store reads with Load or LoadRange, and passes any error to
// Classify or ProvenLoss. If the data is provably absent or corrupt, it gets a Loss, which is its permission to call
// Discard, SetAside or anything else that gives the data up. Any other failure must leave the file as it is.

// An Outcome says what a read has shown about the data, and so what a store may do next.
//
//	Outcome      Fetch another copy?   Delete, truncate or start empty?
//	OK           no                    no
//	Absent       yes                   yes
//	Corrupt      yes                   yes
//	Unreadable   yes                   no
//	Unknown      no                    no
//
// The last two rows matter because the cause of a failed read is often shared. A wrong owner after a
// restore, a low limit on descriptors or a storage network that drops out can strike every replica
// at once. If each then discarded what it could not read, to copy it from the others, no copy would be left.
type Outcome int

// The outcomes of a failed read are ordered from the one that proves most to the one that proves least. classify relies on that.
const (
	// OK means that the read succeeded.
	OK Outcome = iota
	// Absent means that the file system answered that there is no such file.
	Absent
	// Corrupt means that the disk returned the file's bytes, and they were too few or failed their check.
	Corrupt
	// Unreadable means that the device reported an I/O error. That may be a bad sector, for which another
	// copy is needed, or an outage that will pass, after which this copy may be the only one.
	Unreadable
	// Unknown is every other failure. It says nothing about the data, and the read should be retried later.
	Unknown
)

// NeedsRepair reports whether the store should get another copy of the data.
func (o Outcome) NeedsRepair() bool { return o == Absent || o == Corrupt || o == Unreadable }

// Classify returns the outcome of a read that ended with err. It is the only code that interprets
// the file system's read errors. An error that it does not recognise is Unknown, and if err joins
// several errors, the one that proves least decides.
func Classify(err error) Outcome {
	outcome, _ := classify(err)
	return outcome
}

// classify also returns the Loss that decided the outcome, or the zero Loss.
func classify(err error) (Outcome, Loss) {
	switch e := err.(type) {
	case nil:
		return OK, Loss{}
	case Loss:
		if e.file == "" {
			return Unknown, Loss{}
		}
		return e.outcome, e
	case interface{ Unwrap() []error }:
		weakest, loss := OK, Loss{}
		for _, part := range e.Unwrap() {
			if outcome, partLoss := classify(part); outcome > weakest {
				weakest, loss = outcome, partLoss
			}
		}
		if weakest != OK {
			return weakest, loss
		}
	case interface{ Unwrap() error }:
		if cause := e.Unwrap(); cause != nil {
			return classify(cause)
		}
	default:
		if errors.Is(err, fs.ErrNotExist) {
			return Absent, Loss{}
		}
		if err == syscall.EIO {
			return Unreadable, Loss{}
		}
	}
	return Unknown, Loss{}
}

// A Loss is an error that proves that a file is absent or corrupt. Operations that give data up take one
// as an argument. Code outside this package cannot build a valid Loss from an error: it gets one only from
// [Load] or [LoadRange], or by rejecting the [Content] of a read that succeeded.
type Loss struct {
	file    string // empty in the zero Loss, which proves nothing
	outcome Outcome
	reason  error
}

func (l Loss) Error() string { return fmt.Sprintf("%s: %v", l.file, l.reason) }
func (l Loss) Unwrap() error { return l.reason }

// ProvenLoss returns the Loss in err, if there is one and nothing else in err casts doubt on it.
// For example, errors.Join of a Loss and an I/O error proves nothing.
func ProvenLoss(err error) (loss Loss, proven bool) {
	_, loss = classify(err)
	return loss, loss.file != ""
}

// Require panics if l is the zero Loss. Every operation that gives data up calls it first, so that a caller
// which ignores the second result of [ProvenLoss] stops before it has destroyed anything.
func (l Loss) Require() {
	if l.file == "" {
		panic("disk: data was about to be given up without proof that it is lost")
	}
}

// ErrVersion marks a file that is sound, but in a format that this release cannot read. It is never a Loss.
var ErrVersion = errors.New("written by another version of tapseal")

// Content is what a successful read returned. The caller checks Bytes, and calls Corrupt if they are wrong.
type Content struct {
	Bytes []byte
	file  string
}

// Corrupt returns the proof that the file is damaged, given why its bytes were rejected.
func (c *Content) Corrupt(reason string) Loss { return Loss{c.file, Corrupt, errors.New(reason)} }

// Load reads a whole file. If the file is absent, the error is a Loss.
func Load(d Disk, name string) (*Content, error) {
	data, err := ReadPrefix(d, name)
	if err != nil {
		return nil, lossIfAbsent(name, err)
	}
	return &Content{data, name}, nil
}

// LoadRange reads size bytes at an offset. If the file is absent or too short, the error is a Loss.
func LoadRange(d Disk, name string, offset int64, size int) (*Content, error) {
	data := make([]byte, size)
	err := d.Read(name, offset, data)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, Loss{name, Corrupt, fmt.Errorf("it ends before byte %d", offset+int64(size))}
	}
	if err != nil {
		return nil, lossIfAbsent(name, err)
	}
	return &Content{data, name}, nil
}

func lossIfAbsent(name string, err error) error {
	if Classify(err) == Absent {
		return Loss{name, Absent, err}
	}
	return err
}

// ReadFile is Load for a caller that will never report the bytes as corrupt, and so needs no Content.
func ReadFile(d Disk, name string) ([]byte, error) {
	content, err := Load(d, name)
	if err != nil {
		return nil, err
	}
	return content.Bytes, nil
}

// ReadPrefix reads a file to its end, or to the first failure. With an error it returns the bytes that
// came before it, which say nothing about the rest of the file.
func ReadPrefix(d Disk, name string) ([]byte, error) {
	size, err := d.Size(name)
	if err != nil {
		return nil, err
	}
	f, err := d.Open(name, ReadSequential)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	buf := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead)) // the size is only a hint
	_, err = buf.ReadFrom(io.NewSectionReader(f, 0, math.MaxInt64))
	return buf.Bytes(), err
}

// Discard deletes a file that is proven to be corrupt. It leaves an absent file alone, in case that has come back.
func Discard(d Disk, loss Loss) error {
	loss.Require()
	if loss.outcome == Absent {
		return nil
	}
	return d.Remove(loss.file)
}

// Damaged is the suffix of the name under which the last corrupt version of a file is kept for diagnosis.
const Damaged = ".damaged"

// SetAside adds the suffix Damaged to the name of a file that is proven to be corrupt, so that the next read finds it absent.
func SetAside(d Disk, loss Loss) error {
	loss.Require()
	if loss.outcome == Absent {
		return nil
	}
	return d.Rename(loss.file, loss.file+Damaged)
}
