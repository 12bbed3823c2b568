package node

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/wire"
)

// An amendment is a change to the accord that the operator and the office have both signed. This file
// applies amendments to a running node's copy of the accord. Package quorum fetches them.

// Adopt takes some of the accord's amendments in order, verifies and applies those that the
// node lacks, and returns the resulting accord. It applies them all in one step. So if one amendment adds
// a key and a later one replaces it, there is no moment at which that key is admitted.
func (s *Self) Adopt(amendments []wire.Amendment) (*wire.Accord, error) {
	s.adopting.Lock()
	defer s.adopting.Unlock()
	known := s.Accord()
	a, err := known.Merge(amendments)
	if err == nil && a != known {
		s.SetAccord(a)
	}
	return a, err
}

// retiredGrace is how long a connection stays open after an amendment has replaced its peer's
// key. When the office submits an amendment that replaces its own key, this lets the reply reach it.
const retiredGrace = time.Second

// SetAccord replaces the accord with an amended one. New calls from keys that the amendment replaces are
// refused at once, and their open connections are closed after retiredGrace.
func (s *Self) SetAccord(a *wire.Accord) {
	before := s.Node()
	after, _ := a.Directory().Node(s.Name)
	moved := after.Addr != before.Addr || after.Public != before.Public
	if after.Key != before.Key || moved && before.Role != wire.Replayer { // A replayer only dials that address.
		s.supersede(fmt.Errorf("an amendment changed the key or address of %s; start it again as the accord now says", s.Name))
	}
	was, is := s.Accord().Own(), a.Own()
	err := is.CheckReadBy(build.This, before.Role) // If not, it would misread what the others are about to say.
	if s.BeforeRaise != nil && (is.Level > was.Level || is.TapLevel > was.TapLevel) {
		err = cmp.Or(err, s.BeforeRaise(is))
	}
	if err != nil {
		s.supersede(err)
	}
	// Store the accord last, so that whoever sees it also sees that Current has ended.
	s.accord.Store(a)
	time.AfterFunc(retiredGrace, s.RPC.CloseRetired)
}

// Current returns a context that ends when an amendment gives this node another key or address.
// [context.Cause] then returns an error that says so. The process should exit: only a new process can use
// the new key or address, and what this one signs from then on may not verify.
// It also ends, with [ErrRetired], once a retired node's work is done, and with [wire.ErrLevel].
func (s *Self) Current() context.Context { return s.current }
