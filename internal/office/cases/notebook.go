package cases

import (
	"context"
	"crypto/cipher"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
)

const (
	readEvery    = 2 * time.Second
	repeatWithin = 30 * time.Second // the same words after longer than this are a new note, unless they have its ID

	traceID = "deletion" // the ID of each note that records one
)

// A Notebook is the office's copy of all the notes. It is safe for concurrent use.
type Notebook struct {
	self     *node.Self
	ledger   *ledger.Client
	ciphers  []cipher.AEAD
	vouching evidence.Vouching

	mu         sync.Mutex
	seen       map[wire.Hash]bool     // by Ref; true if the note is counted as unreadable
	notes      []Note                 // oldest first
	deleted    map[string]bool        // the forms of deleted notes; see [Note.form]
	gaps       map[string][]time.Time // by author, when the deleted notes were written
	unread     []string               // the replicas whose notes have not all been read since the office started
	unreadable int                    // notes that the office signed, but cannot decrypt
}

// NewNotebook returns an empty book, which [Notebook.Run] fills.
func NewNotebook(self *node.Self) *Notebook {
	return &Notebook{
		self: self, ledger: ledger.New(self), ciphers: ciphers(self),
		seen: map[wire.Hash]bool{}, deleted: map[string]bool{}, gaps: map[string][]time.Time{},
		unread: self.Accord().Replicas(),
	}
}

// Run reads the notes of every replica until ctx ends. It does not stop at a majority, so a note is found as long as one
// honest replica has it.
func (b *Notebook) Run(ctx context.Context) {
	var readers sync.WaitGroup
	for _, replica := range b.self.Accord().Replicas() {
		readers.Go(func() {
			b.ledger.FollowNotes(ctx, replica, readEvery, func(page []evidence.Note) {
				if len(page) == 0 {
					b.markRead(replica)
				}
				b.insert(slices.DeleteFunc(page, func(n evidence.Note) bool { // A replaced key must delete nothing.
					replaced := evidence.RestsOnReplacedKeys(b.self.Accord(), math.MaxUint64, &n)
					return n.IsDeletion() && !b.vouching.Offer(replica, replaced)
				})...)
			})
		})
	}
	readers.Wait()
}

func (b *Notebook) markRead(replica string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unread = slices.DeleteFunc(b.unread, func(name string) bool { return name == replica })
}

// insert adds those of some verified notes that are new.
func (b *Notebook) insert(page ...evidence.Note) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, stored := range page {
		isDeletion := stored.IsDeletion()
		if isDeletion {
			b.forget(stored.Deletes)
			stored.Ciphertext = stored.Record // which is read as a note
		}
		ref := stored.Ref()
		if _, seen := b.seen[ref]; seen {
			continue
		}
		n, err := b.decrypt(&stored)
		n.Ref, b.seen[ref] = ref, err != nil
		if err != nil {
			if b.unreadable == 0 {
				b.self.Log.Warn("some of the inspectors' notes cannot be read", "error", err)
			}
			b.unreadable++
			continue
		}
		if isDeletion {
			b.noteRemains(n.ID)
			n.ID = traceID
		}
		b.notes = append(b.notes, n)
	}
	slices.SortStableFunc(b.notes, byTime)
}

func byTime(x, y Note) int { return x.Time.Compare(y.Time) }

// remains returns the ID of a deletion's record: what [Notebook.originals] still needs of a note that was first sent at that time.
func remains(n Note, first time.Time) string {
	return fmt.Sprintf("%s %d %s", n.form(), first.UnixNano(), n.Author)
}

// noteRemains takes in a result of [remains]. The caller holds b.mu.
func (b *Notebook) noteRemains(id string) {
	form, rest, _ := strings.Cut(id, " ")
	written, author, _ := strings.Cut(rest, " ")
	nanoseconds, _ := strconv.ParseInt(written, 10, 64)
	b.deleted[form], b.gaps[author] = form != "", append(b.gaps[author], time.Unix(0, nanoseconds))
}

// forget drops a note, even if it has yet to be read. The caller holds b.mu.
func (b *Notebook) forget(ref wire.Hash) {
	if b.seen[ref] {
		b.unreadable--
	}
	b.seen[ref], b.notes = false, slices.DeleteFunc(b.notes, func(n Note) bool { return n.Ref == ref })
}

// Add saves a note, and returns it as it was stored. The commit point is the sync at the last replica of a majority. An
// [InvalidError] means that nothing was saved. After any other error the note may still appear, and it is safe to add it again.
func (b *Notebook) Add(ctx context.Context, n Note) (Note, error) {
	if n.ID == traceID {
		return n, InvalidError("That id is reserved.")
	}
	if err := n.tidy(); err != nil {
		return n, err
	}
	b.mu.Lock()
	deleted := b.deleted[n.form()]
	b.mu.Unlock()
	if deleted {
		return n, InvalidError("That note was saved, and has since been deleted.")
	}
	stored := b.encrypt(n)
	if err := b.ledger.Save(ctx, stored); err != nil {
		return n, err
	}
	b.insert(*stored)
	n.Ref = stored.Ref()
	return n, nil
}

