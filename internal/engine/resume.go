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

// A splice joins what two servers give into one answer.
type splice struct {
	emit func(*link.Piece)

	output bool       // something has been emitted
	given  link.Piece // that; once the first server is lost, what the second has yet to give again
	next   link.Piece // what the second has given beyond that, and is not yet emitted

	dropped bool // the first server has lost the answer, though it may still be in service
	resumed bool // it has been given up
	differs bool // the second server's answer has another start
}

// add takes a server's next piece, and reports whether more is wanted.
func (s *splice) add(p *link.Piece) bool {
	if !s.resumed || !s.output {
		if !s.resumed && p.Finish == wire.Open {
			s.given.Extend(p)
		}
		s.output = true
		s.emit(p)
		return true
	}
	rest := *p
	rest.Profile = wire.Hash{}
	same := cutCommon(&s.given.Text, &rest.Text) && cutCommon(&s.given.Metadata, &rest.Metadata)
	behind := len(s.given.Text)+len(s.given.Metadata) > 0
	s.differs = s.differs || !same || behind && p.Finish != wire.Open
	s.next.Extend(&rest)
	if !s.differs && !behind && s.next.Size() > 0 {
		s.next.Exchange = p.Exchange
		s.emit(&s.next)
		s.next = link.Piece{Text: s.next.Text[:0], Metadata: s.next.Metadata[:0]}
	}
	return !s.differs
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
