package engine

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/room"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/engine/placement"
)

// This file chooses the server for an exchange. journal/placement.md has the measurements behind its numbers.

// familySize is how many servers share the new conversations that have one system prompt, while none is crowded. With
// more, more of them would read that prompt. With fewer, they would be less evenly busy.
const familySize = 4

// Up to fewGateways each have a good share of every server's streams, and so need no [favourite].
const fewGateways = 4

// crowded reports whether a server has too much more than the mean load to get new conversations.
func crowded(load int, mean float64) bool { return float64(load) > 1.25*mean+1 }

// overrun reports whether it has so much more that it should lose one. Another server must then read the whole
// conversation, which costs as much as tens of calls, so chance alone must seldom bring this about.
func overrun(load int, mean float64) bool { return float64(load) > 1.5*mean+8 }

// starved reports whether it has so much less that it gets them from any gateway, whichever is that one's [favourite].
func starved(load int, mean float64) bool { return float64(load) < 0.75*mean }

// A candidate is a member that is in service, as it was when an exchange was placed.
type candidate struct {
	*member
	target  *target
	load    placement.Load
	own     int          // how many exchanges the client has there, with this one
	inPool  int          // how many its pool had, from all gateways
	modesty room.Modesty // the client's, in the whole pool
}

// place returns the server for one of a job's choices, and counts that there until [Pool.release]. It reports false
// if there is none.
func (p *Pool) place(j *job, fingerprints *placement.Fingerprints, except []*member) (candidate, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	j.waits = false
	if j.finish != wire.Open {
		return candidate{}, false
	}
	// A server leaves service for a pause too. So a job that has nowhere else to go waits for its own, and then stays there.
	// If one of its choices has killed that server, that choice ends the job.
	if c := j.home; j.sent > 0 && c.inService.Load() != c.target && !slices.Contains(except, c.member) && !p.hasHeir(j, except) {
		back := c.inService.Load()
		if back == nil {
			j.waits = c.excused.Load()
			return candidate{}, false
		}
		j.home.target = back
	}
	if c := j.home; c.member == nil || c.inService.Load() != c.target || slices.Contains(except, c.member) {
		if j.sent > 0 && !j.leave(c) {
			return candidate{}, false
		}
		allowed := p.allowedFor(j, except)
		inPool := totalLoad(allowed)
		allowed = withRoom(j, allowed)
		if len(allowed) == 0 {
			return candidate{}, false
		}
		j.setHome(p.choose(fingerprints, allowed))
		j.home.inPool = inPool
	}
	c := j.home
	p.fleet.placements.Begin(c.placed, fingerprints)
	j.sent++
	c.clients[j.client]++
	c.own, c.modesty = c.clients[j.client], p.shares.Modesty(holder(j.client))
	p.shares.Add(holder(j.client), 1)
	p.crashes.at(c.member).running[j]++
	c.used = time.Now()
	return c, true
}

// allowedFor returns the servers that may become a job's home. The caller holds p.mu.
func (p *Pool) allowedFor(j *job, except []*member) []candidate {
	all := p.candidates[:0]
	for _, m := range p.members {
		if t := m.inService.Load(); t != nil && m != j.lost.member && !slices.Contains(except, m) {
			all = append(all, candidate{member: m, target: t, load: m.placed.Load()})
		}
	}
	p.candidates = all
	if j.lost.member == nil {
		return p.sparingLast(j, p.crashes.allowed(j.client, all, p.members))
	}
	return p.crashes.heirs(j, all, p.members)
}

// hasHeir reports whether a job could move from its home. The caller holds p.mu.
func (p *Pool) hasHeir(j *job, except []*member) bool {
	if j.lost.member != nil {
		return false
	}
	j.lost = j.home
	defer func() { j.lost = candidate{} }()
	return len(p.allowedFor(j, except)) > 0
}

// release undoes place, once the choice has ended. read is false if the server never got it.
func (p *Pool) release(j *job, c candidate, fingerprints *placement.Fingerprints, read bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.fleet.placements.End(c.placed, fingerprints)
	if !read && j.home.target == c.target {
		j.sent--
	}
	countDown(c.clients, j.client)
	p.shares.Add(holder(j.client), -1)
	countDown(p.crashes.at(c.member).running, j)
	c.used = time.Now()
	c.stopIfDone()
}

func countDown[K comparable](counts map[K]int, key K) {
	counts[key]--
	if counts[key] == 0 {
		delete(counts, key)
	}
}

