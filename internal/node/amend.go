package node

import (
	"context"
	"fmt"
	"time"

	"github.com/tapseal/tapseal/audit"
)

// Adopt verifies the ledger's amendments, given from the first, applies those that the node lacks, and
// returns its accord. It applies them in one step, so that a key which a later one replaces is never admitted.
func (s *Self) Adopt(amendments []audit.Amendment) (*audit.Accord, error) {
	s.adopting.Lock()
	defer s.adopting.Unlock()
	known := s.Accord()
	a, err := known.Merge(amendments)
	if err == nil && a != known {
		s.SetAccord(a)
	}
	return a, err
}

// retiredGrace is how long a connection stays open after an amendment has retired its peer's key.
// It lets an office that has just replaced its own key receive the reply to that amendment.
const retiredGrace = time.Second

// SetAccord replaces the accord with an amended one. New calls from keys that it
// retires are refused at once, and their open connections are closed soon after.
func (s *Self) SetAccord(a *audit.Accord) {
	before := s.Node()
	after, _ := a.Node(s.Name)
	if after.Key != before.Key || after.Addr != before.Addr || after.Public != before.Public {
		s.supersede(fmt.Errorf("an amendment changed the key or address of %s; start it again as the accord now says", s.Name))
	}
	// Store the accord last, so that whoever sees it also sees that Current has ended.
	s.accord.Store(a)
	time.AfterFunc(retiredGrace, s.RPC.CloseRetired)
}

// Current returns a context that lasts for as long as the accord describes this process. It ends, with
// the reason as its cause, once an amendment gives the node another key or address. Only a new process
// can take those up, and what this one signs from then on may not verify.
func (s *Self) Current() context.Context { return s.current }
