package ledger

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/node"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

const (
	sparesFile = "recent-facts"

	// spareSeals is how often a node's reminder must reach a new seal before it drops a fact. The first seal may have
	// come before the fact, and the last may not be on the node's disk yet.
	spareSeals = 3
	// spareBytes bounds what one replica can have a node keep, so that a liar crowds out nothing.
	spareBytes = 8 << 20
)

// Spares are an office's or a checker's copies of recent facts, as [evidence.NeedsSpare] chooses them. Replicas that
// were restored to a moment after their last seal get them back, whoever wrote them. A replica shows or confirms such a
// fact only once it hears that a copy is synced. It is safe for concurrent use.
type Spares struct {
	self    *node.Self
	changed chan struct{}

	mu     sync.Mutex
	kept   []spare // in the order in which they came
	sealed uint64
	listed map[string]*pb.Spares // each replica's last page
	dirty  bool                  // kept has a fact that the file may lack
	synced map[string]uint64     // for each replica, the cursor of the last page whose facts are in the file
	saved  sleep.Signal          // given when that changes
}

type spare struct {
	from, key string // empty if it is from the file
	data      []byte
	seals     int
	leaves    int    // as from roomLeftBy
	audited   uint64 // as from [evidence.AuditedEpoch]; no seal counts until that is settled
}

// RunMemory is [quorum.Memory.Run] for a node that keeps [Spares].
func RunMemory(ctx context.Context, self *node.Self, memory *quorum.Memory, remind quorum.Reminding) {
	s := &Spares{self: self, changed: make(chan struct{}, 1), listed: map[string]*pb.Spares{}, synced: map[string]uint64{}}
	var facts factList
	saved, _ := self.Load(sparesFile) // Other nodes have them too.
	if canon.Decode(saved, facts.code) == nil {
		for _, data := range facts {
			if f, _, err := evidence.ParseSpare(data); err == nil {
				s.kept = append(s.kept, spare{data: data, audited: evidence.AuditedEpoch(f)})
			}
		}
	}
	var saving sync.WaitGroup
	defer saving.Wait()
	saving.Go(func() { s.keepSaving(ctx) })
	memory.Run(ctx, func(c *quorum.Client, ctx context.Context, r wire.Reminder, req *pb.Reminder) (*pb.Reminded, error) {
		s.age(r.Reach().Sealed, r.Reach().Settled)
		return s.exchange(ctx, c.Replicas[0], func(sent *pb.Spares) (*pb.Reminded, error) {
			req.Spares = sent
			return remind(c, ctx, r, req)
		})
	})
}

type factList [][]byte

func (l *factList) code(c *canon.Coder) {
	canon.List(c, (*[][]byte)(l), func(data *[]byte, c *canon.Coder) { c.Bytes(data) })
}

func (s *Spares) keepSaving(ctx context.Context) {
	for failing := false; ctx.Err() == nil; {
		select {
		case <-s.changed:
		case <-ctx.Done():
			return
		}
		s.mu.Lock()
		listed, dirty := maps.Clone(s.listed), s.dirty
		s.dirty = false
		s.mu.Unlock()
		var data []byte
		var err error
		if dirty {
			facts := s.all()
			data = canon.Encode(facts.code)
			err = s.self.Save(sparesFile, data)
		}
		if err != nil && !failing {
			s.self.Log.Warn("cannot save the copies of recent facts, so only memory has them", "err", err)
		}
		failing = err != nil
		s.noteSaved(listed, failing)
		sleep.For(ctx, time.Duration(len(data))*100) // at most 10 MB a second
	}
}

// noteSaved takes the result of an attempt to save the facts of some pages.
func (s *Spares) noteSaved(listed map[string]*pb.Spares, failed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if failed {
		s.dirty = true
		return
	}
	for replica, page := range listed {
		s.synced[replica] = page.Cursor
	}
	s.saved.Broadcast()
}

