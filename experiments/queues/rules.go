package main

import "time"

// A rule decides whether a request may join those that wait, which are given by when they joined.
type rule interface {
	admits(now time.Duration, joined []time.Duration) bool
	left(now, waited time.Duration)
}

const few, most = 16, 8192

var rules = []struct {
	name string
	make func(target time.Duration) rule
}{
	{"fixed", func(time.Duration) rule { return fixed{} }},
	{"halving", func(t time.Duration) rule { return &halving{target: t, limit: most, least: t * 99} }},
	{"moved", func(t time.Duration) rule { return &moved{recent: recent{target: t}} }},
	{"standing", func(t time.Duration) rule { return &standing{recent: recent{target: t}} }},
	{"pace", func(t time.Duration) rule { return &pace{target: t} }},
}

type fixed struct{}

func (fixed) admits(_ time.Duration, joined []time.Duration) bool { return len(joined) < 1024 }
func (fixed) left(_, _ time.Duration)                             {}

// halving lowers its limit while the least wait in an interval is over the target, and otherwise raises it.
type halving struct {
	target, began, least time.Duration
	limit                int
}

func (h *halving) left(_, waited time.Duration) { h.least = min(h.least, waited) }

func (h *halving) admits(now time.Duration, joined []time.Duration) bool {
	if now-h.began >= h.target {
		if h.least > h.target && len(joined) > 0 {
			h.limit = max(few, min(h.limit, len(joined))/2)
		} else {
			h.limit = min(most, h.limit+h.limit/4)
		}
		h.began, h.least = now, h.target*99
	}
	return len(joined) < h.limit
}

// recent counts the requests that have left within the target.
type recent struct {
	target time.Duration
	times  []time.Duration
}

func (r *recent) left(now, _ time.Duration) { r.times = append(r.times, now) }

func (r *recent) count(now time.Duration) int {
	for len(r.times) > 0 && now-r.times[0] > r.target {
		r.times = r.times[1:]
	}
	return len(r.times)
}

// moved lets no more wait than have left within the target.
type moved struct{ recent }

func (m *moved) admits(now time.Duration, joined []time.Duration) bool {
	return len(joined) < max(few, m.count(now))
}

// standing is like moved, but only from when the oldest has waited for twice the target, until nobody has been refused for as long.
// At other times it has a fixed limit.
type standing struct {
	recent
	until time.Duration
}

func (s *standing) admits(now time.Duration, joined []time.Duration) bool {
	limit := max(few, s.count(now))
	if len(joined) >= limit && (now < s.until || now-joined[0] > 2*s.target) {
		s.until = now + 2*s.target
		return false
	}
	return len(joined) < most
}

// pace takes the server's rate from the oldest request: all that were ahead of that have left since it joined. It lets as many
// wait as that rate clears in three targets, or in one while it is refusing. Until the oldest has waited for half a target, the
// rate is not known, and the last limit stands if it is refusing.
type pace struct {
	target, until time.Duration
	ahead         []int // of each that waits, when it joined
	limit         int
}

func (p *pace) left(_, _ time.Duration) { p.ahead = p.ahead[1:] }

func (p *pace) admits(now time.Duration, joined []time.Duration) bool {
	allowed := 3 * p.target
	if now < p.until {
		allowed = p.target
	}
	if len(joined) > 0 && now-joined[0] > p.target/2 {
		p.limit = int(allowed) * (p.ahead[0] + 1) / int(now-joined[0])
	} else if now >= p.until {
		p.limit = most
	}
	if len(joined) >= min(max(p.limit, few), most) {
		p.until = now + p.target
		return false
	}
	p.ahead = append(p.ahead, len(joined))
	return true
}
