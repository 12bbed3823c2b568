package ledger

import (
	"context"
	"fmt"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/sleep"
	"github.com/tapseal/tapseal/proto/replicapb"
)

// Inspectors' notes are not in the ledger, where a liar could erase them. Each replica saves them for itself, and a
// reader takes the union of all their lists.

// NotesPage is the most notes in one reply.
const NotesPage = 100

// SaveNote sends a note to every replica, and returns once a majority has it on disk. After an error some replicas may
// have it, and it then spreads to the others.
func (c *Client) SaveNote(ctx context.Context, note *audit.Note) error {
	_, err := fromMajority(ctx, c, func(ctx context.Context, replica *Client) (*replicapb.Empty, error) {
		return call(ctx, replica, func(ctx context.Context, r replicapb.ReplicaClient) (*replicapb.Empty, error) {
			return r.SaveNote(ctx, &replicapb.Data{Data: audit.Marshal(note)})
		})
	})
	return err
}

// FollowNotes passes one replica's notes to take, verified and a page at a time, until ctx ends. An empty page means
// that take has seen all that the replica has, and FollowNotes then pauses before it asks again. A note may be passed
// more than once, and a page is repeated if take fails.
func (c *Client) FollowNotes(ctx context.Context, replica string, pause time.Duration, take func([]audit.Note) error) {
	type page struct {
		notes  []audit.Note
		cursor uint64
	}
	for after := uint64(0); ; {
		p, err := call(ctx, c.Pinned(replica), func(ctx context.Context, r replicapb.ReplicaClient) (page, error) {
			reply, err := r.Notes(ctx, &replicapb.Cursor{After: after})
			if err != nil {
				return page{}, err
			}
			notes, err := c.verifiedNotes(reply.Facts)
			return page{notes, reply.Cursor}, err
		})
		if err == nil {
			err = take(p.notes)
		}
		wait := pause
		if err == nil {
			after = p.cursor
		}
		if err == nil && len(p.notes) > 0 {
			wait = retryDelay // not zero, or a liar with an endless list could keep a core busy
		}
		if !sleep.For(ctx, wait) {
			return
		}
	}
}

func (c *Client) verifiedNotes(encoded [][]byte) ([]audit.Note, error) {
	if len(encoded) > NotesPage {
		return nil, fmt.Errorf("%d notes are too many for one page", len(encoded))
	}
	notes := make([]audit.Note, len(encoded))
	for i, data := range encoded {
		if err := audit.Unmarshal(data, &notes[i]); err != nil {
			return nil, err
		}
		if err := notes[i].Verify(c.self.Accord()); err != nil {
			return nil, err
		}
	}
	return notes, nil
}
