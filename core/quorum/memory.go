package quorum

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/node"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// ReminderFile is the state file that holds a node's [wire.Reminder].
const ReminderFile = "reminder"

// A Memory keeps a node's [wire.Reminder], and the replicas' bookmarks. The office, the checkers and the taps send theirs to the replicas, and
// renew it from the answers. A vault gets its own from the taps. A node works without the file.
// A Memory is safe for concurrent use, but calls of Save must not overlap.
type Memory struct {
	self  *node.Self
	saved *wire.Reminder

	mu    sync.Mutex
	kept  *wire.Reminder            // verified, and never nil
	heard map[string]wire.Milestone // from each replica that has found nothing missing since the last Adopt
	era   int                       // counts the calls of Adopt
	lost  map[string]error          // the replicas whose last answer was ErrHistoryLost

	bookmarks  bookmarks
	bookmarked chan struct{} // woken when one has changed

	// sure has the replicas that have given this process a milestone while they were in no doubt of their disks. Once
	// they are a majority, the reminder is known to be no old copy.
	sure  map[string]bool
	awake time.Time // when keptRunning was last called
}

// LoadMemory returns what self's earlier runs remembered.
func LoadMemory(self *node.Self) *Memory {
	r := new(wire.Reminder)
	body, _ := self.Load(ReminderFile)
	if canon.Decode(body, r.Code) != nil {
		r = new(wire.Reminder)
	}
	return &Memory{
		self: self, saved: r, kept: r,
		heard: map[string]wire.Milestone{}, lost: map[string]error{}, sure: map[string]bool{},
		bookmarked: make(chan struct{}, 1),
	}
}

// Reminder returns the latest.
func (m *Memory) Reminder() *wire.Reminder {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.kept
}

// Save writes the reminder to its file, if it is new.
func (m *Memory) Save() error {
	r := m.Reminder()
	if r != m.saved {
		if err := m.self.Save(ReminderFile, canon.Encode(r.Code)); err != nil {
			return err
		}
	}
	m.saved = r
	return nil
}

// Adopt replaces the reminder with a verified one that the replicas seem to lack.
func (m *Memory) Adopt(r *wire.Reminder) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.kept = r
	m.era++
	clear(m.heard)
}

// IsConfirmed reports whether a majority has found nothing missing from the reminder since it was loaded or adopted.
func (m *Memory) IsConfirmed() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.heard) >= m.self.Accord().Majority()
}

// IsNews reports whether a reminder, if it is sound, proves more than one that is kept.
//
// Before the first seal, a further signer counts as more. Only origins can then tell two histories apart, which takes two
// honest signers (see [wire.Reminder.IsForeignTo]), and two bare majorities may share just one of those and a liar.
func IsNews(r, kept *wire.Reminder) bool {
	was := kept.Reach()
	moreSigners := was.Sealed == 0 && len(r.Milestones) > len(kept.Milestones)
	return !r.IsEmpty() && r.Permit == nil && r.Reach().Covers(was) && (r.Reach() != was || kept.IsEmpty() || moreSigners)
}

// Lost returns an error that wraps [ErrHistoryLost] while two replicas give one. One could be lying.
func (m *Memory) Lost() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.lost) < 2 {
		return nil
	}
	return m.lost[slices.Min(slices.Collect(maps.Keys(m.lost)))]
}

// A Reminding sends one replica a reminder, as [Client.Remind] does. It may first add to the request or the reminder.
type Reminding func(replica *Client, ctx context.Context, r wire.Reminder, req *pb.Reminder) (*pb.Reminded, error)