// choose returns the candidate that has the request's conversation, or else a request like it, unless that one is too
// busy. Otherwise it returns one of the request's family: this gateway's favourite, or else the least busy of a few. It may reorder
// the candidates.
func (p *Pool) choose(fingerprints *placement.Fingerprints, all []candidate) candidate {
	table, mean := &p.placements, meanLoad(all)
	holder := func(fingerprints []placement.Fingerprint) int {
		for _, m := range fingerprints {
			if id := table.Find(m); id != 0 {
				return slices.IndexFunc(all, func(c candidate) bool { return c.placed.ID == id })
			}
		}
		return -1
	}
	if i := holder(fingerprints.Earlier); i >= 0 && !overrun(all[i].load.Exchanges(), mean) {
		return all[i]
	}
	if i := holder(fingerprints.Same); i >= 0 && !crowded(all[i].load.Exchanges(), mean) {
		return all[i]
	}
	roomy := slices.DeleteFunc(all, func(c candidate) bool { return crowded(c.load.Exchanges(), mean) })
	if len(roomy) > alwaysInSight {
		roomy = lettingRest(roomy, mean)
	}
	// With more gateways, each has older news of more others. They would all rush to the same few servers.
	n := table.Gateways()
	family := familyOf(roomy, max(familySize, n*n/8), fingerprints.Family)
	few := lowest(family, familySize, func(c candidate) uint64 { return c.placed.Rank(fingerprints.Opening) })
	least := slices.MinFunc(few, func(a, b candidate) int { return cmp.Compare(a.load, b.load) })
	if n <= fewGateways || p.usualLoad.surges(mean) || starved(least.load.Exchanges(), mean) {
		return least
	}
	return favourite(family, mean, least)
}

// A usualLoad is the mean load of about the last second.
type usualLoad struct {
	mean float64
	at   time.Time
}

// surges takes in the mean load, and reports whether it is rising so fast that the news of other gateways is well out of date.
// All would then fill the same gaps.
func (u *usualLoad) surges(mean float64) bool {
	now := time.Now()
	u.mean, u.at = u.mean+(mean-u.mean)*min(now.Sub(u.at).Seconds(), 1), now
	return mean > 1.25*u.mean
}

// familyOf returns about n of the candidates, by their ranks for a fingerprint. It may overwrite the others.
func familyOf(all []candidate, n int, m placement.Fingerprint) []candidate {
	rank := func(c candidate) uint64 { return c.placed.Rank(m) }
	if n >= len(all) {
		return all
	} else if n <= 16*familySize {
		return lowest(all, n, rank)
	}
	last := math.MaxUint64 / uint64(len(all)) * uint64(n) // Ranks are evenly spread, so there is no need to sort.
	return slices.DeleteFunc(all, func(c candidate) bool { return rank(c) > last })
}

// favourite returns the candidate on which this gateway has most, of those below the mean load. If it has nothing on any, it
// returns otherwise.
//
// So each gateway gathers its streams on as few servers as they need, and each message from a server carries many tokens. Nothing
// is assigned: a gateway whose traffic grows takes over the servers that others leave. See journal/own-servers.md.
func favourite(all []candidate, mean float64, otherwise candidate) candidate {
	chosen, most := otherwise, 0
	for _, c := range all {
		if own := c.placed.Own().Exchanges(); own > most && float64(c.load.Exchanges()) < mean {
			chosen, most = c, own
		}
	}
	return chosen
}

func totalLoad(all []candidate) (sum int) {
	for _, c := range all {
		sum += c.load.Exchanges()
	}
	return sum
}

func meanLoad(all []candidate) float64 { return float64(totalLoad(all)) / float64(len(all)) }

// lettingRest leaves out the candidates that a light load does not need, of those that would have to be kept in sight.
// Otherwise the checkers' probes alone would keep hundreds from resting.
func lettingRest(all []candidate, mean float64) []candidate {
	rank := func(c candidate) uint64 { return c.placed.Rank(1) }
	last := float64(rank(lowest(all, familySize, rank)[familySize-1])) + familySize*mean*math.MaxUint64
	all = slices.DeleteFunc(all, func(c candidate) bool { return c.target.run == "" && float64(rank(c)) > last })
	now := time.Now()
	rests := func(c candidate) bool { return c.target.run == "" && len(c.clients) == 0 && now.Sub(c.used) >= lately }
	if slices.ContainsFunc(all, func(c candidate) bool { return c.load == 0 && !rests(c) }) {
		return slices.DeleteFunc(all, rests)
	}
	return all
}

// lowest returns the n items of lowest rank, or all if there are fewer.
func lowest[T any](items []T, n int, rank func(T) uint64) []T {
	best, ranks := make([]T, 0, n+1), make([]uint64, 0, n+1)
	for _, item := range items {
		if r := rank(item); len(best) < n || r < ranks[n-1] {
			i, _ := slices.BinarySearch(ranks, r)
			keep := min(len(best)+1, n)
			best, ranks = slices.Insert(best, i, item)[:keep], slices.Insert(ranks, i, r)[:keep]
		}
	}
	return best
}
