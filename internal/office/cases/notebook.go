package cases

import (
	"context"
	"crypto/cipher"
	"crypto/sha256"
	"slices"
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
)

// A Notebook is the office's copy of all the notes. It is safe for concurrent use.
type Notebook struct {
	self    *node.Self
	ledger  *ledger.Client
	ciphers []cipher.AEAD

	mu         sync.Mutex
	seen       map[wire.Hash]bool // the hash of each note's ciphertext
	notes      []Note             // oldest first
	unread     []string           // the replicas whose notes have not all been read since the office started
	unreadable int                // notes that the office signed, but cannot decrypt
}

// NewNotebook returns an empty book, which [Notebook.Run] fills.
func NewNotebook(self *node.Self) *Notebook {
	return &Notebook{
		self: self, ledger: ledger.New(self), ciphers: ciphers(self),
		seen: map[wire.Hash]bool{}, unread: self.Accord().Names(wire.Replica),
	}
}

// Run reads the notes of every replica until ctx ends. It does not stop at a majority, so a note is found as long as one
// honest replica has it.
func (b *Notebook) Run(ctx context.Context) {
	var readers sync.WaitGroup
	for _, replica := range b.self.Accord().Names(wire.Replica) {
		readers.Go(func() {
			b.ledger.FollowNotes(ctx, replica, readEvery, func(page []evidence.Note) {
				b.insert(page...)
				if len(page) == 0 {
					b.markRead(replica)
				}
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
	for i := range page {
		hash := wire.Hash(sha256.Sum256(page[i].Ciphertext))
		if b.seen[hash] {
			continue
		}
		b.seen[hash] = true
		n, err := b.decrypt(&page[i])
		if err != nil {
			if b.unreadable == 0 {
				b.self.Log.Warn("some of the inspectors' notes cannot be read", "error", err)
			}
			b.unreadable++
			continue
		}
		b.notes = append(b.notes, n)
	}
	slices.SortStableFunc(b.notes, func(x, y Note) int { return x.Time.Compare(y.Time) })
}

// Add saves a note, and returns it as it was stored. The commit point is the sync at the last replica of a majority. An
// [InvalidError] means that nothing was saved. After any other error the note may still appear, and it is safe to add it again.
func (b *Notebook) Add(ctx context.Context, n Note) (Note, error) {
	if err := n.tidy(); err != nil {
		return n, err
	}
	stored := b.encrypt(n)
	if err := b.ledger.Save(ctx, stored); err != nil {
		return n, err
	}
	b.insert(*stored)
	return n, nil
}

// On returns the notes on the findings whose IDs start with prefix, oldest first. It leaves out a note that only repeats
// an earlier one, as happens when somebody sends a form twice.
func (b *Notebook) On(prefix string) []Note {
	b.mu.Lock()
	defer b.mu.Unlock()
	notes := []Note{}
	sent, latest := map[Note]bool{}, map[string]Note{} // those with an ID, less their time; each author's last
	for _, n := range b.notes {
		timeless := n
		timeless.Time = time.Time{}
		if strings.HasPrefix(n.Finding, prefix) && !sent[timeless] && !n.repeats(latest[n.Author]) {
			notes, latest[n.Author] = append(notes, n), n
		}
		sent[timeless] = n.ID != ""
	}
	return notes
}

func (n Note) repeats(earlier Note) bool {
	apart := n.Time.Sub(earlier.Time)
	earlier.Time, earlier.ID = n.Time, n.ID
	return n == earlier && apart <= repeatWithin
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