// Run keeps reminding each replica, and saves each new reminder, until ctx ends.
func (m *Memory) Run(ctx context.Context, remind Reminding) {
	var reminding sync.WaitGroup
	defer reminding.Wait()
	m.loadBookmarks()
	reminding.Go(func() { m.keepBookmarks(ctx) })
	for _, name := range m.self.Accord().Replicas() {
		reminding.Go(func() {
			var nonce uint64
			for replica, began := New(m.self).Pinned(name), time.Now(); ctx.Err() == nil; began = time.Now() {
				m.mu.Lock()
				r, era, req := *m.kept, m.era, &pb.Reminder{Nonce: nonce, KeptRunning: m.keptRunning()}
				req.Bookmark = append([]byte{}, m.bookmarks[name]...) // never nil, which would say that it keeps none
				m.mu.Unlock()
				reply, err := remind(replica, LongPoll(ctx), r, req)
				m.hear(name, era, reply, err)
				nonce = reply.GetNonce()
				pause := wire.StandbyEvery
				if reply.GetHurry() {
					pause /= 20
				}
				sleep.For(ctx, pause-time.Since(began))
			}
		})
	}
	reminding.Go(func() {
		for sleep.Beat(ctx, PollHold) {
			m.mu.Lock()
			m.keptRunning()
			m.mu.Unlock()
		}
	})
	for failing := false; ctx.Err() == nil; {
		sleep.Beat(ctx, PollHold/4)
		err := m.Save()
		if err != nil && !failing {
			m.self.Log.Warn("cannot save how far the ledger has come", "err", err)
		}
		failing = err != nil
	}
}

// keptRunning reports whether this process has run without a pause since it was sure. In a pause it may have missed a
// seal. The caller holds m.mu.
func (m *Memory) keptRunning() bool {
	now := time.Now()
	if max(now.Sub(m.awake), now.Round(0).Sub(m.awake.Round(0))) > 3*PollHold { // One clock stops in a suspended machine.
		clear(m.sure)
	}
	m.awake = now
	return len(m.sure) >= m.self.Accord().Majority()
}

// hear takes a replica's answer. A replica gives its milestone only if its history has the reminder, so that is never
// replaced with one from another history.
func (m *Memory) hear(replica string, era int, reply *pb.Reminded, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.lost, replica)
	if errors.Is(err, ErrHistoryLost) {
		m.lost[replica] = err
	}
	if latest := reply.GetBookmark(); len(latest) > 0 && len(latest) <= maxBookmark {
		m.bookmarks[replica] = latest
		sleep.Wake(m.bookmarked)
	}
	if len(reply.GetMilestone()) > 0 && !reply.InDoubt {
		m.sure[replica] = true
	}
	var latest wire.Milestone
	if era != m.era || wire.Unmarshal(reply.GetMilestone(), &latest) != nil || latest.Signed == m.heard[replica].Signed {
		return
	}
	a := m.self.Accord()
	if latest.Signer != replica || !a.Includes(latest.Version) || latest.Verify(a) != nil {
		return
	}
	m.heard[replica] = latest
	for _, least := range m.heard {
		r := new(wire.Reminder)
		for _, name := range slices.Sorted(maps.Keys(m.heard)) {
			if m.heard[name].Covers(least.Reach) && (len(r.Milestones) < a.Majority() || least.Sealed == 0) {
				r.Milestones = append(r.Milestones, m.heard[name])
			}
		}
		if len(r.Milestones) >= a.Majority() && IsNews(r, m.kept) {
			m.kept = r
		}
	}
}

// Remind sends a replica a reminder, with the other fields of req. If a majority lacks what the reminder proves, their
// disks are old copies. The replica then stops for good, and the error wraps [ErrHistoryLost].
func (c *Client) Remind(ctx context.Context, r wire.Reminder, req *pb.Reminder) (*pb.Reminded, error) {
	send := func() (*pb.Reminded, error) {
		sent := &pb.Reminder{Data: canon.Encode(r.Code)}
		proto.Merge(sent, req)
		return Call(ctx, c, func(ctx context.Context, replica pb.ReplicaClient) (*pb.Reminded, error) {
			return replica.Remind(ctx, sent)
		})
	}
	reply, err := send()
	if errors.Is(err, ErrRejected) && len(r.Amendments) == 0 { // Old copies may lack the signers' keys.
		r.Amendments = c.Self.Accord().Amendments()
		return send()
	}
	return reply, err
}
