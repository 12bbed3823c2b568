package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/canon"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// This file finds damage in the chapters, and mends it from the other replicas. An epoch that none of them has is
// reported as lost, and holds up no other.

// A salvage is what can be had of one chapter's facts.
type salvage struct {
	closings []rules.Closing        // of all its epochs
	damaged  []uint64               // the epochs that this replica cannot read
	copies   map[uint64][]wire.Fact // what the others have given of those, verified
	lost     []uint64               // those of them that are still not whole
	silent   bool                   // a replica has not answered, and may have them
	backup   string                 // another version of the file that had some of them, if any
}

// salvage reads a chapter, and looks in backups and at the other replicas for the epochs that it cannot read.
//
// A certificate proves itself, but a liar could leave a report out. So it returns an error too, unless it has the
// answers of as many replicas as a lost disk needs, or fewer have given it the very reports that the chapter had.
// If no more will answer, and no epoch is lost, so many will do that every majority includes one.
func (h *history) salvage(ctx context.Context, id rules.ChapterID) (*salvage, error) {
	s := &salvage{copies: map[uint64][]wire.Fact{}}
	for epoch := id.First; epoch <= id.Last; epoch++ {
		c, err := h.chapters.read(id, epoch)
		if err != nil {
			s.damaged = append(s.damaged, epoch)
			c, _ = h.local().Closing(epoch) // whatever is in the store
		}
		s.closings = append(s.closings, c)
	}
	if len(s.damaged) == 0 {
		return s, nil
	}
	ctx, cancel := context.WithTimeout(ctx, quorum.CallTimeout/2)
	defer cancel()
	type answer struct {
		facts [][]wire.Fact
		err   error
	}
	others := h.others()
	answers, answered, enough := make(chan answer, len(others)), 0, min(h.self.Accord().Majority(), len(others))
	for _, name := range others {
		go func() {
			facts := make([][]wire.Fact, len(s.damaged))
			answers <- answer{facts, h.fetchClosings(ctx, name, s.damaged, facts)}
		}()
	}
	h.readBackups(id, s)
	s.lost = slices.Clone(s.damaged)
	for range others {
		got := <-answers
		if got.err == nil {
			answered++
		} else if status.Code(got.err) != codes.DataLoss {
			s.silent = true
		}
		for i, epoch := range s.damaged {
			s.add(id, epoch, got.facts[i])
		}
		s.lost = slices.DeleteFunc(s.lost, func(epoch uint64) bool { return s.closings[epoch-id.First].IsWhole() })
		if len(s.lost) == 0 && (answered >= enough || rules.NewChapter(id.First, s.closings).ChapterID == id) {
			return s, nil
		}
	}
	unheard := len(others) + 1 - answered
	if answered < enough && (len(s.lost) > 0 || unheard >= h.self.Accord().Majority()) {
		return s, fmt.Errorf("too few other replicas have given the damaged epochs from %d to %d", id.First, id.Last)
	}
	return s, nil
}

// add takes verified facts of one of the chapter's epochs.
func (s *salvage) add(id rules.ChapterID, epoch uint64, facts []wire.Fact) {
	for _, f := range facts {
		s.closings[epoch-id.First].Add(epoch, f)
		s.copies[epoch] = append(s.copies[epoch], f)
	}
}

// readBackups adds what the parity and other versions of a chapter's file have of its damaged epochs.
func (h *history) readBackups(id rules.ChapterID, s *salvage) {
	for _, epoch := range s.damaged {
		var c rules.Closing
		if data, err := h.chapters.facts(id).Recover(epoch); err == nil && canon.Decode(data, c.Code) == nil {
			s.add(id, epoch, c.Verified(h.self.Accord()))
		}
	}
	for _, file := range h.chapters.otherVersions(id) {
		for _, epoch := range s.damaged {
			var c rules.Closing
			if data, err := file.Get(epoch); err == nil && canon.Decode(data, c.Code) == nil {
				s.add(id, epoch, c.Verified(h.self.Accord()))
				s.backup = file.Name
			}
		}
	}
}

// mendFacts reads all of a chapter's facts, and replaces those that are damaged.
func (h *history) mendFacts(ctx context.Context, id rules.ChapterID) error {
	s, err := h.salvage(ctx, id)
	h.noteLostFacts(s)
	if err != nil || len(s.damaged) == 0 {
		return err
	}
	if found := len(s.damaged) - len(s.lost); found > 0 {
		h.repairs.Add(1)
		h.self.Log.Warn("copying damaged facts from the other replicas", "first", id.First, "epochs", found)
		// copyRemains may have gone past them. Once they are in the file, nothing would note them again.
		h.change(func(state rules.State) kv.Txn { return state.NoteSalvaged(s.closings) })
		if err := h.store.Sync(); err != nil {
			return err
		}
	}
	if len(s.lost) == 0 {
		if s.backup != "" && rules.NewChapter(id.First, s.closings).ChapterID != id {
			h.self.Log.Warn("old epochs are restored, but may lack reports that came after the backup", "file", s.backup)
		}
		return h.fileChapter(id, s.copies)
	}
	return cmp.Or(h.keepSalvage(id, s), fmt.Errorf("%w, from epoch %d on", errLostFacts, s.lost[0]))
}

