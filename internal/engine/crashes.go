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
// which others avoid while it is in use. A strike is taken back if all that the client had there then finishes on
// another server, since the machine itself may be at fault.

const (
	strikeCost = 4
	penShare   = 32
	// Strikes are forgotten after strikeLife without another.
	strikeLife = time.Hour
	// These two are for mustWait.
	waitsPerRestart = 4
	longestRestart  = 5 * time.Minute
	// maxClients bounds the clients that are remembered. Beyond it, each new one displaces another at random.
	maxClients = 1 << 16
)

// A history is what a gateway knows of one client.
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

func (h history) lessStrike() history { return history{h.answers, max(h.strikes-1, 0), h.struck} }

// trust is 1 for a client that is new.
func (h history) trust() float64 {
	return float64(1+h.answers) / math.Pow(strikeCost, float64(h.recentStrikes()))
}

// A crashLog is what a gateway knows of its clients and its servers' crashes. fleet.mu guards it.
type crashLog struct {
	clients  map[tenant.ID]history
	answers  int       // of all clients
	newcomer history   // has the strikes of the clients that were new, who may all be one with many keys
	penUsed  time.Time // when a confined client last came, or the pen crashed
	hangUps  []hangUp  // oldest first
	machines map[*placement.Server]*machine
}

// A machine is the server at one URL, with all its models.
type machine struct {
	running   map[*job]int // how many choices of each
	penUsed   time.Time    // as in crashLog, if it was in that pen
	crashed   time.Time
	noticedBy *member
}

func (l *crashLog) at(m *member) *machine {
	if l.machines == nil {
		l.machines = map[*placement.Server]*machine{}
	}
	if l.machines[m.placed] == nil {
		l.machines[m.placed] = &machine{running: map[*job]int{}}
	}
	return l.machines[m.placed]
}

// A crash is one death of a server.
type crash struct {
	jobs    []*job
	clients []tenant.ID
	unclear map[tenant.ID]int  // how many requests of each have not finished since
	struck  map[tenant.ID]bool // true for those that were new
}

// pardon takes back a crash's strike against a client that it has cleared.
func (l *crashLog) pardon(c *crash, client tenant.ID) {
	wasNew, struck := c.struck[client]
	if !struck || c.unclear[client] > 0 {
		return
	}
	delete(c.struck, client)
	l.set(client, l.clients[client].lessStrike())
	if wasNew && !slices.Contains(slices.Collect(maps.Values(c.struck)), true) {
		l.newcomer = l.newcomer.lessStrike()
	}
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

func (l *crashLog) noteAnswer(j *job) {
	h := l.clients[j.client]
	h.answers++
	l.answers++
	l.set(j.client, h)
	for _, c := range j.crashes {
		c.unclear[j.client]--
		l.pardon(c, j.client)
	}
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

// aliveOf returns the members that are in service, or are being restarted. A spare that is switched off is neither.
func aliveOf(members []*member) []*member {
	return slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return !m.served.Load() || !m.excused.Load() })
}

// penOf returns the pen, which is the same at every gateway. It stays where it is while it restarts, or each crash
// would move it to a fresh server.
func penOf(members []*member) []*member {
	return lowest(aliveOf(members), 1+len(members)/penShare, func(m *member) uint64 { return m.placed.Rank(0) })
}

// A hangUp is a request that its client has left. The server may yet crash on it.
type hangUp struct {
	client tenant.ID
	server *machine
	at     time.Time
}

func (p *Pool) noteHangUp(c candidate, client tenant.ID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.crashes.hangUps = append(p.crashes.recentHangUps(), hangUp{client, p.crashes.at(c.member), time.Now()})
}

func (l *crashLog) recentHangUps() []hangUp {
	recent := l.hangUps
	for len(recent) > 0 && time.Since(recent[0].at) > statusTimeout {
		recent = recent[1:]
	}
	return recent
}

// suspects returns the requests that a server may be working on, in case it has crashed.
func (p *Pool) suspects(c candidate) *crash {
	p.mu.Lock()
	defer p.mu.Unlock()
	server := p.crashes.at(c.member)
	at := &crash{jobs: slices.Collect(maps.Keys(server.running)), unclear: map[tenant.ID]int{}}
	for _, j := range at.jobs {
		at.unclear[j.client]++
	}
	for _, h := range p.crashes.recentHangUps() {
		if h.server == server && !h.at.Before(server.crashed) {
			at.unclear[h.client]++
		}
	}
	at.clients = slices.Collect(maps.Keys(at.unclear))
	return at
}

