package replica

import (
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
)

// A simReplica does what the methods on replica do, with the waits turned into events.
type simReplica struct {
	*process
	name      string
	lanes     map[audit.LaneID]*simCopy
	deafUntil time.Duration // it hears no tap before this

	// These go at a restart.
	view    *kv.View
	hearing hearing
	awake   time.Duration // for how long it has run
	ticked  time.Duration // when it first saw the last tick
	sighted time.Duration // and the last seal
	before  time.Duration
}

// A simCopy is what one replica holds of one lane.
type simCopy struct {
	size           uint64
	fenced, closed bool
	heard          time.Duration // by the replica's awake
}

func (r *simReplica) copyOf(id audit.LaneID) *simCopy {
	if r.lanes[id] == nil {
		r.lanes[id] = &simCopy{heard: r.awake}
	}
	return r.lanes[id]
}

func (s *schedule) local(r *simReplica) book {
	b := s.as(r.name)
	b.View = r.view
	return b
}

func (s *schedule) learn(r *simReplica, view *kv.View) {
	was := s.local(r)
	if view.Revision() <= was.Revision() {
		return
	}
	r.view = view
	b := s.local(r)
	if b.now() != was.now() {
		r.ticked = s.now
	}
	if b.sealed() == was.sealed() {
		return
	}
	r.before = 0
	if b.sealed() == was.sealed()+1 {
		r.before = s.now - r.sighted
	}
	r.sighted = s.now
	for _, head := range b.closes(was.sealed()) {
		c := r.copyOf(head.Lane)
		c.size, c.fenced, c.closed = head.Size, true, true
	}
}

func (s *schedule) age(r *simReplica, b book) time.Duration {
	return max(s.now-r.sighted, b.now()-b.sealedAt(b.sealed()))
}

func (s *schedule) restart(r *simReplica) {
	was := r.process
	was.dead = true
	s.in(s.span(), func() {
		if r.process == was {
			s.start(r)
		}
	})
}

func (s *schedule) start(r *simReplica) {
	p := new(process)
	r.process, r.view, r.hearing, r.ticked, r.sighted, r.before = p, s.view, nil, s.now, s.now, 0
	for _, c := range r.lanes {
		c.heard = r.awake
	}
	// A round does not wait for the one before, so a replica is even its own rival.
	every := func(pause time.Duration, duty func(*simReplica, book)) {
		var round func()
		round = s.on(p, func() {
			duty(r, s.local(r))
			s.in(pause/2+s.upTo(pause), round)
		})
		s.in(s.upTo(pause), round)
	}
	last := s.now
	every(tickEvery/2, func(r *simReplica, b book) {
		r.awake, last = r.awake+min(s.now-last, tickEvery), s.now
		if elapsed := s.now - r.ticked; elapsed >= b.tickWait(r.name) {
			s.ask(r, func(*simReplica) any { return nil }, func([]any) { s.propose([]kv.Txn{b.nextTick(r.name, elapsed)}, nil) })
		}
	})
	every(2*tickEvery, s.watchLanes)
	every(2*tickEvery, s.sealLanes)
	every(3*tickEvery, func(r *simReplica, b book) {
		txns, err := b.cosignatures(r.name)
		if err != nil {
			s.fatalf("%s: %v", r.name, err)
		}
		if len(txns) > 0 {
			s.propose(txns, nil)
		}
	})
}

// ask puts a question to every replica, and goes on with the first majority of answers, if one comes.
func (s *schedule) ask(r *simReplica, answer func(*simReplica) any, then func([]any)) {
	var answers []any
	for _, other := range s.replicas {
		p := r.process
		s.send(s.on(other.process, func() {
			a := answer(other)
			s.send(s.on(p, func() {
				answers = append(answers, a)
				if len(answers) == s.Accord.Majority() {
					then(answers)
				}
			}))
		}))
	}
}

// cut is lanes.Store.Cut: the highest head of a majority that has fenced what it was asked to, once a majority holds it.
func (s *schedule) cut(r *simReplica, edges []lanes.Edge, then func([]audit.Head)) {
	s.ask(r, func(other *simReplica) any {
		copies := make([]simCopy, len(edges))
		for i, e := range edges {
			c := other.copyOf(e.Previous.Lane)
			c.fenced = c.fenced || e.Fence
			copies[i] = *c
		}
		return copies
	}, func(answers []any) {
		sizes := make([]uint64, len(edges))
		for _, a := range answers {
			for i, c := range a.([]simCopy) {
				sizes[i] = max(sizes[i], c.size, edges[i].Previous.Size)
				if c.closed {
					return
				}
			}
		}
		s.ask(r, func(other *simReplica) any {
			for i, e := range edges {
				if c := other.copyOf(e.Previous.Lane); !c.closed {
					c.size = max(c.size, sizes[i])
				}
			}
			return nil
		}, func([]any) {
			heads := make([]audit.Head, len(edges))
			for i, e := range edges {
				heads[i] = s.headAt(e.Previous.Lane, sizes[i])
			}
			then(heads)
		})
	})
}

