package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/canon"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/chapter"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// This file keeps the closing facts of old epochs in chapters. rules/chapters.go says what a chapter is, mend.go
// repairs them, and oldbundles.go does the same for the bundles.

// historyFolder is where in its data folder a replica keeps its chapters.
const historyFolder = "history"

// chapterFiles are the files of a replica's chapters. They are safe for concurrent use.
type chapterFiles struct {
	disk   disk.Disk
	domain []byte

	suspect sync.Map    // the first epoch of each chapter in which a read has failed, since it was last checked
	misread atomic.Bool // a read of facts has failed
}

func newChapterFiles(d disk.Disk, a *wire.Accord) *chapterFiles {
	return &chapterFiles{disk: d, domain: a.Domain(historyFolder)}
}

// facts returns the file of a chapter's facts. Its name depends on them, so that no older version passes for it.
func (f *chapterFiles) facts(id rules.ChapterID) chapter.File {
	return chapter.Of(f.disk, f.domain, fmt.Sprintf("%x.facts", id.Reports[:8]), id.Last-id.First+1, id.First)
}

// otherVersions returns the files that hold the facts of the same epochs under other names. A backup has another name
// if a report has come since it was made.
func (f *chapterFiles) otherVersions(id rules.ChapterID) (files []chapter.File) {
	own := f.facts(id)
	first, _, _ := strings.Cut(own.Name, ".")
	names, _ := f.disk.List() // Mending tries again.
	for _, name := range names {
		if other := own; name != own.Name && strings.HasPrefix(name, first+".") && strings.HasSuffix(name, ".facts") {
			other.Name = name
			files = append(files, other)
		}
	}
	return files
}

func (f *chapterFiles) bundles(id rules.ChapterID) chapter.File {
	return chapter.Of(f.disk, f.domain, "bundles", id.Last-id.First+1, id.First)
}

// read is [rules.State.ReadChapter].
func (f *chapterFiles) read(id rules.ChapterID, epoch uint64) (c rules.Closing, _ error) {
	data, err := f.facts(id).Get(epoch)
	if err == nil {
		err = canon.Decode(data, c.Code)
	}
	if err != nil {
		f.misread.Store(true)
		f.suspect.Store(id.First, nil)
		return rules.Closing{}, chapterError{err}
	}
	return c, nil
}

var errChapter = errors.New("this replica cannot read an old epoch, and will copy it from the others")

// A chapterError is errChapter with its cause. If the two were joined, [disk.ProvenLoss] would find no loss in them.
type chapterError struct{ cause error }

func (e chapterError) Error() string        { return fmt.Sprintf("%v: %v", errChapter, e.cause) }
func (e chapterError) Is(target error) bool { return target == errChapter }
func (e chapterError) Unwrap() error        { return e.cause }

// write makes a chapter's file durable, and returns its note.
func (f *chapterFiles) write(first uint64, closings []rules.Closing) (rules.Chapter, error) {
	ch, records := rules.NewChapter(first, closings), make([][]byte, len(closings))
	for i := range closings {
		records[i] = canon.Encode(closings[i].Code)
	}
	return ch, f.facts(ch.ChapterID).Replace(records)
}

// A history moves old epochs into chapters, and keeps those sound. It needs no majority.
type history struct {
	*base
	losses    *losses
	copyAgain func() // has the other replicas' facts listed from the start

	filing  sleep.Mutex   // held while a file of facts is written
	filling sleep.Mutex   // held while a file of bundles is written
	rescued atomic.Uint64 // how far fillScarceChapters has come

	// synced says, by a chapter's first epoch, whether all that can be read of its bundles is durable. Without an entry
	// that is so if the chapter is filled. It is guarded by filling.
	synced map[uint64]bool
}

func (h *history) start(t *tasks) {
	t.repeat("filing old facts", time.Second, h.fileChapters)
	t.repeat("filing old bundles", time.Second, h.fillChapters)
	t.repeat("checking old epochs", time.Second, h.scrubHistory())
	t.repeat("protecting old epochs", time.Second, h.protectHistory())
	t.repeat("mending old epochs", time.Second, h.mendHistory)
}

