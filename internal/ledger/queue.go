package ledger

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

const (
	// queueMemory is how many of the latest reveals a queue is sure to remember. It is far more than a checker has in
	// progress. A reveal that is returned twice only gets the same vote again.
	queueMemory = 1 << 15
)

// A Queue lists a checker's work: the certified reveals of any epoch on which it has not voted, roughly in the order in which they
// were written. Only Done may be called beside Next.
//
// A replica could leave reveals out, so that the checker looks absent. So the queue asks the replicas in turn, and keeps a
// separate cursor for each.
type Queue struct {
	client   *Client       // the queue's own, so that no other call changes whose turn it is
	turn     time.Duration // how long it asks one replica before it moves on to the next
	turnEnds time.Time
	cursors  map[string]uint64 // by replica

	latest    map[string]uint64 // like cursors, but never set back by the queue itself
	restarted map[string]bool   // the replicas whose cursors have begun again, since the queue last did

	mu            sync.Mutex
	recent, older map[revealID]bool // the reveals that Next has returned, and whether each is done
}

type revealID struct {
	epoch uint64
	index uint32
	blob  wire.Hash
}

// Unvoted returns a queue that starts from the oldest reveal that lacks self's vote.
func (c *Client) Unvoted() *Queue {
	own := &Client{&quorum.Client{Self: c.Self, Replicas: c.Replicas, Uploads: c.Uploads, Wary: c.Wary}}
	own.Preferred.Store(c.Preferred.Load())
	turn := quorum.StuckAfter
	if c.Wary != nil {
		turn = c.Wary()
	}
	return &Queue{
		client: own, turn: turn, turnEnds: time.Now().Add(turn),
		cursors: map[string]uint64{}, recent: map[revealID]bool{},
		latest: map[string]uint64{}, restarted: map[string]bool{},
	}
}

// Next returns some reveals that it has not returned before.
// It waits for them, through any outage, until ctx ends.
func (q *Queue) Next(ctx context.Context) ([]wire.Reveal, error) {
	for {
		if time.Now().After(q.turnEnds) {
			q.client.AskAnother()
			q.turnEnds = time.Now().Add(q.turn)
		}
		reveals, err := quorum.Retry(ctx, func() ([]wire.Reveal, error) { return q.nextPage(ctx) })
		if err != nil {
			return nil, err
		}
		reveals = slices.DeleteFunc(reveals, q.repeated)
		if len(reveals) > 0 {
			return reveals, nil
		}
	}
}

// nextPage returns the next page of the first replica that answers, and moves that replica's cursor.
func (q *Queue) nextPage(ctx context.Context) ([]wire.Reveal, error) {
	type answer struct {
		replica string
		cursor  uint64
		reveals []wire.Reveal
	}
	cursors := maps.Clone(q.cursors) // An attempt may outlive the call.
	ctx = quorum.LongPoll(ctx)
	a, err := call(ctx, q.client, func(ctx context.Context, r replicapb.ReplicaClient) (answer, error) {
		name := r.(quorum.Server).Name
		reply, err := q.client.askUnvoted(ctx, r, &replicapb.Cursor{After: cursors[name]})
		if err != nil {
			return answer{}, err
		}
		reveals, err := q.certified(ctx, r, reply)
		return answer{name, reply.Cursor, reveals}, err
	})
	if err != nil {
		return nil, err
	}
	q.moveCursor(a.replica, a.cursor)
	return a.reveals, nil
}

// moveCursor notes a replica's cursor. Once two replicas have restarted, their disks may have gone back to before some
// votes. So the queue then starts again, and passes over only the reveals that are still in progress.
func (q *Queue) moveCursor(replica string, cursor uint64) {
	const anotherRun = 1 << 40                 // A process counts from a random number.
	if cursor-q.latest[replica] > anotherRun { // One that is asked for the first time may have restarted too.
		q.restarted[replica] = true
	}
	q.cursors[replica], q.latest[replica] = cursor, cursor
	if len(q.restarted) < 2 {
		return
	}
	clear(q.restarted)
	clear(q.cursors)
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, returned := range []map[revealID]bool{q.recent, q.older} {
		maps.DeleteFunc(returned, func(_ revealID, done bool) bool { return done })
	}
}

// Done notes that a reveal's vote is saved, or that its epoch takes no more.
func (q *Queue) Done(epoch uint64, index uint32, blob wire.Hash) {
	q.mu.Lock()
	defer q.mu.Unlock()
	id := revealID{epoch, index, blob}
	for _, returned := range []map[revealID]bool{q.recent, q.older} {
		if _, ok := returned[id]; ok {
			returned[id] = true
		}
	}
}

// certified returns the reveals in a reply. Each must be in the batch of the certificate before it.
func (q *Queue) certified(ctx context.Context, r replicapb.ReplicaClient, reply *replicapb.Facts) (reveals []wire.Reveal, _ error) {
	a, err := q.client.AccordWith(ctx, r, reply.Amendments)
	if err != nil {
		return nil, err
	}
	batch := map[string]wire.Reveal{} // by their encodings
	for _, data := range reply.Facts {
		if reveal, ok := batch[string(data)]; ok {
			reveals = append(reveals, reveal)
			continue
		}
		var f evidence.Certificate
		if wire.Unmarshal(data, &f) != nil || !f.Decides(evidence.Reveals) || f.Verify(a) != nil {
			return nil, errors.New("the answer has a reveal that no certificate names")
		}
		named, _ := evidence.ParseBatch(f.Value) // An honest replica has checked it.
		for _, reveal := range named {
			batch[string(wire.Marshal(&reveal))] = reveal
		}
	}
	return reveals, nil
}

// repeated reports whether the queue has had a reveal before, and remembers it.
func (q *Queue) repeated(r wire.Reveal) bool {
	id := revealID{r.Epoch, r.Index, r.Blob}
	q.mu.Lock()
	defer q.mu.Unlock()
	_, recent := q.recent[id]
	if _, older := q.older[id]; recent || older {
		return true
	}
	if len(q.recent) == queueMemory {
		q.recent, q.older = map[revealID]bool{}, q.recent
	}
	q.recent[id] = false
	return false
}
