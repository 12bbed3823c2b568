package requestlog

import (
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/tenant"
)

// A frame that waits for longer than stall counts for every answer that was under way. Others count only for those that they
// begin or end, so that no token costs anything, and a long answer does not always show the worst of a thousand frames.
const stall = 100 * time.Millisecond

// A joiner turns one connection's events into requests that have ended.
type joiner struct {
	log      *Log
	tap      string
	mostHeld int

	open       map[uint64]*request // until the tap says that they have ended
	free       []*request
	last, next *flush        // next gets new output
	flushes    []*flush      // whose commits the tap has yet to tell, oldest first
	retaining  int           // how many of those wait for the vaults
	roomAt     time.Duration // when that last fell below mostHeld
	stalls     []*flush      // each slower than all that follow it
	times      link.Times
}

// A flush is the frames that the gateway passes to the vaults at once.
type flush struct {
	frame                    uint64        // the number of the first
	roomAt, at, retained     time.Duration // since Log.began, or 0 before then
	commit                   time.Duration
	committed                bool
	lateVaults, lateReplicas []string
}

func (f *flush) delay() time.Duration { return max(f.retained-f.at, 0) + f.commit }

// An output is the first or the last piece of an answer.
type output struct {
	at    time.Duration
	flush *flush // nil until there is such a piece
	held  bool   // it had to wait until the vaults had its request
}

// next takes the first n of a list.
func next[T any](list *[]T, n uint32) (first []T) {
	first, *list = (*list)[:n], (*list)[n:]
	return first
}

// replay takes in some events, and reports whether the connection has closed. It passes each request that ends to the log.
func (j *joiner) replay(v events) (over bool) {
	var unknown request // such as a seed
	of := func(e event) *request {
		if r := j.open[e.number]; r != nil {
			return r
		}
		return &unknown
	}
	for _, e := range v.list {
		switch e.kind {
		case arrived:
			j.arrived(e, &next(&v.arrivals, 1)[0], next(&v.bytes, e.a), next(&v.bytes, e.b))
		case started:
			of(e).started = e.at
		case began:
			r := of(e)
			r.first, r.origin = output{at: e.at, flush: j.next}, next(&v.outputs, 1)[0]
		case ended:
			r := of(e)
			r.last, r.usage = output{at: e.at, flush: j.next}, wire.Usage{Prompt: e.a, Completion: e.b}
		case flushed:
			j.last, j.next = j.next, new(flush)
			j.last.frame, j.last.at, j.last.roomAt = e.number, e.at, j.roomAt
			if e.a > 0 {
				j.flushes, j.retaining = append(j.flushes, j.last), j.retaining+1
			}
		case held:
			for _, o := range [...]*output{&of(e).first, &of(e).last} {
				if o.flush == j.last {
					o.flush, o.held = j.next, true
				}
			}
		case retained:
			j.retained(e, next(&v.late, e.a))
		case told:
			j.told(e.at, next(&v.bytes, e.a))
		case closed:
			for _, r := range j.open {
				j.end(r, link.Ending{Finish: wire.Disconnected, Away: link.DelayOf(e.at - r.arrived)}, e.at)
			}
			return true
		}
	}
	return false
}

func (j *joiner) arrived(e event, a *arrival, credentials, parent []byte) {
	if len(j.free) == 0 {
		j.free = append(j.free, new(request))
	}
	r := j.free[len(j.free)-1]
	*r = request{salt: a.salt, streamed: a.streamed, tenant: tenant.TagOf(&j.log.tenantKey, credentials), arrived: e.at}
	r.tap, r.model, j.open[e.number], j.free = j.tap, a.model, r, j.free[:len(j.free)-1]
	if j.log.spans != nil {
		r.parent = string(parent)
	}
}

func (j *joiner) retained(e event, late []string) {
	i := j.flushOf(e.number)
	if i < 0 {
		return
	}
	if j.retaining >= j.mostHeld {
		j.roomAt = e.at
	}
	j.flushes[i].retained, j.flushes[i].lateVaults, j.retaining = e.at, slices.Clone(late), len(j.flushes)-1-i
}