func (s *schedule) sealLanes(r *simReplica, b book) {
	age, edges := s.age(r, b), b.edges()
	if age < simEpoch || b.tick().steward != r.name && age < simEpoch+deputyAfter {
		return
	}
	s.cut(r, edges, func(heads []audit.Head) {
		t, err := b.nextSeal(edges, heads, age, r.before)
		if err != nil {
			s.fatalf("%s cannot seal: %v", r.name, err)
		}
		s.propose([]kv.Txn{t}, nil)
	})
}

func (s *schedule) watchLanes(r *simReplica, b book) {
	ids := b.watched()
	s.ask(r, func(other *simReplica) any {
		silences := make([]time.Duration, len(ids))
		for i, id := range ids {
			silences[i] = other.awake - other.copyOf(id).heard
		}
		return silences
	}, func(answers []any) {
		least := answers[0].([]time.Duration)
		for _, a := range answers {
			for i, silence := range a.([]time.Duration) {
				least[i] = min(least[i], silence)
			}
		}
		h := b.hear(r.hearing, ids, least)
		r.hearing = h
		if b.tick().steward != r.name {
			return
		}
		if txns := b.explain(h); len(txns) > 0 {
			s.propose(txns, nil)
		}
		edges := b.ending(h)
		for _, e := range edges {
			id := e.Previous.Lane
			if silence := least[slices.Index(ids, id)]; id.Number == s.book().latestLane(id.Tap) && silence < simSilence {
				s.fatalf("%s fences %s, which one of a majority heard %v ago", r.name, id, silence)
			}
		}
		if len(edges) > 0 {
			s.cut(r, edges, func(heads []audit.Head) {
				for _, head := range heads {
					s.log("%s has fenced %s at %d", r.name, head.Lane, head.Size)
					s.propose([]kv.Txn{b.openGap(head, h[head.Lane])}, nil)
				}
			})
		}
	})
}

// A simWriter is one shift of a tap.
type simWriter struct {
	*process
	id       audit.LaneID
	acked    []uint64 // by each replica
	released uint64
	replaced bool
}

// startTap starts a tap, which first opens its next lane.
func (s *schedule) startTap(tap string) {
	r, opened := pick(s, s.replicas...), false
	b := s.local(r)
	o := &audit.LaneClaim{Lane: audit.LaneID{Tap: tap, Number: b.latestLane(tap) + 1}}
	s.sign(o, tap)
	gaveUp := s.now + time.Second
	if _, t, _ := b.admit(offer{caller: tap, data: audit.Marshal(o)}, nil); t != nil {
		s.propose([]kv.Txn{*t}, func(results []kv.Result) {
			if !results[0].OK {
				return
			}
			s.log("%s is opened", o.Lane)
			w := &simWriter{process: new(process), id: o.Lane, acked: make([]uint64, len(s.replicas))}
			s.writers, s.lanes[w.id] = append(s.writers, w), new(script)
			opened = s.now < gaveUp
			if opened {
				s.beat(w)
			} else {
				s.replace(w, true) // a lane that nobody will write
			}
		})
	}
	s.in(time.Second, func() {
		if !opened {
			s.startTap(tap)
		}
	})
}

// replace starts a writer's successor. One that is not killed goes on until it is fenced.
func (s *schedule) replace(w *simWriter, kill bool) {
	w.dead = w.dead || kill
	if !w.replaced {
		w.replaced = true
		s.in(s.span(), func() {
			if s.book().latestLane(w.id.Tap) == w.id.Number {
				s.startTap(w.id.Tap)
			}
		})
	}
}

// beat appends, and sends the lane's head to every replica.
func (s *schedule) beat(w *simWriter) {
	if script := s.lanes[w.id]; !s.calm && s.chance(0.5) || len(script.records) == 0 {
		script.add(1)
	}
	size := uint64(len(s.lanes[w.id].records))
	for i, r := range s.replicas {
		s.send(s.on(r.process, func() {
			if s.now < r.deafUntil {
				return
			}
			b, c := s.local(r), r.copyOf(w.id)
			c.heard = r.awake
			switch {
			case c.fenced:
				s.send(s.on(w.process, func() { s.replace(w, s.calm || s.chance(0.5)) }))
			case b.has(laneKey("open", w.id)) && s.age(r, b) <= serviceLimit(b.openPolicy()):
				c.size = max(c.size, size)
				s.send(s.on(w.process, func() {
					w.acked[i] = max(w.acked[i], size)
					w.released = slices.Sorted(slices.Values(w.acked))[len(w.acked)/2]
					s.checkClose(w)
				}))
			}
		}))
	}
	s.in(heartbeat, s.on(w.process, func() { s.beat(w) }))
}
