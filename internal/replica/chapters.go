package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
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
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// This file keeps the closing facts of old epochs in chapters, and copies them. rules/chapters.go says what a chapter
// is, and oldbundles.go does the same for the bundles.

// historyFolder is where in its data folder a replica keeps its chapters.
const historyFolder = "history"

// A history is the files of a replica's chapters. It is safe for concurrent use.
type history struct {
	disk   disk.Disk
	domain []byte

	filing  sleep.Mutex // held while a file of facts is written
	filling sleep.Mutex // held while a file of bundles is written
	suspect sync.Map    // the first epoch of each chapter in which a read has failed, since it was last checked
	copied  sync.Map    // from another replica's name to a *sync.Map, from a chapter's last epoch to a chapterCopy

	misread atomic.Bool   // a read of facts has failed
	rescued atomic.Uint64 // how far fillScarceChapters has come
}

func newHistory(d disk.Disk, a *wire.Accord) *history {
	return &history{disk: d, domain: a.Domain(historyFolder)}
}

// facts returns the file of a chapter's facts. Its name depends on them, so that no older version passes for it.
func (h *history) facts(id rules.ChapterID) chapter.File {
	return chapter.Of(h.disk, h.domain, fmt.Sprintf("%x.facts", id.Reports[:8]), id.Last-id.First+1, id.First)
}

func (h *history) bundles(id rules.ChapterID) chapter.File {
	return chapter.Of(h.disk, h.domain, "bundles", id.Last-id.First+1, id.First)
}

// read is [rules.State.ReadChapter].
func (h *history) read(id rules.ChapterID, epoch uint64) (c rules.Closing, _ error) {
	data, err := h.facts(id).Get(epoch)
	if err == nil {
		err = canon.Decode(data, c.Code)
	}
	if err != nil {
		h.misread.Store(true)
		h.suspect.Store(id.First, nil)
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
func (h *history) write(first uint64, closings []rules.Closing) (rules.Chapter, error) {
	ch, records := rules.NewChapter(first, closings), make([][]byte, len(closings))
	for i := range closings {
		records[i] = canon.Encode(closings[i].Code)
	}
	return ch, h.facts(ch.ChapterID).Replace(records)
}

func (r *replica) chapterEpochs() uint64 { return cmp.Or(r.options.ChapterEpochs, chapter.Epochs) }

// refilingPause is how long a replica waits once late reports have changed a chapter. The others must then fetch all of
// that, and a lying checker can send such reports without end.
const refilingPause = 30 * time.Second

// fileChapters is the task that moves closing facts out of the store.
func (r *replica) fileChapters(ctx context.Context, _ rules.State) error {
	if err := r.fileDueChapters(ctx); err != nil {
		return err
	}
	ch, ok := r.local().Chapter(r.local().Unfiled())
	if !ok {
		return nil
	}
	err := r.fileChapter(ch.ChapterID, nil)
	if now, _ := r.local().Chapter(ch.First); now.ChapterID != ch.ChapterID {
		sleep.For(ctx, refilingPause)
	}
	return err
}

func (r *replica) fileDueChapters(ctx context.Context) error {
	for ctx.Err() == nil {
		first := r.local().DueChapter(r.chapterEpochs())
		if first == 0 {
			return nil
		}
		if err := r.fileChapter(rules.ChapterID{First: first, Last: first + r.chapterEpochs() - 1}, nil); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// fileChapter writes the chapter of some epochs, or writes it again. copies has other replicas' verified facts of the
// epochs that cannot be read here.
//
// The commit point is the store's sync of the note. A crash before that leaves the facts where they were.
func (r *replica) fileChapter(in rules.ChapterID, copies map[uint64][]wire.Fact) error {
	r.history.filing.Lock()
	defer r.history.filing.Unlock()
	from := r.local()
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
	ch, err := r.history.write(in.First, closings)
	if err != nil {
		return err
	}
	r.change(func(state rules.State) kv.Txn { return state.File(ch, from) })
	old, existed := from.Chapter(in.First)
	if !existed || old.ChapterID == ch.ChapterID {
		return nil
	}
	if err := r.store.Sync(); err != nil {
		return err
	}
	return r.history.disk.Remove(r.history.facts(old.ChapterID).Name)
}

// A chapterCopy says how far another replica's chapter has been copied, so that a call which runs out of time loses
// nothing.
type chapterCopy struct {
	id     rules.ChapterID
	cursor uint64
	done   bool
}

// copyChapters saves the facts in those of another replica's listed chapters that differ from this one's. Whatever else
// it lists comes after them.
func (r *replica) copyChapters(ctx context.Context, name string, listed []byte) error {
	var list rules.ChapterList
	if len(listed) > 0 && canon.Decode(listed, list.Code) != nil {
		return errors.New("its list of chapters is malformed")
	}
	for _, ch := range list.New {
		id := ch.ChapterID
		if own, _ := r.local().Chapter(id.First); own.ChapterID == id {
			continue
		}
		if err := r.copyChapter(ctx, name, id); err != nil {
			return fmt.Errorf("copying epochs %d to %d: %w", id.First, id.Last, err)
		}
	}
	return nil
}

func (r *replica) copyChapter(ctx context.Context, name string, id rules.ChapterID) error {
	if id.First > r.local().LastArchived()+1 || id.Last-id.First >= chapter.Epochs {
		return errors.New("that is not the next chapter")
	}
	stored, _ := r.history.copied.LoadOrStore(name, new(sync.Map))
	progress, at := stored.(*sync.Map), chapterCopy{id: id}
	if before, ok := progress.Load(id.Last); ok && before.(chapterCopy).id == id {
		at = before.(chapterCopy)
	}
	for !at.done {
		reply, err := r.askClosing(ctx, name, id.First, id.Last, at.cursor)
		if status.Code(err) == codes.NotFound {
			return r.copyRemains(ctx, id)
		} else if err != nil {
			return err
		}
		page := r.local().WithoutFiled(reply.Facts[:min(len(reply.Facts), quorum.MaxBatch)])
		if state := r.local(); !state.IsWhole() { // It has nothing else to do, and package wire remembers the result.
			verifyEach(len(page), func(i int) { state.Wanted(page[i]) })
		}
		if err := r.savePage(ctx, name, page); err != nil {
			return err
		}
		at.cursor, at.done = reply.Cursor, ledger.IsLastPage(reply.Facts)
		if state := r.local(); at.done && min(state.LastArchived(), state.LastTimed()) < id.Last {
			progress.Delete(id.Last)
			return errors.New("it left some out")
		}
		progress.Store(id.Last, at)
	}
	return nil
}

// askClosing gets a page of [rules.State.ClosingPage] from another replica, unverified.
func (r *replica) askClosing(ctx context.Context, name string, first, last, cursor uint64) (*pb.Facts, error) {
	request := &pb.Cursor{Skip: first - 1, Through: last, After: cursor, Limit: uint32(r.local().AmendmentCount())}
	return pb.NewReplicaClient(r.self.RPC.Dial(name)).Saved(ctx, request)
}

// closingPage answers askClosing.
func (s service) closingPage(ctx context.Context, req *pb.Cursor) (*pb.Facts, error) {
	if req.Through-req.Skip > chapter.Epochs {
		return nil, toStatus(rejected(errors.New("that is more than a chapter")))
	}
	reply, err := inQueue(ctx, &s.queue, s.local(), func(state rules.State) (*pb.Facts, error) {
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

// others names the other replicas.
func (r *replica) others() []string {
	return slices.DeleteFunc(r.self.Accord().Names(wire.Replica), func(name string) bool { return name == r.self.Name })
}
