package engine

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/tapseal/tapseal/internal/engine/placement"
	"github.com/tapseal/tapseal/internal/tenant"
)

// This file keeps a model's last server for its regular clients, during the crashes that it takes to confine another.
// New and small clients leave one server alone, so they cannot crash all at once. And whoever seems to have crashed a
// server must not use the last one until that is back. Neither applies to a client that has nobody to make room for.
//
// The suspect may have other keys, and nothing tells those from other clients'. So the clients that resemble it wait for
// the crashed server too. But a busy server has a suspect at every death, and one death must hold up hardly anybody. So new
// clients wait only where they are rare, which makes one a likely cause. All small ones wait only once two servers have
// crashed in a row.

// The low bits of a [placement.Suspect] say who else waits. The others are from the suspect's identity.
const (
	aloneSuspect  placement.Suspect = iota // nobody
	amongUnproven                          // clients with hardly any answers
	amongSmall                             // and all that are small

	whoWaits placement.Suspect = 3
)

func suspectOf(client tenant.ID) placement.Suspect {
	return placement.Suspect(binary.BigEndian.Uint16(client[:])) &^ whoWaits
}

// unproven reports whether a client has had hardly any answers.
func (p *Pool) unproven(client tenant.ID) bool {
	return 1+p.crashes.clients[client].answers < strikeCost
}

// major reports whether a client has had over a quarter as many answers as the regular, more than a few, and at most one strike.
func (p *Pool) major(client tenant.ID) bool {
	h := p.crashes.clients[client]
	return h.answers >= 2*strikeCost && strikeCost*h.answers > p.crashes.clients[p.regular.client].answers && h.recentStrikes() < 2
}

// small reports whether a client is new, or has at most a quarter of the regular's trust.
func (p *Pool) small(client tenant.ID) bool {
	h := p.crashes.clients[client]
	return h.answers == 0 || strikeCost*h.trust() <= p.crashes.clients[p.regular.client].trust()
}

// A regular is the most trusted of a pool's recent clients.
type regular struct {
	client   tenant.ID
	answered time.Time
}

// noteRegular takes in a whole answer. The caller holds p.mu, here and below.
func (p *Pool) noteRegular(client tenant.ID) {
	if p.crashes.clients[client].answers == 1 {
		copy(p.firstAnswers[:], p.firstAnswers[1:])
		p.firstAnswers[len(p.firstAnswers)-1] = time.Now()
	}
	if !p.outranked(client) {
		p.regular = regular{client, time.Now()}
	}
}

// outranked reports whether the pool has lately answered a known client that has at least this one's trust.
func (p *Pool) outranked(client tenant.ID) bool {
	r, clients := p.regular, p.crashes.clients
	return r.client != client && time.Since(r.answered) < longestRestart &&
		clients[r.client].trust() >= max(strikeCost, clients[client].trust())
}

// barSuspect names the least trusted client of those whose requests a crashed server had yet to begin.
func (p *Pool) barSuspect(m *member, at *crash) {
	var waiting []tenant.ID
	for _, j := range at.jobs {
		if !j.hasBegun() && p.outranked(j.client) {
			waiting = append(waiting, j.client)
		}
	}
	least := p.crashes.leastTrust(waiting)
	i := slices.IndexFunc(waiting, func(c tenant.ID) bool { return p.crashes.clients[c].trust() == least })
	if i < 0 {
		return
	}
	suspect, others := waiting[i], aloneSuspect
	switch attacked := p.hasBeenAttacked(m); {
	case attacked && p.small(suspect):
		others = amongSmall
	case p.unproven(suspect) && time.Since(p.firstAnswers[0]) > longestRestart:
		others = amongUnproven
	case !attacked && p.major(suspect):
		return // It is at nearly every crash, and to bar it would be much of the outage.
	}
	p.placements.Bar(m.placed, suspectOf(suspect)|others)
}

// hasBeenAttacked reports whether the crash of m, or one in the last hour, came while another server was down from one.
func (p *Pool) hasBeenAttacked(m *member) bool {
	return slices.ContainsFunc(p.members, func(other *member) bool {
		who, at := other.placed.Barred()
		_, down := other.suspected()
		return down && other != m || who&whoWaits == amongSmall && time.Since(at) < strikeLife
	})
}

// suspected returns the suspect in a server's crash, if that server has yet to come back.
func (m *member) suspected() (who placement.Suspect, ok bool) {
	who, at := m.placed.Barred()
	if at.IsZero() { // Each placement asks this of every server, and the clock is slow to read.
		return 0, false
	}
	since := m.entered
	if m.inService.Load() != nil && time.Since(since) > lately { // This gateway may have yet to notice.
		since = time.Now().Add(-lately)
	}
	return who, at.After(since) && m.excused.Load()
}

// resembles reports whether a client must wait for a server that has crashed under a suspect.
func (p *Pool) resembles(client tenant.ID, who placement.Suspect) bool {
	others := who & whoWaits
	return others >= amongUnproven && p.unproven(client) || others == amongSmall && p.small(client)
}

// sparingLast returns those of a job's candidates that these rules leave it. It may overwrite the others. If it leaves none
// only because the client resembles a suspect, it tells the job to wait.
func (p *Pool) sparingLast(j *job, all []candidate) []candidate {
	client, isSuspect := j.client, false
	crashed := func(m *member) bool {
		who, ok := m.suspected()
		named := ok && who&^whoWaits == suspectOf(client)
		isSuspect = isSuspect || named
		return named || ok && p.resembles(client, who)
	}
	all = slices.DeleteFunc(all, func(c candidate) bool { return crashed(c.member) })
	stranger := p.crashes.clients[client].answers == 0
	if len(all) == 1 && slices.ContainsFunc(p.members, crashed) {
		j.waits = !isSuspect
		return nil
	} else if len(all) < 2 || !p.small(client) || !p.outranked(client) {
		return all
	}
	// New clients spare the farthest from the pen, and known ones each their own. But a crowd is not kept off it, as
	// long as each is on one side.
	var side placement.Fingerprint
	if !stranger {
		side = placement.Fingerprint(suspectOf(client))
	}
	spared := lowest(all, 1, func(c candidate) uint64 { return ^c.placed.Rank(side) })[0]
	mean := meanLoad(all)
	if spared.clients[client] > 0 || !slices.ContainsFunc(all, func(c candidate) bool {
		return c != spared && (c.clients[client] > 0 || !overrun(c.load.Exchanges(), mean))
	}) {
		return append(all[:0], spared)
	}
	return slices.DeleteFunc(all, func(c candidate) bool { return c == spared })
}

// mayWait reports whether a job that has no server should look again. It waits as long as it might in a server's own queue.
func (p *Pool) mayWait(j *job, began time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return j.waits && len(p.members) > 0 && time.Since(began) < p.members[0].server.timeout
}
