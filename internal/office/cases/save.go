package cases

import (
	"context"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/core/node"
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
	read, err := recount.CasesSince(ctx, s.self, s.reading)
	s.news = append(s.news, read...)
	return s.reading.Cases.With(s.news...).Named(f.CaseID().String()), err
}

func (s *saving) filingOf(f evidence.CaseFact) *evidence.Filing {
	filing := &evidence.Filing{Case: f.CaseID(), Statement: evidence.HashOf(f)}
	s.self.Sign(filing)
	return filing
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
	return s.save(ctx, s.filingOf(closure))
}

func (s *saving) reply(ctx context.Context, reply *evidence.Reply) error {
	c, err := s.saveAndRead(ctx, s.filingOf(reply))
	if err != nil {
		return err
	}
	places := map[wire.Hash]bool{}
	for _, r := range c.Replies {
		places[evidence.HashOf(r)] = true
	}
	for _, f := range c.Filings {
		places[f.Statement] = true
	}
	switch {
	case c.Reply(evidence.HashOf(reply)) != nil:
	case len(c.Closures) > 0:
		return errClosed
	case len(places) > maxReplies:
		return errFull
	}
	return s.save(ctx, reply)
}
