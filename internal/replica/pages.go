package replica

import (
	"context"
	"errors"
	"fmt"
	"math"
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
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// This file has the copier's side of copying from one other replica, a page of facts at a time.

// A source is another replica, and how far its facts have been copied.
type source struct {
	name     string
	cursor   atomic.Uint64 // of its last reply
	rewinds  atomic.Uint64 // how often copyAgain has set that back
	chapters sync.Map      // from a chapter's last epoch to a chapterCopy, until its listing has been copied to the end
	checking atomic.Bool   // see passLoss

	saving    sleep.Mutex // held while one of its pages is saved; guards notBefore
	notBefore time.Time
}

func (c *copier) source(name string) *source {
	stored, _ := c.sources.LoadOrStore(name, &source{name: name})
	return stored.(*source)
}

// copyAgain has every other replica's facts listed from the start.
func (c *copier) copyAgain() {
	for _, name := range c.others() {
		c.source(name).rewinds.Add(1)
		c.source(name).cursor.Store(0)
	}
}

// copyPeer saves the facts that another replica has saved since it was last asked, and returns that replica's run. Unless take is 0,
// the other first copies and syncs this replica's facts up to that cursor.
func (c *copier) copyPeer(ctx context.Context, name string, take uint64) (run uint64, _ error) {
	last, err := c.copyPages(ctx, name, take)
	if last.GetHalted() {
		return 0, err
	}
	return last.GetRun(), err
}

// copyPages is like copyPeer, but returns the other's last reply.
func (c *copier) copyPages(ctx context.Context, name string, take uint64) (*pb.Facts, error) {
	from := c.source(name)
	rewinds := from.rewinds.Load()
	for cursor := from.cursor.Load(); ; {
		reply, err := c.dial(name).Saved(ctx, &pb.Cursor{After: cursor, Take: take})
		if err != nil {
			return nil, err
		}
		if err := c.copyChapters(ctx, name, reply.Chapters); err != nil {
			return nil, err
		}
		if err := c.savePage(ctx, name, reply.Facts); err != nil {
			return nil, err
		}
		cursor = from.cursor.Load() // Another call may have got further meanwhile.
		if !reaches(cursor, reply.Cursor) {
			cursor = reply.Cursor
			from.cursor.Store(cursor)
		}
		if from.rewinds.Load() != rewinds {
			from.cursor.Store(0)
		}
		if ledger.IsLastPage(reply.Facts) {
			from.chapters.Clear()
			return reply, nil
		}
	}
}

// reaches reports whether a cursor is from the same run as another, and not behind it.
func reaches(cursor, other uint64) bool { return cursor-other <= math.MaxUint32 }

// revisionPause is how long a replica's next page waits, for each of its own facts that the last one revised. An honest replica revises
// about one a second. A liar that did so as fast as they can be verified would keep the others' listings from ever ending.
const revisionPause = 5 * time.Millisecond

// savePage saves those of a page of another replica's facts that are new and valid.
//
// A liar's pages may be costly to verify, and must not hold up the others'. So each replica's pages wait only for each other, and for
// c.adding, which is held just for vouching and for new votes. Those come by the thousand and from several sides at once, and are thus verified once.
func (c *copier) savePage(ctx context.Context, from string, encoded [][]byte) error {
	if len(encoded) > quorum.MaxBatch {
		return errors.New("the page has too many facts")
	}
	if len(encoded) == 0 {
		return nil
	}
	sender := c.source(from)
	sender.saving.Lock()
	defer sender.saving.Unlock()
	if pause := time.Until(sender.notBefore); pause > 0 && !sleep.For(ctx, pause) {
		return ctx.Err()
	}
	sender.notBefore = time.Now()
	if state := c.local(); c.lanes.Err() != nil { // It has nothing else to do yet, and package wire remembers the results.
		verifyEach(len(encoded), func(i int) { state.Wanted(encoded[i]) })
	}
	valid, unvouched := make([]wire.Fact, len(encoded)), map[int][]wire.Hash{}
	var newVotes []int
	for i, data := range encoded {
		if err := ctx.Err(); err != nil {
			return err
		}
		if !isVote(data) {
			valid[i] = c.local().Wanted(data)
			if parts := c.local().NeedsVouching(valid[i]); len(parts) > 0 {
				unvouched[i] = parts
			}
			c.adopt(valid[i]) // An amendment may change the keys of the facts that follow it.
		} else if !c.local().HasVote(data) {
			newVotes = append(newVotes, i)
		}
		if c.local().Revises(valid[i], from) {
			sender.notBefore = sender.notBefore.Add(revisionPause)
		}
	}
	if len(newVotes)+len(unvouched) > 0 {
		c.adding.Lock()
		defer c.adding.Unlock()
		state := c.local()
		verifyEach(len(newVotes), func(i int) { valid[newVotes[i]] = state.Wanted(encoded[newVotes[i]]) })
	}
	// Whoever vouches second saves the fact before another page goes on, since that page's next facts may need it.
	for i, parts := range unvouched {
		if !c.vouching.Offer(from, parts) {
			valid[i] = nil
		}
	}
	c.save(valid...)
	return nil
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
func (c *copier) copyChapters(ctx context.Context, name string, listed []byte) error {
	var list rules.ChapterList
	if len(listed) > 0 && canon.Decode(listed, list.Code) != nil {
		return errors.New("its list of chapters is malformed")
	}
	for _, ch := range list.New {
		id := ch.ChapterID
		if own, _ := c.local().Chapter(id.First); own.ChapterID == id {
			continue
		}
		if err := c.copyChapter(ctx, name, id); err != nil {
			return fmt.Errorf("copying epochs %d to %d: %w", id.First, id.Last, err)
		}
	}
	return nil
}

func (c *copier) copyChapter(ctx context.Context, name string, id rules.ChapterID) error {
	if id.First > c.local().LastArchived()+1 || id.Last-id.First >= chapter.Epochs {
		return errors.New("that is not the next chapter")
	}
	progress, at := &c.source(name).chapters, chapterCopy{id: id}
	if before, ok := progress.Load(id.Last); ok && before.(chapterCopy).id == id {
		at = before.(chapterCopy)
	}
	for !at.done {
		reply, err := c.history.askClosing(ctx, name, id.First, id.Last, at.cursor)
		if status.Code(err) == codes.NotFound {
			if err = c.passLoss(ctx, c.source(name), id); err == nil {
				progress.Store(id.Last, chapterCopy{id: id, done: true})
			}
			return err
		} else if err != nil {
			return err
		}
		page := c.local().WithoutFiled(reply.Facts[:min(len(reply.Facts), quorum.MaxBatch)])
		if err := c.savePage(ctx, name, page); err != nil {
			return err
		}
		at.cursor, at.done = reply.Cursor, ledger.IsLastPage(reply.Facts)
		if state := c.local(); at.done && min(state.LastArchived(), state.LastTimed()) < id.Last {
			progress.Delete(id.Last)
			return errors.New("it left some out")
		}
		progress.Store(id.Last, at)
	}
	return nil
}

// passLoss gets past a chapter of which a source says that it has lost some. That makes work for all the replicas, and
// a liar could say it at every call. So its claims are checked one at a time, with a pause after each that brings
// this replica no further.
func (c *copier) passLoss(ctx context.Context, from *source, id rules.ChapterID) error {
	if from.checking.Swap(true) {
		return errors.New("it has lost some of them")
	}
	filed := c.local().LastFiled()
	var err error
	if id.Last <= filed {
		err = c.history.copyLateReports(ctx, from.name, id)
	} else {
		err = c.history.copyRemains(ctx, id)
	}
	if err != nil || c.local().LastFiled() == filed {
		time.AfterFunc(sleep.AfterFailure, func() { from.checking.Store(false) })
		return err
	}
	from.checking.Store(false)
	return nil
}
