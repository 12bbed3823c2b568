package epochlog

import (
	"cmp"
	"fmt"
	"math"
	"sort"
	"sync"
	"sync/atomic"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/chapter"
	"github.com/tapseal/tapseal/internal/disk"
)

// leaves holds each epoch's root, with the cosignatures and the compact range before it. That gives every node of the
// tree which the epoch completes, so no leaf depends on another. It is safe for concurrent use.
type leaves struct {
	disk      disk.Disk
	domain    []byte
	unwritten sync.Map      // from an epoch to its *evidence.Summary, if the disk did not take that
	damaged   atomic.Uint64 // see [Log.Damaged]
}

func (s *leaves) file(epoch uint64) chapter.File {
	return chapter.Of(s.disk, s.domain, "leaves", chapter.Epochs, epoch)
}

func codeLeaf(e *evidence.Summary) func(*canon.Coder) {
	return func(c *canon.Coder) {
		e.Root.Code(c)
		e.Earlier.Code(c)
		canon.List(c, &e.Cosignatures, wire.CodeSigned)
	}
}

func (s *leaves) read(epoch uint64) (*evidence.Summary, error) {
	if e, ok := s.unwritten.Load(epoch); ok {
		return e.(*evidence.Summary), nil
	}
	e := &evidence.Summary{Epoch: epoch}
	data, err := s.file(epoch).Get(epoch)
	return e, cmp.Or(err, canon.Decode(data, codeLeaf(e)), e.Earlier.CheckPrecedes(epoch))
}

// get is like read, for a leaf that should be there.
func (s *leaves) get(epoch uint64) (*evidence.Summary, error) {
	e, err := s.read(epoch)
	if err != nil {
		s.damaged.Store(epoch)
		return nil, fmt.Errorf("the office must fetch epoch %d again: %w", epoch, err)
	}
	return e, nil
}

func (s *leaves) put(e *evidence.Summary) {
	if err := s.file(e.Epoch).Put(e.Epoch, canon.Encode(codeLeaf(e))); err != nil {
		s.unwritten.Store(e.Epoch, e)
	}
}

// mend puts a leaf again, unless it can be read.
func (s *leaves) mend(e *evidence.Summary) {
	if _, err := s.read(e.Epoch); err != nil {
		s.put(e)
	}
	if _, err := s.read(e.Epoch); err != nil {
		s.unwritten.Store(e.Epoch, e)
	}
	s.damaged.CompareAndSwap(e.Epoch, 0)
}

// last returns an epoch whose leaf is there while the next is not, or 0. Without damage, that is the last.
func (s *leaves) last() uint64 {
	return uint64(sort.Search(math.MaxInt32, func(before int) bool {
		_, err := s.read(uint64(before) + 1)
		return err != nil
	}))
}

func (s *leaves) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		level, n := tlog.SplitStoredHashIndex(index)
		last, err := s.get(uint64(n+1) << level)
		if err != nil {
			return nil, err
		}
		hashes[i] = tlog.Hash(last.Earlier[:level].LogRoot(last.Root))
	}
	return hashes, nil
}
