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

// SetAccord replaces the accord with an amended one. New calls from keys that it
// retires are refused at once, and their open connections are soon cut.
func (s *Self) SetAccord(a *audit.Accord) {
	was := s.Node()
	if is, _ := a.Node(s.Name); is.Key != was.Key || is.Addr != was.Addr || is.Public != was.Public {
		s.replace(fmt.Errorf("an amendment changed the key or address of %s; start it again as the accord now says", s.Name))
	}
	s.accord.Store(a) // only now, so that whoever sees it also sees the standing lost
	time.AfterFunc(lastWords, func() {
		for conn := range s.peers.Range {
			if _, err := s.Peer(conn.(*peerConn).state); err != nil {
				conn.(*peerConn).Close()
			}
		}
	})
}

// lastWords lets an office that has just retired its own key hear that it did.
const lastWords = time.Second

// Standing returns a context that ends, with the reason as its cause, once an amendment
// gives the node another key or address. Only a new process can take those up, and
// what this one signs from then on may not verify.
func (s *Self) Standing() context.Context { return s.standing }
