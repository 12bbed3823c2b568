package cases

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/office/recount"
)

// Save saves a statement that has passed [Ask], [Close] or [Admit]. Those go by a reading, and another inspector or
// office may have acted since, so Save checks again as [evidence.Filing] describes. It returns what it has saved or
// read meanwhile, even with an error.
//
// The commit point is the last write's sync at a majority. After any error but an [InvalidError], the statement may
// still appear, and it is safe to save it again.
func Save(ctx context.Context, self *node.Self, r *recount.Reading, f evidence.CaseFact) ([]wire.Fact, error) {
	s := &saving{self: self, reading: r}
	var err error
	switch f := f.(type) {
	case *evidence.Closure:
		err = s.close(ctx, f)
	case *evidence.Reply:
		err = s.reply(ctx, f)
	default:
		err = s.save(ctx, f)
	}
	return s.news, err
}

type saving struct {
	self    *node.Self
	reading *recount.Reading
	news    []wire.Fact
}

func (s *saving) save(ctx context.Context, f evidence.CaseFact) error {
	err := ledger.New(s.self).Save(ctx, f)
	if err == nil {
		s.news = append(s.news, f)
	}
	return err
}

// saveAndRead returns a statement's case as it is once that is saved.
func (s *saving) saveAndRead(ctx context.Context, f evidence.CaseFact) (*evidence.Case, error) {
	if err := s.save(ctx, f); err != nil {
		return nil, err
	}
	return s.read(ctx, f.CaseID())
}

func (s *saving) read(ctx context.Context, id evidence.CaseID) (*evidence.Case, error) {
	read, err := recount.CasesSince(ctx, s.self, s.reading)
	s.news = append(s.news, read...)
	return s.reading.Cases.With(s.news...).Named(id.String()), err
}

// signed completes a filing of a statement.
func (s *saving) signed(filing evidence.Filing, f evidence.CaseFact) *evidence.Filing {
	filing.Case, filing.Statement = f.CaseID(), evidence.HashOf(f)
	s.self.Sign(&filing)
	return &filing
}

func (s *saving) close(ctx context.Context, closure *evidence.Closure) error {
	c, err := s.saveAndRead(ctx, closure)
	if err != nil {
		return err
	}
	rival := slices.IndexFunc(c.Closures, func(other *evidence.Closure) bool { return other.Key() != closure.Key() })
	if rival >= 0 && !c.IsFiled(closure) {
		return InvalidError(fmt.Sprintf("%s closed the case at the same moment, so your closure may not count. "+
			"Look at the case. The office can open another about the same findings.", c.Closures[rival].Author))
	}
	return s.save(ctx, s.signed(evidence.Filing{}, closure))
}

// rivalWait is how long a reply waits for the filings of its rivals to be withdrawn.
const rivalWait = 5 * time.Second

func (s *saving) reply(ctx context.Context, reply *evidence.Reply) error {
	if s.reading.Cases.Has(reply) { // Anybody may have a copy, so sending it again must store nothing new.
		return s.save(ctx, reply)
	}
	filing := evidence.Filing{Attempt: rand.Uint64()}
	c, err := s.saveAndRead(ctx, s.signed(filing, reply))
	for began := time.Now(); err == nil; c, err = s.read(ctx, reply.Case) {
		waiting, room := waitingReplies(c), maxReplies-len(c.Replies)
		var refusal error
		switch {
		case c.Reply(evidence.HashOf(reply)) != nil, len(c.Closures) == 0 && len(waiting) <= room:
			refusal = s.save(ctx, reply)
			if !errors.Is(refusal, quorum.ErrRejected) {
				return refusal
			}
		case len(c.Closures) > 0:
			return errClosed
		case slices.Index(waiting, evidence.HashOf(reply).String()) >= room:
			refusal = errFull
		case time.Since(began) > rivalWait || !sleep.For(ctx, rivalWait/50):
			refusal = InvalidError("Another reply, which did not arrive, holds the case's last place.")
		default:
			continue
		}
		filing.Withdrawn = true
		return cmp.Or(s.save(ctx, s.signed(filing, reply)), refusal)
	}
	return err
}

// waitingReplies returns the sorted hashes of the replies that are filed, and may yet be saved.
func waitingReplies(c *evidence.Case) (hashes []string) {
	for _, f := range c.Filings {
		undoes := func(w *evidence.Filing) bool { return w.Withdrawn && w.Attempt == f.Attempt }
		if c.Reply(f.Statement) == nil && !slices.ContainsFunc(c.Filings, undoes) {
			hashes = append(hashes, f.Statement.String())
		}
	}
	slices.Sort(hashes)
	return slices.Compact(hashes)
}
