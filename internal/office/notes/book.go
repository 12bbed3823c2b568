// Package notes holds what inspectors write about findings: their remarks and acknowledgements.
//
// The office has them only in memory. Each note is encrypted under a key that only the office has, signed, and stored by
// the replicas, from which the office reads them all at every start. So a lost disk at the office loses no note, and a
// replica can neither read nor forge one. Nothing that computes a verdict or a standing uses this package.
//
// Read book.go first. note.go has a note's fields and its encryption.
package notes

import (
	"context"
	"crypto/cipher"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/internal/ledger"
)

const (
	// MaxPerFinding keeps a finding's page readable.
	MaxPerFinding = 100
	// MaxPerDay stops one account from quickly using up [audit.MaxNotes]. All who only type a name count as one.
	MaxPerDay = 500

	readEvery = 2 * time.Second
)

// A Book is the office's copy of all the notes. It is safe for concurrent use.
type Book struct {
	self    *node.Self
	ledger  *ledger.Client
	ciphers []cipher.AEAD

	adding chan struct{} // has a value while Add runs, so that two notes cannot both take the last place under a limit

	mu         sync.Mutex
	seen       map[audit.Hash]bool // the hash of each note's ciphertext
	byFinding  map[string][]Note   // oldest first
	unread     []string            // the replicas whose notes have not all been read since the office started
	unreadable int                 // notes that the office signed, but cannot decrypt
}

// New returns an empty book, which [Book.Run] fills.
func New(self *node.Self) *Book {
	return &Book{
		self: self, ledger: ledger.New(self), ciphers: ciphers(self), adding: make(chan struct{}, 1),
		seen: map[audit.Hash]bool{}, byFinding: map[string][]Note{}, unread: self.Accord().Names(audit.Replica),
	}
}

// Run reads the notes of every replica until ctx ends. It does not stop at a majority, so a note is found as long as one
// honest replica has it.
func (b *Book) Run(ctx context.Context) {
	var readers sync.WaitGroup
	for _, replica := range b.self.Accord().Names(audit.Replica) {
		readers.Go(func() {
			b.ledger.FollowNotes(ctx, replica, readEvery, func(page []audit.Note) {
				b.insert(page...)
				if len(page) == 0 {
					b.markRead(replica)
				}
			})
		})
	}
	readers.Wait()
}

func (b *Book) markRead(replica string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unread = slices.DeleteFunc(b.unread, func(name string) bool { return name == replica })
}

// insert adds those of some verified notes that are new.
func (b *Book) insert(page ...audit.Note) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range page {
		hash := audit.Hash(sha256.Sum256(page[i].Ciphertext))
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
		b.byFinding[n.Finding] = append(b.byFinding[n.Finding], n)
		slices.SortStableFunc(b.byFinding[n.Finding], byTime)
	}
}

func byTime(x, y Note) int { return x.Time.Compare(y.Time) }

// Add saves a note, and returns it as it was stored. The commit point is the sync at the last replica of a majority. An
// [InvalidError] means that nothing was saved. After any other error the note may still appear, and it is safe to add it again.
func (b *Book) Add(ctx context.Context, n Note) (Note, error) {
	if err := n.tidy(); err != nil {
		return n, err
	}
	select {
	case b.adding <- struct{}{}:
		defer func() { <-b.adding }()
	case <-ctx.Done():
		return n, ctx.Err()
	}
	if err := b.checkRoom(n); err != nil {
		return n, err
	}
	stored := b.encrypt(n)
	if err := b.ledger.Save(ctx, stored); err != nil {
		return n, err
	}
	b.insert(*stored)
	return n, nil
}

// checkRoom returns an InvalidError if n would exceed a limit on the number of notes.
func (b *Book) checkRoom(n Note) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	today := 0
	for _, list := range b.byFinding {
		for _, other := range list {
			if other.Account == n.Account && n.Time.Sub(other.Time) < 24*time.Hour {
				today++
			}
		}
	}
	switch {
	case len(b.seen) >= audit.MaxNotes:
		return InvalidError(fmt.Sprintf("This accord has %d notes, which is the limit.", audit.MaxNotes))
	case len(b.byFinding[n.Finding]) >= MaxPerFinding:
		return InvalidError(fmt.Sprintf("This finding has %d notes, which is the limit.", MaxPerFinding))
	case today >= MaxPerDay:
		return InvalidError(fmt.Sprintf("You have written %d notes in 24 hours, which is the limit.", MaxPerDay))
	}
	return nil
}

// On returns the notes on a finding, oldest first. It leaves out a note that only repeats the one before, as happens when
// somebody sends a form twice.
func (b *Book) On(finding string) []Note {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.on(finding)
}

func (b *Book) on(finding string) []Note {
	return slices.CompactFunc(append([]Note{}, b.byFinding[finding]...), func(x, y Note) bool {
		x.Time = y.Time
		return x == y
	})
}

// All is like On, for the notes on every finding.
func (b *Book) All() []Note {
	b.mu.Lock()
	defer b.mu.Unlock()
	all := []Note{}
	for finding := range b.byFinding {
		all = append(all, b.on(finding)...)
	}
	slices.SortFunc(all, byTime)
	return all
}

// Missing says why a book may lack some notes. Its zero value means that it lacks none.
type Missing struct {
	Unread     []string `json:"unread_replicas,omitempty"` // those whose notes have not all been read since the office started
	Unreadable int      `json:"unreadable,omitempty"`      // notes under a key that the office no longer has
}

// Missing returns what the book may lack.
func (b *Book) Missing() Missing {
	b.mu.Lock()
	defer b.mu.Unlock()
	return Missing{slices.Clone(b.unread), b.unreadable}
}