var errLostFacts = errors.New("no replica has given some old facts")

func (h *history) noteLostFacts(s *salvage) {
	for _, epoch := range s.lost {
		if !s.silent {
			h.losses.note(epoch, "its certificates", lanes.ErrUnreadable)
		}
	}
}

// hasLostFacts reports whether an epoch's facts are gone from this replica's disk, and no other could give them.
func (h *history) hasLostFacts(state rules.State, epoch uint64) bool {
	_, err := state.Closing(epoch)
	_, gone := disk.ProvenLoss(err)
	return gone && h.losses.has(epoch)
}

// keepSalvage durably adds the epochs that were found to a chapter's file, if it must go on lacking others. The file
// keeps its name, so that a backup can be put in its place.
func (h *history) keepSalvage(id rules.ChapterID, s *salvage) error {
	if len(s.lost) == len(s.damaged) {
		return nil
	}
	h.filing.Lock()
	defer h.filing.Unlock()
	file := h.chapters.facts(id)
	for _, epoch := range s.damaged {
		if c := s.closings[epoch-id.First]; c.IsWhole() {
			if err := file.Put(epoch, canon.Encode(c.Code)); err != nil {
				return err
			}
		}
	}
	return file.Sync()
}

// copyRemains stands in for copyChapter if some of the chapter's epochs are gone from every replica. Certificates are
// saved only in order, so a replica that is new or behind could otherwise never get past those.
//
// The commit point is the store's sync of the chapter's note.
func (h *history) copyRemains(ctx context.Context, id rules.ChapterID) error {
	s, err := h.salvage(ctx, id)
	if err != nil || len(s.lost) == 0 {
		return cmp.Or(err, errors.New("it has yet to mend some of them"))
	}
	ch, err := h.agreedChapter(ctx, id)
	for first := h.local().LastFiled() + 1; first < id.First && err == nil; first += h.chapterEpochs() {
		err = h.fileChapter(rules.ChapterID{First: first, Last: first + h.chapterEpochs() - 1}, nil)
	}
	if err == nil {
		err = h.keepSalvage(ch.ChapterID, s)
	}
	if err != nil {
		return err
	}
	h.noteLostFacts(s)
	h.change(func(state rules.State) kv.Txn { return state.FileRemains(ch, s.closings) }, rules.State.Prune)
	return nil
}

// copyLateReports stands in for copyChapter if a source has lost some of a chapter that this replica has too. The two
// differ only by late reports, so it takes those that the source still has. That needs no third replica, or one old
// chapter could hold up all of the source's new facts.
func (h *history) copyLateReports(ctx context.Context, name string, id rules.ChapterID) error {
	var epochs []uint64
	for epoch := max(id.First, 1); epoch <= id.Last; epoch++ {
		epochs = append(epochs, epoch)
	}
	if len(epochs) == 0 {
		return nil
	}
	found := make([][]wire.Fact, len(epochs))
	if err := h.fetchClosings(ctx, name, epochs, found); err != nil {
		return err
	}
	if !slices.ContainsFunc(found, func(facts []wire.Fact) bool { return len(facts) == 0 }) {
		return errors.New("it has lost none of them after all")
	}
	h.save(slices.Concat(found...)...)
	return nil
}

// agreedChapter returns the note of some epochs that two other replicas have alike. Nothing else can now show their
// dates, and which of them had a failed verdict.
//
// Two should agree on the hash of the reports as well. But honest replicas differ in it if only some had filed a late
// report, and that must not keep a new one out. A false hash hides no backup, which is read under any name.
func (h *history) agreedChapter(ctx context.Context, id rules.ChapterID) (rules.Chapter, error) {
	var notes []rules.Chapter
	same := func(x, y rules.Chapter) bool { return x.Agrees(y) && x.Reports == y.Reports }
	agreed, err := twoAlike(h.others(), same, func(name string) (rules.Chapter, error) {
		var list rules.ChapterList
		reply, err := h.dial(name).Saved(ctx, new(pb.Cursor))
		_ = canon.Decode(reply.GetChapters(), list.Code)
		for _, ch := range list.New {
			if ch.First == id.First && ch.Last == id.Last {
				notes = append(notes, ch)
				return ch, nil
			}
		}
		return rules.Chapter{}, cmp.Or(err, errNoTwoAlike)
	})
	for i, ch := range notes {
		if err != nil && slices.ContainsFunc(notes[:i], ch.Agrees) {
			return ch, nil
		}
	}
	return agreed, err
}

var errNoTwoAlike = errors.New("no two other replicas have the same")

// twoAlike returns an answer that two of the named replicas give, and so one that is honest. It is for what has lost
// its certificate.
func twoAlike[T any](names []string, same func(T, T) bool, ask func(name string) (T, error)) (none T, failure error) {
	var answers []T
	for _, name := range names {
		answer, err := ask(name)
		switch {
		case isAbsence(err):
		case err != nil:
			failure = err
		case slices.ContainsFunc(answers, func(other T) bool { return same(answer, other) }):
			return answer, nil
		default:
			answers = append(answers, answer)
		}
	}
	return none, cmp.Or(failure, errNoTwoAlike)
}