func (j *joiner) told(now time.Duration, encoded []byte) {
	if canon.Decode(encoded, j.times.Code) != nil {
		return
	}
	for _, m := range j.times.Commits {
		j.committed(m)
	}
	for _, e := range j.times.Endings {
		if r := j.open[e.Exchange]; r != nil {
			delete(j.open, e.Exchange)
			j.end(r, e, now)
		}
	}
}

// flushOf returns the index of a frame's flush, or -1.
func (j *joiner) flushOf(frame uint64) int {
	i := len(j.flushes) - 1
	for i >= 0 && j.flushes[i].frame > frame {
		i--
	}
	return i
}

func (j *joiner) committed(m link.Commit) {
	i := j.flushOf(m.Frame)
	if i < 0 || j.flushes[i].frame < m.Frame && j.flushes[i].commit >= m.Took.Duration() {
		return
	}
	f := j.flushes[i]
	f.commit, f.committed, f.lateReplicas, j.flushes = m.Took.Duration(), true, nil, slices.Delete(j.flushes, 0, i)
	if m.Late != 0 {
		for i, name := range j.log.self.Accord().Replicas() {
			if m.Late>>i&1 == 1 {
				f.lateReplicas = append(f.lateReplicas, name)
			}
		}
	}
	if f.delay() > stall {
		const most = 64
		j.stalls = slices.DeleteFunc(j.stalls, func(earlier *flush) bool { return earlier.delay() <= f.delay() })
		j.stalls = append(j.stalls[max(0, len(j.stalls)+1-most):], f)
	}
}

// end works out a request's stages. Each of the two nodes has measured by its own clock, and the network has what the tap saw of
// the request's absence beyond what the gateway did.
func (j *joiner) end(r *request, e link.Ending, now time.Duration) {
	s := &r.stages
	r.finish, r.moved, r.total = e.Finish, e.Moved, e.Waited.Duration()+e.Away.Duration()+e.After.Duration()
	s[Tap], s[Client] = e.Waited.Duration(), e.Reader.Duration()
	if r.last.flush == nil {
		r.last.at = now
	}
	if r.first.flush == nil {
		r.first = r.last
	}
	if r.started == 0 {
		r.started = r.first.at
	}
	s[Engine], s[Generation] = r.first.at-r.started, r.last.at-r.first.at
	if f := r.last.flush; f != nil && f.retained > 0 && e.Finish != wire.Disconnected {
		s[Network] = max(e.Away.Duration()-(f.retained-r.arrived), 0)
		s[Schedule] = max(e.After.Duration()-s[Client]-f.commit, 0)
	}
	r.began = r.arrived - s[Tap] - s[Network]/2

	r.meet(r.first, now)
	r.meet(r.last, now)
	for _, f := range j.stalls {
		if r.first.at < f.at && f.at < r.last.at {
			r.meet(output{at: f.at, flush: f}, now)
			break
		}
	}
	if f := r.last.flush; f != nil && !f.committed && e.Finish == wire.Uncommitted { // The tap gave up waiting.
		s[Commit], s[Schedule] = max(s[Commit], s[Schedule]), 0
	}
	if !j.log.scheduled {
		s[Tap], s[Schedule] = s[Tap]+s[Schedule], 0
	}
	s[Queue] += r.started - r.arrived
	j.log.add(r)
	j.free = append(j.free, r)
}

// meet gives a request the times of some output's frame, if that is its slowest so far.
func (r *request) meet(o output, now time.Duration) {
	f, s := o.flush, &r.stages
	if f == nil || f.at == 0 {
		return
	}
	ready := max(o.at, f.roomAt) // Until then it waited for the vaults to confirm earlier frames.
	if o.held {
		ready = f.at
	}
	if f.retained > 0 {
		now = f.retained
	}
	if now-o.at+f.commit >= s[Queue]+s[Retain]+s[Commit] {
		s[Queue], s[Retain], s[Commit] = f.at-ready, ready-o.at+now-f.at, f.commit
		r.lateVaults, r.lateReplicas = f.lateVaults, f.lateReplicas
	}
}