func (b *base) chapterEpochs() uint64 { return cmp.Or(b.options.ChapterEpochs, chapter.Epochs) }

// refilingPause is how long a replica waits once late reports have changed a chapter. The others must then fetch all of
// that, and a lying checker can send such reports without end.
const refilingPause = 30 * time.Second

// fileChapters is the task that moves closing facts out of the store.
func (h *history) fileChapters(ctx context.Context, _ rules.State) error {
	if err := h.fileDueChapters(ctx); err != nil {
		return err
	}
	ch, ok := h.local().Chapter(h.local().Unfiled())
	if !ok {
		return nil
	}
	err := h.fileChapter(ch.ChapterID, nil)
	if now, _ := h.local().Chapter(ch.First); now.ChapterID != ch.ChapterID {
		sleep.For(ctx, refilingPause)
	}
	return err
}

func (h *history) fileDueChapters(ctx context.Context) error {
	for ctx.Err() == nil {
		first := h.local().DueChapter(h.chapterEpochs())
		if first == 0 {
			return nil
		}
		if err := h.fileChapter(rules.ChapterID{First: first, Last: first + h.chapterEpochs() - 1}, nil); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// fileChapter writes the chapter of some epochs, or writes it again. copies has other replicas' verified facts of the
// epochs that cannot be read here.
//
// The commit point is the store's sync of the note. A crash before that leaves the facts where they were.
func (h *history) fileChapter(in rules.ChapterID, copies map[uint64][]wire.Fact) error {
	h.filing.Lock()
	defer h.filing.Unlock()
	from := h.local()
	var closings []rules.Closing
	for epoch := in.First; epoch <= in.Last; epoch++ {
		c, err := from.Closing(epoch)
		for _, f := range copies[epoch] {
			c.Add(epoch, f)
		}
		if !c.IsWhole() || err != nil && copies[epoch] == nil {
			return fmt.Errorf("the facts of epoch %d are missing: %v", epoch, err)
		}
		closings = append(closings, c)
	}
	ch, err := h.chapters.write(in.First, closings)
	if err != nil {
		return err
	}
	h.change(func(state rules.State) kv.Txn { return state.File(ch, from) })
	old, existed := from.Chapter(in.First)
	if !existed || old.ChapterID == ch.ChapterID {
		return nil
	}
	if err := h.store.Sync(); err != nil {
		return err
	}
	name := h.chapters.facts(old.ChapterID).Name
	_ = h.chapters.disk.Remove(name + chapter.ParitySuffix) // It may have had none.
	return h.chapters.disk.Remove(name)
}

// askClosing gets a page of [rules.State.ClosingPage] from another replica, unverified.
func (h *history) askClosing(ctx context.Context, name string, first, last, cursor uint64) (*pb.Facts, error) {
	request := &pb.Cursor{Skip: first - 1, Through: last, After: cursor, Limit: uint32(h.local().AmendmentCount())}
	return h.dial(name).Saved(ctx, request)
}

// closingPage answers askClosing.
func (s *service) closingPage(ctx context.Context, req *pb.Cursor) (*pb.Facts, error) {
	if req.Through-req.Skip > chapter.Epochs {
		return nil, toStatus(rejected(errors.New("that is more than a chapter")))
	}
	reply, err := inQueue(ctx, &s.queue, func() (*pb.Facts, error) {
		state := s.local()
		page, cursor, err := state.ClosingPage(req.Skip+1, req.Through, uint64(req.Limit), req.After, quorum.MaxBatch)
		return factsReply(state, cursor, page...), err
	})
	if _, lost := disk.ProvenLoss(err); lost {
		return nil, status.Error(codes.NotFound, err.Error())
	} else if errors.Is(err, errChapter) {
		return nil, status.Error(codes.DataLoss, err.Error())
	}
	return reply, toStatus(err)
}
