package cheat

import (
	"sync"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica"
)

// Victim is the tap about which a replica lies.
const Victim = "tap-1"

// Replica returns a replica's hooks. A lying replica makes itself the coordinator, which is the one that seals and
// archives, and changes those statements just before it signs them.
func (s Set) Replica() replica.Options {
	if s[HidingReplica]+s[FramingReplica]+s[MiscountingReplica] == 0 {
		return replica.Options{}
	}
	l := &lyingReplica{cheats: s, heads: map[audit.LaneID]audit.Head{}}
	return replica.Options{Hurry: true, BeforeSigning: l.lie}
}

type lyingReplica struct {
	cheats Set

	mu    sync.Mutex
	heads map[audit.LaneID]audit.Head // each lane's head in the last seal that this replica signed
}

func (l *lyingReplica) lie(statement audit.Statement) {
	switch s := statement.(type) {
	case *audit.Seal:
		l.cutShort(s)
	case *audit.Summary:
		if l.cheats[MiscountingReplica] > 0 {
			for _, v := range []*audit.Verdicts{&s.ByRequest, &s.ByByte, &s.ByCredit} {
				v.Match, v.Mismatch = v.Match+v.Mismatch, 0
			}
		}
	}
}

// cutShort leaves the victim's lane where the previous seal had it, if it has had output since. It needs the tap's
// signature on that older head, so it can do so only if the lane is new or if it made that seal itself.
func (l *lyingReplica) cutShort(seal *audit.Seal) {
	l.mu.Lock()
	defer l.mu.Unlock()
	framing := l.cheats[FramingReplica] > 0
	for i := range seal.Cut {
		e := &seal.Cut[i]
		id := e.Head.Lane
		older := l.heads[id]
		older.Lane = id
		if (framing || l.cheats[HidingReplica] > 0) && id.Tap == Victim && e.Added().Bytes > 0 && older.Size == e.FromSize {
			e.Head, e.Closed = older, e.Closed || framing
		}
		l.heads[id] = e.Head
	}
}