// strike is [crashLog.noteCrash], but spares the clients that have been cleared.
func (l *crashLog) strike(c *crash) bool {
	least := l.leastTrust(c.clients)
	c.struck = map[tenant.ID]bool{}
	for _, client := range c.clients {
		if h := l.clients[client]; h.trust() == least {
			c.struck[client] = h == history{}
		}
	}
	l.noteCrash(c.clients)
	for _, client := range c.clients {
		l.pardon(c, client)
	}
	return slices.ContainsFunc(c.clients, l.confines)
}

// noteCrash records that a server has crashed. Each of its exchanges reports that, for any model, and the first counts.
func (p *Pool) noteCrash(c candidate, at *crash) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if c.crashed == c.target {
		return
	}
	server, suspects := p.crashes.at(c.member), at.clients
	c.crashed, c.mostTrust = c.target, 0
	for _, client := range suspects {
		c.mostTrust = max(c.mostTrust, p.crashes.clients[client].trust())
	}
	if server.noticedBy != c.member && time.Since(server.crashed) < placement.SameCrash {
		return
	}
	server.noticedBy, server.crashed = c.member, time.Now()
	for _, j := range at.jobs {
		j.crashes = append(j.crashes, at)
		if j.finish.Complete() {
			at.unclear[j.client]--
		}
	}
	least := p.crashes.leastTrust(suspects)
	p.fleet.placements.TellCrash(c.placed, least)
	p.barSuspect(c.member, at)
	time.AfterFunc(placement.SameCrash, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if elsewhere := p.fleet.placements.LeastTrustElsewhere(c.placed); elsewhere < least {
			if elsewhere <= 1 && slices.Contains(penOf(p.members), c.member) { // It may be kept there.
				p.crashes.usePen(penOf(p.members))
			}
		} else if p.crashes.strike(at) {
			p.config.Log.Warn("a client seems to crash engines, and is kept apart from the others", "crashed", c.server.url)
		}
	})
}

func (l *crashLog) usePen(pen []*member) {
	l.penUsed = time.Now()
	for _, m := range pen {
		l.at(m).penUsed = l.penUsed
	}
}

// mustWait reports whether a client is kept off a model's only server. After each crash a confined one waits several
// times as long as the restart took, so that the others have the server for most of the time.
//
// Its requests then go to other gateways. So one strike is enough if another has just confined somebody there.
func (l *crashLog) mustWait(client tenant.ID, members []*member) bool {
	h, confined := l.clients[client], l.confines(client)
	if !confined && h.trust() >= 1 {
		return false
	}
	alive := aliveOf(members)
	if len(alive) != 1 {
		return false
	}
	crashed := alive[0].placed.Abused()
	if confined && h.answers == 0 && l.newcomer.struck.After(h.struck) {
		h.struck = l.newcomer.struck
	}
	if confined && h.struck.After(crashed) {
		crashed = h.struck
	}
	restart := min(alive[0].sight.lastCameBack().Sub(crashed), longestRestart)
	return time.Since(crashed) < max(lately, waitsPerRestart*restart)
}

// allowed returns those of the candidates that a client may use. It may overwrite the others.
func (l *crashLog) allowed(client tenant.ID, all []candidate, members []*member) []candidate {
	confined := l.confines(client)
	if l.mustWait(client, members) {
		return nil
	} else if !confined && time.Since(l.penUsed) > lately {
		return all
	}
	pen := penOf(members)
	if !confined && !slices.ContainsFunc(pen, func(m *member) bool { return time.Since(l.at(m).penUsed) <= lately }) {
		return all
	}
	// A restart can outlast the time for which others avoid it.
	if confined || slices.ContainsFunc(pen, func(m *member) bool { return m.inService.Load() == nil }) {
		l.usePen(pen)
	}
	barred := func(c candidate) bool { return slices.Contains(pen, c.member) != confined }
	if !confined && !slices.ContainsFunc(all, func(c candidate) bool { return !barred(c) }) {
		return all
	}
	return slices.DeleteFunc(all, barred)
}