// Delete replaces a note, and any repeats of it, with one that says who deleted it. It returns that one, whose author and
// time are those of by. It needs no room for another note. After an error it is safe to call it again.
func (b *Notebook) Delete(ctx context.Context, ref wire.Hash, by evidence.Remark) (Note, error) {
	copies := b.copiesOf(ref)
	if len(copies) == 0 {
		return Note{}, InvalidError("There is no such note. It may have been deleted already.")
	}
	gone := copies[len(copies)-1]
	if gone.ID == traceID {
		return Note{}, InvalidError("The record of a deletion cannot be deleted.")
	}
	trace := Note{
		Finding: gone.Finding, Time: by.Time, Author: by.Author, Verified: by.Verified, ID: traceID,
		Text: fmt.Sprintf("Deleted the note %.8s, of %s UTC.", ref, gone.Time.Format(time.DateTime)),
	}
	if err := trace.tidy(); err != nil {
		return trace, err
	}
	first := slices.MinFunc(copies, byTime).Time
	for i, n := range copies {
		record := trace
		record.ID = remains(n, first)
		stored := b.encrypt(record)
		if i == 0 { // The others' records only repeat this one.
			trace.Ref = stored.Ref()
		}
		deletion := &evidence.Note{Deletes: n.Ref, Record: stored.Ciphertext}
		b.self.Sign(deletion)
		if err := b.ledger.Save(ctx, deletion); err != nil {
			return trace, err
		}
		b.insert(*deletion)
	}
	return trace, nil
}

// copiesOf returns a note with all its repeats, and that note last.
func (b *Notebook) copiesOf(ref wire.Hash) (copies []Note) {
	b.mu.Lock()
	defer b.mu.Unlock()
	one := slices.IndexFunc(b.notes, func(n Note) bool { return n.Ref == ref })
	if one < 0 {
		return nil
	}
	originals := b.originals()
	for i, n := range b.notes {
		if i != one && originals[i] == originals[one] {
			copies = append(copies, n)
		}
	}
	return append(copies, b.notes[one])
}

// On returns the notes on the findings whose IDs start with prefix, oldest first. It leaves out a note that only repeats
// an earlier one, as happens when somebody sends a form twice.
func (b *Notebook) On(prefix string) []Note {
	b.mu.Lock()
	defer b.mu.Unlock()
	notes := []Note{}
	for i, original := range b.originals() {
		if i == original && strings.HasPrefix(b.notes[i].Finding, prefix) {
			notes = append(notes, b.notes[i])
		}
	}
	return notes
}

// originals returns, for each note, the index of the one that it repeats, or else its own. That is -1 if it repeats a
// deleted one, which an office can save before it has read the deletion. The caller holds b.mu.
func (b *Notebook) originals() []int {
	originals := make([]int, len(b.notes))
	sent, latest := map[Note]int{}, map[string]int{} // those with an ID, less their time; each author's last
	for i, n := range b.notes {
		timeless := n
		timeless.Time, timeless.Ref = time.Time{}, wire.Hash{}
		if len(b.deleted) > 0 && b.deleted[n.form()] {
			originals[i] = -1
		} else if first, ok := sent[timeless]; ok && n.ID != "" {
			originals[i] = first
		} else if last, ok := latest[n.Author]; ok && n.repeats(b.notes[last], b.gaps[n.Author]) {
			originals[i] = last
		} else {
			originals[i], latest[n.Author] = i, i
		}
		sent[timeless] = originals[i]
	}
	return originals
}

// repeats reports whether n only repeats an earlier note. It does not if its author wrote one between them, and that was deleted.
func (n Note) repeats(earlier Note, deleted []time.Time) bool {
	from := earlier.Time
	between := func(t time.Time) bool { return t.After(from) && t.Before(n.Time) }
	earlier.Time, earlier.ID, earlier.Ref = n.Time, n.ID, n.Ref
	return n == earlier && n.Time.Sub(from) <= repeatWithin && !slices.ContainsFunc(deleted, between)
}

// Missing says why a book may lack some notes. Its zero value means that it lacks none.
type Missing struct {
	Unread     []string `json:"unread_replicas,omitempty"` // those whose notes have not all been read since the office started
	Unreadable int      `json:"unreadable,omitempty"`      // notes under a key that the office no longer has
}

// Missing returns what the book may lack.
func (b *Notebook) Missing() Missing {
	b.mu.Lock()
	defer b.mu.Unlock()
	return Missing{slices.Clone(b.unread), b.unreadable}
}