// position returns how far a replica's facts have been listed and synced. It first gives the disk a moment to catch up.
func (s *Spares) position(ctx context.Context, replica string) *pb.Spares {
	ctx, cancel := context.WithTimeout(ctx, wire.StandbyEvery)
	defer cancel()
	for {
		s.mu.Lock()
		last, saved := s.listed[replica], s.saved.Next()
		at := &pb.Spares{Cursor: last.GetCursor(), Failing: last.GetFailing(), Synced: s.synced[replica]}
		s.mu.Unlock()
		if at.Synced == at.Cursor {
			return at
		}
		select {
		case <-saved:
		case <-ctx.Done():
			return at
		}
	}
}

// all returns each fact once.
func (s *Spares) all() (facts factList) {
	s.mu.Lock()
	defer s.mu.Unlock()
	seen := map[string]bool{}
	for _, k := range s.kept {
		if !seen[string(k.data)] {
			facts, seen[string(k.data)] = append(facts, k.data), true
		}
	}
	return facts
}

func (s *Spares) age(sealed, settled uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if sealed <= s.sealed {
		return
	}
	for i := range s.kept {
		if s.kept[i].audited <= settled {
			s.kept[i].seals += int(min(s.sealed, 1)) // The first reminder may be from long ago.
		}
	}
	s.sealed, s.kept = sealed, slices.DeleteFunc(s.kept, func(k spare) bool { return k.seals >= spareSeals })
}

// exchange reminds a replica, first handing back the facts if its process has not had them, and keeps what it lists.
func (s *Spares) exchange(
	ctx context.Context, replica string, send func(*pb.Spares) (*pb.Reminded, error),
) (*pb.Reminded, error) {
	reply, err := send(s.position(ctx, replica))
	if asked := reply.GetSpares(); asked.GetOwed() {
		for facts, owed := s.all(), true; owed && err == nil; {
			n := 0
			for n < len(facts) && IsLastPage(facts[:n]) {
				n++
			}
			owed = n < len(facts)
			reply, err = send(&pb.Spares{Facts: facts[:n], Cursor: asked.Cursor, Owed: owed})
			facts = facts[n:]
		}
	}
	if listed := reply.GetSpares(); err == nil && listed != nil && !listed.Owed {
		s.take(replica, listed)
	}
	return reply, err
}

// take keeps the facts of a replica's listing. Each replaces that replica's earlier version.
//
// It verifies none, since this node may not have heard of their signers' keys yet. The replicas do when they take one back.
func (s *Spares) take(replica string, listed *pb.Spares) {
	var news []spare
	for _, data := range listed.Facts[:min(len(listed.Facts), quorum.MaxBatch)] {
		if f, _, err := evidence.ParseSpare(data); err == nil && len(data) <= evidence.MaxPageBytes {
			news = append(news, spare{from: replica, key: spareKey(f), data: data, audited: evidence.AuditedEpoch(f), leaves: roomLeftBy(f)})
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.listed[replica] = listed
	defer sleep.Wake(s.changed)
	room, places := spareBytes, map[string]int{}
	for i, k := range s.kept {
		if k.from == replica {
			room, places[k.key] = room-len(k.data), i
		}
	}
	for _, k := range news {
		if room-len(k.data) < k.leaves {
			continue
		}
		if i, held := places[k.key]; held {
			room += len(s.kept[i].data)
			s.kept[i] = k
		} else {
			places[k.key], s.kept = len(s.kept), append(s.kept, k)
		}
		room -= len(k.data)
		s.dirty = true
	}
}

// spareKey returns the same for facts of which only the latest is needed.
func spareKey(f wire.Fact) string {
	if _, ok := f.(*wire.Published); ok { // Its root covers the earlier ones.
		return f.Kind()
	}
	return f.Key()
}

// roomLeftBy returns how much of spareBytes a fact must leave to more important ones.
func roomLeftBy(f wire.Fact) int {
	if v, ok := f.(*evidence.Vote); ok && v.Reason == evidence.Replayed {
		return spareBytes / 2
	} else if c, ok := f.(*evidence.Certificate); ok && c.Slot.Matter == evidence.Archive {
		return spareBytes / 4
	} else if evidence.AuditedEpoch(f) > 0 {
		return spareBytes / 8
	}
	return 0
}
