package recount

import (
	"math"
	"path/filepath"
	"slices"
	"sync"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/chapter"
	"github.com/tapseal/tapseal/internal/disk"
)

// A cache keeps the verdict counts of archived epochs, which change only if a vote comes late. Each epoch's evidence
// bundle is then verified once, and not at every start.
//
// Its files have a record for each epoch, which is read only when it is needed. One that is lost costs only verifying
// that epoch again, so it needs no fsync, and several processes may share it.
type cache struct {
	self *node.Self
	path string     // with which its files' paths begin, or "" for none
	macs recordFile // keyed with this node's secret, so that nobody else can plant a count
	kept *Reading   // see [Reader.Remember]; may be nil

	mu       sync.Mutex
	late     map[lateVote]bool // all that have been listed
	reopened map[uint64]bool   // the epochs whose counts may lack one of those
}

// A lateVote is a vote that a replica has listed as too late for its epoch's bundle.
type lateVote struct{ replica, key string }

func newCache(self *node.Self, path string) *cache {
	return &cache{
		self: self, path: path, macs: recordFile{"", self.Key.Seed(), self.Accord().Domain("verified-epoch-5")},
		late: map[lateVote]bool{}, reopened: map[uint64]bool{},
	}
}

func (c *cache) file(epoch uint64) chapter.File {
	f := chapter.Of(disk.Folder(filepath.Dir(c.path)), c.macs.domain, "counts", chapter.Epochs, epoch)
	f.Name = filepath.Base(c.path) + "." + f.Name
	return f
}

// load returns an epoch's count, or nil.
func (c *cache) load(epoch uint64) *evidence.Summary {
	if c.path == "" {
		return nil
	}
	data, _ := c.file(epoch).Get(epoch)
	record, sound := c.macs.open(data)
	if s := new(evidence.Summary); sound && canon.Decode(record, codeEntry(s)) == nil && s.Epoch == epoch {
		return s
	}
	return nil
}

// codeEntry describes the encoding of what the cache keeps of one epoch. A [Keeper] uses it too, and its records may be
// all that is left of a site, so those of every release must still decode.
func codeEntry(s *evidence.Summary) func(*canon.Coder) {
	return func(c *canon.Coder) {
		c.Nested(func() []byte { return wire.Marshal(s) }, func(data []byte) error { return wire.Unmarshal(data, s) })
		canon.List(c, &s.Findings, func(f **evidence.Finding, c *canon.Coder) {
			if c.Reading() {
				*f = new(evidence.Finding)
			}
			(*f).Code(c)
		})
		if failed := &s.FailedAnswersByCredit; s.ByCredit.Mismatch+s.ByCredit.Missed > 0 {
			c.U32(&failed.Challenges)
			c.U32(&failed.Mismatch)
			c.U32(&failed.Missed)
		}
		s.Where.Code(c)
		s.Interruptions.Code(c)
		const format3, withProfiles = 2, 3 // The other rules' records end here.
		var mark uint8
		if s.Rules == wire.Format3Rules {
			mark = format3
		} else if !c.Reading() && s.Rules.Since(wire.Format6Rules) {
			mark = withProfiles
		}
		if mark > 0 || c.More() {
			c.U8(&mark)
			c.Require(mark == format3 || mark == withProfiles, "an epoch's rules are unknown")
		}
		if mark == withProfiles {
			s.Where.CodeProfiles(c)
		} else if mark == format3 && c.Reading() {
			s.Rules = wire.Format3Rules
		}
	}
}

// recall returns what was verified of an epoch that the replicas have lost, or nil.
func (c *cache) recall(epoch uint64) *evidence.Summary {
	if s := c.load(epoch); s != nil || c.kept == nil {
		return s
	}
	if s := c.kept.Epoch(epoch); s != nil && s.Failures() > 0 {
		return s
	}
	return nil
}

// get returns the count of the epoch that has the given root, or nil.
func (c *cache) get(epoch uint64, root wire.Hash) *evidence.Summary {
	if s := c.recall(epoch); s != nil && s.Root == root {
		return s
	}
	return nil
}

// noteLate reopens the epoch of each vote that is new in a listing of incidents, and takes the votes out of that listing.
func (c *cache) noteLate(l *listing) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l.incidents = slices.DeleteFunc(l.incidents, func(f wire.Fact) bool {
		v, isVote := f.(*evidence.Vote)
		if !isVote || c.late[lateVote{l.replica, v.Key()}] {
			return isVote
		}
		s := c.load(v.Epoch)
		if s == nil || slices.ContainsFunc(s.Participation, func(p evidence.Participation) bool { return p.Checker == v.Signer && p.Votes < s.Reveals }) {
			c.late[lateVote{l.replica, v.Key()}], c.reopened[v.Epoch] = true, true
		}
		return true
	})
}

// isReopened reports whether an epoch's count must be compared with the listings again, although it is archived.
func (c *cache) isReopened(epoch uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.reopened[epoch]
}

// firstReopened returns the first such epoch after the given one, or else the highest number.
func (c *cache) firstReopened(after uint64) uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	first := uint64(math.MaxUint64)
	for epoch := range c.reopened {
		if epoch > after {
			first = min(first, epoch)
		}
	}
	return first
}

func (c *cache) put(s *evidence.Summary) {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := c.load(s.Epoch)
	delete(c.reopened, s.Epoch)
	same := before != nil && before.Root == s.Root && before.Bundle == s.Bundle
	if c.path == "" || same && extentOf(before).covers(extentOf(s)) {
		return
	}
	if err := c.file(s.Epoch).Put(s.Epoch, c.macs.seal(canon.Encode(codeEntry(s)))); err != nil {
		c.self.Log.Warn("cannot cache a verified epoch; it will be verified again at the next start", "error", err)
	}
}
