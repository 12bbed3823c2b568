package backlog

import (
	"slices"
	"time"
)

// This file watches the queue in front of all the others: the requests that wait for the tap's own processors.
//
// Its length cannot be seen, since clients that lack a free connection keep their requests to themselves. But a server's loop knows
// how long each request has waited for it. The queue stands while most have waited over tooLate. If it stands for longer than a
// burst or the link's arrears explain, the link is overloaded, just as if a gateway's queue had grown. So it is once requests
// wait far longer than they did after any pause, since a tap that fills up with slow streams falls into arrears too. Late requests are then refused,
// which takes a fifth of the time, until the loop has caught up. If one address sends an eighth of all, those that send under half
// as much are refused only when they are very late. So a flood is refused, and not its victims or the probes.

const (
	tooLate    = spanLength / 6 // overload goes on while most wait half as long
	veryLate   = spanLength
	farTooLate = 2 * spanLength
	// A burst may keep the queue standing for so long.
	unreadPatience = 3 * spanLength
	// alwaysServed requests a second are never refused for this, and as many again of modest clients. Refusing those would gain
	// next to nothing. So neither a flood of garbage nor a starved host can close the link.
	alwaysServed = 250
)

// unread is a link's state for this file.
type unread struct {
	span             time.Time     // when it began
	all, late        int           // requests in it
	joined           int           // those that were admitted
	since            time.Time     // the queue has stood; zero if it does not
	excused          time.Duration // how much of that time the link was making up arrears
	waited           time.Duration // a moving average
	paused           time.Duration // the time in which no request was read, over a span at once, since the queue last did not stand
	last             time.Time     // when one last was
	sent, sentBefore [256]int32    // in this span and the last, by a hash of the address
	flood            int32         // the most of sentBefore, if that is an eighth of all
	servedUntil      [2]time.Time  // for alwaysServed, by whether the client is modest
}

// Waited returns how long requests have lately waited to be read.
func (l *Link) Waited() time.Duration { return l.unread.waited }

// RefusesLate notes how long a request has waited to be read, and reports whether to refuse it.
func (l *Link) RefusesLate(now time.Time, waited time.Duration, address uint64, modest bool) bool {
	u := &l.unread
	if now.Sub(u.span) >= spanLength {
		l.endUnreadSpan(now)
	}
	if gap := min(now.Sub(u.last), waited); gap > spanLength {
		u.paused += gap
	}
	u.last = now
	if !u.since.IsZero() && u.waited > farTooLate+2*u.paused && waited > farTooLate {
		l.overloadEnd, l.arrears = now.Add(time.Second), 0
	}
	u.all, u.waited = u.all+1, u.waited+(min(waited, maxWait)-u.waited)/64
	from, overloaded := address%uint64(len(u.sent)), l.Overloaded(now)
	u.sent[from]++
	if waited > tooLate || overloaded && waited > tooLate/2 {
		u.late++
	}
	modest = modest || 2*u.sentBefore[from] < u.flood
	if !overloaded || waited <= l.tightened(now, tooLate) || modest && waited <= veryLate {
		return false
	}
	served := &u.servedUntil[0]
	if modest {
		served = &u.servedUntil[1]
	}
	if now.Before(*served) {
		return true
	}
	*served = now.Add(max(served.Sub(now), -maxWait) + time.Second/alwaysServed)
	return false
}

func (l *Link) endUnreadSpan(now time.Time) {
	u := &l.unread
	// Garbage never joins a gateway's queue. It is no overload, since refusing the requests among it would gain nothing.
	standing := u.all >= few && 2*u.late > u.all && (2*u.joined > u.all || l.Overloaded(now))
	if standing && u.since.IsZero() {
		u.since = u.span
	}
	// Arrears that have reached their limit come from a lasting loss of capacity, and not from a pause.
	inArrears, lasting := l.arrears > l.usual*spanLength.Seconds(), l.arrears > l.usual*maxPause*15/16
	excused := u.excused
	if !lasting {
		excused = time.Duration(margin * float64(excused))
	}
	switch {
	case !standing:
		u.since, u.excused, u.paused = time.Time{}, 0, 0
	case inArrears && !lasting && !l.Overloaded(now):
		u.excused = now.Sub(u.since)
	case l.Overloaded(now) || now.Sub(u.since) >= unreadPatience+excused:
		l.overloadEnd, l.arrears = now.Add(time.Second), 0
	}
	u.flood = slices.Max(u.sent[:])
	if 8*int(u.flood) < u.all {
		u.flood = 0
	}
	u.span, u.all, u.late, u.joined, u.sentBefore = now, 0, 0, 0, u.sent
	clear(u.sent[:])
}