// fetchClosings puts in found another replica's verified closing facts of each of some epochs, which are in order. It
// returns nil if that replica has given all that it has not lost. A read error proves no loss.
func (h *history) fetchClosings(ctx context.Context, name string, epochs []uint64, found [][]wire.Fact) error {
	news := make([]rules.Closing, len(epochs))
	for reply := new(pb.Facts); ; {
		var err error
		reply, err = h.askClosing(ctx, name, epochs[0], epochs[len(epochs)-1], reply.Cursor)
		switch code, half := status.Code(err), len(epochs)/2; {
		case half > 0 && (code == codes.NotFound || code == codes.DataLoss): // It may have some of them.
			var halves sync.WaitGroup
			halves.Go(func() { err = h.fetchClosings(ctx, name, epochs[:half], found[:half]) })
			second := h.fetchClosings(ctx, name, epochs[half:], found[half:])
			halves.Wait()
			return cmp.Or(second, err)
		case code == codes.NotFound:
			return nil
		case err != nil:
			return err
		}
		for _, data := range reply.Facts[:min(len(reply.Facts), quorum.MaxBatch)] {
			f, err := evidence.ParseFact(data)
			if err != nil || len(data) > evidence.MaxPageBytes {
				continue
			}
			i, wanted := slices.BinarySearch(epochs, rules.EpochClosedBy(f))
			if wanted && f.Verify(h.self.Accord()) == nil && news[i].Add(epochs[i], f) {
				found[i] = append(found[i], f)
			}
		}
		if ledger.IsLastPage(reply.Facts) {
			return nil
		}
	}
}

// These bound one round of scrubHistory, so that it costs the same however long the history is.
const (
	scrubEpochs = 32
	scrubBytes  = 16 << 20
)

// scrubHistory returns the task that reads all the chapters in rotation, to find damage while other copies are sound.
// It begins anywhere, so that a replica which often restarts still gets round.
func (h *history) scrubHistory() task {
	epoch := h.runID
	return func(_ context.Context, state rules.State) error {
		filed := state.LastFiled()
		for n, size := uint64(0), 0; n < min(scrubEpochs, filed) && size < scrubBytes; n++ {
			epoch = epoch%filed + 1
			if a := state.Archive(epoch); a != nil { // A read that fails makes its chapter suspect.
				data, _ := h.filedBundle(state, epoch)
				size += len(data)
				if h.hasBlobOf(a) { // It was copied from a replica that had fallen behind.
					ch, _ := state.Chapter(epoch)
					h.chapters.suspect.Store(ch.First, nil)
				}
			}
		}
		return nil
	}
}

// protectHistory returns the task that sees to one chapter's parity in each round, in rotation. New chapters go first.
func (h *history) protectHistory() task {
	var newest uint64
	next := h.runID
	return func(_ context.Context, state rules.State) error {
		epoch := state.LastFilled()
		if epoch == 0 || h.lanes.Full() != nil {
			return nil
		}
		if epoch == newest {
			next = (next+h.chapterEpochs()-1)%epoch + 1
			epoch = next
		}
		newest = state.LastFilled()
		if ch, ok := state.Chapter(epoch); ok { // The task mendHistory reports damage, and the next turn tries again.
			_, _ = h.chapters.facts(ch.ChapterID).Protect(), h.chapters.bundles(ch.ChapterID).Protect()
		}
		return nil
	}
}

// mendHistory is the task that checks and mends the suspect chapters. One that cannot be mended is tried again, and
// holds up no other.
func (h *history) mendHistory(ctx context.Context, _ rules.State) (failure error) {
	var suspects []uint64
	for first := range h.chapters.suspect.Range {
		suspects = append(suspects, first.(uint64))
	}
	rand.Shuffle(len(suspects), func(i, j int) { suspects[i], suspects[j] = suspects[j], suspects[i] })
	for _, first := range suspects {
		if ctx.Err() != nil {
			break
		}
		h.chapters.suspect.Delete(first)
		if err := h.mendChapter(ctx, first); err != nil {
			h.chapters.suspect.Store(first, nil)
			failure = cmp.Or(failure, err)
		}
	}
	return failure
}

func (h *history) mendChapter(ctx context.Context, first uint64) error {
	ch, filed := h.local().Chapter(first)
	if !filed { // copyRemains has looked for it.
		return nil
	}
	defer func(before int64) {
		if h.repairs.Load() > before { // Damage seldom comes alone, and the scrub is slow.
			h.chapters.suspect.Store(ch.Last%h.local().LastFiled()+1, nil)
		}
	}(h.repairs.Load())
	err := h.mendFacts(ctx, ch.ChapterID)
	if err != nil && !errors.Is(err, errLostFacts) {
		return err
	}
	if err == nil && h.chapters.misread.Swap(false) { // A late vote may have been refused meanwhile.
		h.copyAgain()
	}
	if ch.Last > h.local().LastFilled() {
		return err
	}
	return cmp.Or(h.fill(ctx, ch.ChapterID, h.others()), err)
}
