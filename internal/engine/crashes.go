package engine

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tapseal/tapseal/internal/engine/placement"
	"github.com/tapseal/tapseal/internal/tenant"
)

// This file keeps a client that crashes servers from taking them all down.
//
// Nobody can tell which of a server's requests crashed it, or whether any did. So each crash is a strike against the
// least trusted of the clients that were running there, through any gateway. Each whole answer adds to a client's
// trust, and each strike divides it. A client that has run out is confined to the pen: one server in every penShare,
// which others avoid while it is in use.

const (
	strikeCost = 4
	penShare   = 32
	// Strikes are forgotten after strikeLife without another.
	strikeLife = time.Hour
	// maxClients bounds the clients that are remembered. Beyond it, each new one displaces another at random.
	maxClients = 1 << 16
)

// A history is what a pool knows of one client.
type history struct {
	answers, strikes int
	struck           time.Time
}

func (h history) recentStrikes() int {
	if h.strikes == 0 || time.Since(h.struck) > strikeLife {
		return 0
	}
	return h.strikes
}

func (h history) withStrike() history { return history{h.answers, h.recentStrikes() + 1, time.Now()} }

// trust is 1 for a client that is new.
func (h history) trust() float64 {
	return float64(1+h.answers) / math.Pow(strikeCost, float64(h.recentStrikes()))
}

// A crashLog is what a pool knows of its clients and its servers' crashes. Pool.mu guards it.
type crashLog struct {
	clients  map[tenant.ID]history
	answers  int       // of all clients
	newcomer history   // has the strikes of the clients that were new, who may all be one with many keys
	penUsed  time.Time // when a confined client last came, or the pen crashed
	hangUps  []hangUp  // oldest first
}

func (l *crashLog) set(client tenant.ID, h history) {
	if l.clients == nil {
		l.clients = map[tenant.ID]history{}
	}
	l.clients[client] = h
	for other := range l.clients {
		if len(l.clients) <= maxClients {
			break
		}
		delete(l.clients, other)
	}
}

func (l *crashLog) noteAnswer(client tenant.ID) {
	h := l.clients[client]
	h.answers++
	l.answers++
	l.set(client, h)
}

func (l *crashLog) leastTrust(clients []tenant.ID) float64 {
	least := math.Inf(1)
	for _, client := range clients {
		least = min(least, l.clients[client].trust())
	}
	return least
}

// noteCrash records a crash at which some clients were running. It reports whether any of them is now confined.
func (l *crashLog) noteCrash(running []tenant.ID) bool {
	least, wasNew := l.leastTrust(running), false
	for _, client := range running {
		if h := l.clients[client]; h.trust() == least {
			wasNew = wasNew || h == history{}
			l.set(client, h.withStrike())
		}
	}
	if wasNew {
		l.newcomer = l.newcomer.withStrike()
	}
	return slices.ContainsFunc(running, l.confines)
}

// confines reports whether a client is kept to the pen. One strike may be bad luck.
func (l *crashLog) confines(client tenant.ID) bool {
	switch h := l.clients[client]; {
	case h.answers == 0 && l.newcomer.recentStrikes() > 2:
		return true
	case 2*h.answers > l.answers && h.answers >= strikeCost*h.recentStrikes():
		return false // It has most of the traffic, so it is at every crash, and to confine it would be the greater outage.
	default:
		return h.recentStrikes() > 1 && h.trust() < 1
	}
}

// penOf returns the pen, which is the same at every gateway. It stays where it is while it restarts, or each crash
// would move it to a fresh server.
func penOf(members []*member) []*member {
	alive := slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return !m.excused.Load() })
	return lowest(alive, 1+len(members)/penShare, func(m *member) uint64 { return m.placed.Rank(0) })
}

// A hangUp is a request that its client has left. The server may yet crash on it.
type hangUp struct {
	client tenant.ID
	target *target
	at     time.Time
}

func (p *Pool) noteHangUp(c candidate, client tenant.ID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.crashes.hangUps = append(p.crashes.recentHangUps(), hangUp{client, c.target, time.Now()})
}

func (l *crashLog) recentHangUps() []hangUp {
	recent := l.hangUps
	for len(recent) > 0 && time.Since(recent[0].at) > statusTimeout {
		recent = recent[1:]
	}
	return recent
}

// suspects returns the clients whose requests a server may be working on.
func (p *Pool) suspects(c candidate) []tenant.ID {
	p.mu.Lock()
	defer p.mu.Unlock()
	clients := maps.Clone(c.clients)
	for _, h := range p.crashes.recentHangUps() {
		if h.target == c.target {
			clients[h.client]++
		}
	}
	return slices.Collect(maps.Keys(clients))
}

// noteCrash records that a server has crashed. Each of its exchanges reports that, and the first counts.
func (p *Pool) noteCrash(c candidate, suspects []tenant.ID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if c.crashed == c.target {
		return
	}
	c.crashed, c.mostTrust = c.target, 0
	for _, client := range suspects {
		c.mostTrust = max(c.mostTrust, p.crashes.clients[client].trust())
	}
	least := p.crashes.leastTrust(suspects)
	p.fleet.placements.TellCrash(c.placed, least)
	time.AfterFunc(placement.SameCrash, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if elsewhere := p.fleet.placements.LeastTrustElsewhere(c.placed); elsewhere < least {
			if elsewhere <= 1 && slices.Contains(penOf(p.members), c.member) { // It may be kept there.
				p.crashes.penUsed = time.Now()
			}
		} else if p.crashes.noteCrash(suspects) {
			p.config.Log.Warn("a client seems to crash engines, and is kept apart from the others", "crashed", c.server.url)
		}
	})
}

// allowed returns those of the candidates that a client may use. It may overwrite the others.
func (l *crashLog) allowed(client tenant.ID, all []candidate, members []*member) []candidate {
	confined := l.confines(client)
	if confined {
		l.penUsed = time.Now()
	} else if time.Since(l.penUsed) > lately {
		return all
	}
	pen := penOf(members)
	if slices.ContainsFunc(pen, func(m *member) bool { return m.inService.Load() == nil }) {
		l.penUsed = time.Now() // A restart can outlast the time for which others avoid it.
	}
	barred := func(c candidate) bool { return slices.Contains(pen, c.member) != confined }
	if !confined && !slices.ContainsFunc(all, func(c candidate) bool { return !barred(c) }) {
		return all
	}
	return slices.DeleteFunc(all, barred)
}
