package engine

import (
	"bytes"
	"slices"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// This file carries an answer on, once, when its server dies or the connection to it breaks.
//
// Another server of the same profile answers from the start, and the gateway emits only what is new. The tap sees one
// exchange with a pause in it. So nothing is drawn or credited twice, and the operator gets no choice that it lacked.
// The same happens on the same server, if a shared connection breaks: see sharing.go.

// A splice joins what several requests give into one answer.
type splice struct {
	emit     func(*link.Piece)
	emitOpen func(*link.Piece) // if set, it does the same for any piece but the last, with fewer cache misses

	output bool       // something has been emitted
	behind bool       // the latest request is not the one that gave it all
	given  output     // that
	owed   output     // what that request has yet to give again
	next   link.Piece // what it has given beyond that, and is not yet emitted

	dropped bool // the first server has lost the answer, though it may still be in service
	resumed bool // it has been given up
	differs bool // the latest request's answer has another start
}

type output struct{ Text, Metadata []byte }

// rewind prepares for a request that gives the answer from its start.
func (s *splice) rewind() {
	s.behind, s.owed, s.next, s.differs = s.output, s.given, link.Piece{}, false
}

// add takes a server's next piece, and reports whether more is wanted.
func (s *splice) add(p *link.Piece) bool {
	if !s.behind {
		s.pass(p)
		return true
	}
	rest := *p
	rest.Profile = wire.Hash{}
	same := cutCommon(&s.owed.Text, &rest.Text) && cutCommon(&s.owed.Metadata, &rest.Metadata)
	owes := len(s.owed.Text)+len(s.owed.Metadata) > 0
	s.differs = s.differs || !same || owes && p.Finish != wire.Open
	s.next.Extend(&rest)
	if !s.differs && !owes && s.next.Size() > 0 {
		s.next.Exchange, s.behind = p.Exchange, false
		s.pass(&s.next)
	}
	return !s.differs
}

func (s *splice) pass(p *link.Piece) {
	emit := s.emit
	if p.Finish == wire.Open {
		s.given.Text, s.given.Metadata = append(s.given.Text, p.Text...), append(s.given.Metadata, p.Metadata...)
		if s.emitOpen != nil {
			emit = s.emitOpen
		}
	}
	s.output = true
	emit(p)
}

// cutCommon cuts the length of the shorter from the start of both, and reports whether they began alike.
func cutCommon(a, b *[]byte) bool {
	n := min(len(*a), len(*b))
	same := bytes.Equal((*a)[:n], (*b)[:n])
	*a, *b = (*a)[n:], (*b)[n:]
	return same
}

// heirs returns those of the candidates that may take over an answer from a server that has died. It may overwrite the
// others.
//
// The request may be what killed it. It is a suspect if the server had yet to begin it, or if its client is a stranger
// that ran beside a more trusted one. Suspects go to the pen, or to the next in line if it was the pen that died, and
// only while that is not the last server. The rest keep away from there. So if a suspect kills a second server, the
// answers on that one still have their one move, and somewhere to go.
func (l *crashLog) heirs(j *job, all []candidate, members []*member) []candidate {
	if l.confines(j.client) {
		return nil
	}
	trust := l.clients[j.client].trust()
	suspect := !j.hasBegun() || trust <= 1 && trust < j.lost.mostTrust
	pen := penOf(slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m == j.lost.member }))
	outside := func(c candidate) bool { return !slices.Contains(pen, c.member) }
	if slices.ContainsFunc(all, outside) {
		return slices.DeleteFunc(all, func(c candidate) bool { return outside(c) == suspect })
	} else if suspect {
		return nil
	}
	return all
}
