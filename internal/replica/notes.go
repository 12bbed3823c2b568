package replica

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/node/nodedisk"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/saved"
	"github.com/tapseal/tapseal/internal/sleep"
	pb "github.com/tapseal/tapseal/proto/replicapb"
)

// This file stores the inspectors' notes for the office. A replica cannot read them, and no rule looks at them.

const (
	notesFolder    = "notes"
	copyNotesEvery = 2 * time.Second
)

var errTooManyNotes = rejected(fmt.Errorf("this replica holds %d notes, which is the limit", audit.MaxNotes))

// savedNotes is a set of notes that only grows. Every member has the office's signature. The replica copies its peers'
// sets all the time, which is also how it recovers from a lost or damaged disk.
type savedNotes struct {
	self *node.Self

	opening sleep.Mutex
	store   *saved.Store // from the hash of a note's ciphertext to the note; nil until its file has been read
	run     uint32       // tells this process's cursors from others'; set with store
}

func (n *savedNotes) folder() disk.Disk { return nodedisk.Of(n.self, notesFolder) }

// open returns the store, and reads its file if that has not been done.
func (n *savedNotes) open() (*saved.Store, error) {
	n.opening.Lock()
	defer n.opening.Unlock()
	if n.store != nil {
		return n.store, nil
	}
	store, damaged, err := saved.Open(n.folder(), n.self.Accord().Domain(notesFolder))
	if err != nil {
		return nil, err
	}
	if damaged {
		n.self.Log.Warn("the inspectors' notes are damaged; copying the rest from the other replicas", "folder", n.folder())
	}
	n.store, n.run = store, rand.Uint32()
	return store, nil
}

// add returns nil once some verified notes are all on disk. After an error they may be there or not.
func (n *savedNotes) add(notes []audit.Note) error {
	store, err := n.open()
	if err != nil || len(notes) == 0 {
		return err
	}
	var full error
	store.Update(func(draft *kv.View) {
		for i := range notes {
			hash := sha256.Sum256(notes[i].Ciphertext)
			if _, held := draft.Get(string(hash[:])); held {
				continue
			}
			if draft.Len() >= audit.MaxNotes {
				full = errTooManyNotes
				return
			}
			draft.Apply(kv.Txn{Put: []kv.Entry{{Key: string(hash[:]), Value: audit.Marshal(&notes[i])}}})
		}
	})
	if err := disk.Make(n.folder()); err != nil {
		return err
	}
	if err := store.Sync(); err != nil {
		return err
	}
	return full
}

// page lists the notes that were added after a cursor.
func (n *savedNotes) page(after uint64) (*pb.Facts, error) {
	store, err := n.open()
	if err != nil {
		return nil, err
	}
	revision := uint64(uint32(after))
	if uint32(after>>32) != n.run {
		revision = 0
	}
	reply := new(pb.Facts)
	for entry := range store.View().Since(revision) {
		if len(reply.Facts) == ledger.NotesPage {
			break
		}
		reply.Facts, revision = append(reply.Facts, entry.Value), entry.Revision
	}
	reply.Cursor = uint64(n.run)<<32 | revision
	return reply, nil
}

// copyFromPeers adds every other replica's notes to this one's, until ctx ends.
func (n *savedNotes) copyFromPeers(ctx context.Context) {
	client, warning := ledger.New(n.self), rate.Sometimes{Interval: time.Minute}
	take := func(notes []audit.Note) error {
		err := n.add(notes)
		if err != nil {
			warning.Do(func() { n.self.Log.Warn("cannot save the inspectors' notes", "error", err) })
		}
		return err
	}
	var peers sync.WaitGroup
	for _, peer := range n.self.Accord().Names(audit.Replica) {
		if peer != n.self.Name {
			peers.Go(func() { client.FollowNotes(ctx, peer, copyNotesEvery, take) })
		}
	}
	peers.Wait()
}

func (s service) SaveNote(_ context.Context, req *pb.Data) (*pb.Empty, error) {
	var note audit.Note
	if err := audit.Unmarshal(req.Data, &note); err != nil {
		return nil, toStatus(rejected(err))
	}
	if err := note.Verify(s.self.Accord()); err != nil {
		return nil, toStatus(rejected(err))
	}
	return new(pb.Empty), toStatus(s.notes.add([]audit.Note{note}))
}

func (s service) Notes(_ context.Context, req *pb.Cursor) (*pb.Facts, error) {
	page, err := s.notes.page(req.After)
	return page, toStatus(err)
}
