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

// anyStranger is the suspect that stands for all clients with no answer yet, who may be one with many keys.
// Any other has the bit known unless it is such a client, whose crash bars the rest only for a moment.
const anyStranger, known placement.Suspect = 0, 1

func suspectOf(client tenant.ID) placement.Suspect {
	return placement.Suspect(binary.BigEndian.Uint16(client[:])) | 2 | known
}

// A regular is the most trusted of a pool's recent clients.
type regular struct {
	client   tenant.ID
	answered time.Time
}

// noteRegular takes in a whole answer. The caller holds p.mu, here and below.
func (p *Pool) noteRegular(client tenant.ID) {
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
	switch i := slices.IndexFunc(waiting, func(c tenant.ID) bool { return p.crashes.clients[c].trust() == least }); {
	case i < 0:
	case p.crashes.clients[waiting[i]].answers > 0:
		p.placements.Bar(m.placed, suspectOf(waiting[i]))
	case p.crashes.newcomer.recentStrikes() == 0: // One crash may be bad luck.
		p.placements.Bar(m.placed, suspectOf(waiting[i])&^known)
	default:
		p.placements.Bar(m.placed, anyStranger)
	}
}

// sparingLast returns those of a client's candidates that these rules leave it. It may overwrite the others.
func (p *Pool) sparingLast(client tenant.ID, all []candidate) []candidate {
	stranger := p.crashes.clients[client].answers == 0
	crashed := func(m *member) bool {
		since := m.entered
		if m.inService.Load() != nil && time.Since(since) > lately { // This gateway may have yet to notice.
			since = time.Now().Add(-lately)
		}
		who, at := m.placed.Barred()
		allNew := who == anyStranger || who&known == 0 && time.Since(at) < placement.SameCrash
		return at.After(since) && m.excused.Load() && (who|known == suspectOf(client) || stranger && allNew)
	}
	all = slices.DeleteFunc(all, func(c candidate) bool { return crashed(c.member) })
	small := stranger || strikeCost*p.crashes.clients[client].trust() <= p.crashes.clients[p.regular.client].trust()
	if len(all) == 1 && slices.ContainsFunc(p.members, crashed) {
		return nil
	} else if len(all) < 2 || !small || !p.outranked(client) {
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
