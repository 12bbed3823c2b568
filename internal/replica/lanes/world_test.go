package lanes

import (
	"container/heap"
	"context"
	"fmt"
	"hash/fnv"
	"iter"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/tapseal/tapseal/core/proto/lanepb"
)

// A world is simulated time and a simulated network. Everything in it happens on one thread, in an
// order that its seed decides. Code that waits for answers runs as a coroutine, so it runs unchanged.
type world struct {
	rand   *rand.Rand
	now    time.Duration
	events events
	serial int
	trace  uint64 // a hash of all that has been logged
	logf   func(string, ...any)
	after  func() // called after every event

	partitioned map[[2]int]bool // the directions in which nothing arrives, as {from, to}
	loss        float64         // the share of messages that are lost
	delayed     float64         // the share of messages that take up to 1.5 s
}

// An event is something that will happen at a simulated time. Its serial number breaks ties.
type event struct {
	at     time.Duration
	serial int
	do     func()
}

// events is a heap, with the earliest event first.
type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }

func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

// log adds a line to the trace, and prints it if a single seed is being run.
func (w *world) log(format string, args ...any) {
	line := fmt.Sprintf("%9.3f ", w.now.Seconds()) + fmt.Sprintf(format, args...)
	h := fnv.New64a()
	fmt.Fprint(h, w.trace, line)
	w.trace = h.Sum64()
	if w.logf != nil {
		w.logf("%s", line)
	}
}

// in schedules do for when d has passed.
func (w *world) in(d time.Duration, do func()) {
	w.serial++
	heap.Push(&w.events, event{w.now + d, w.serial, do})
}

// run lets d pass, and runs the events that fall due.
func (w *world) run(d time.Duration) {
	end := w.now + d
	for len(w.events) > 0 && w.events[0].at <= end {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
		w.after()
	}
	w.now = end
}

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

// upTo returns a random positive duration of at most d.
func (w *world) upTo(d time.Duration) time.Duration {
	return 1 + time.Duration(w.rand.Int64N(int64(d)))
}

// transit returns how long a message takes, and whether it arrives.
func (w *world) transit(from, to int) (time.Duration, bool) {
	switch {
	case from == to:
		return 1, true
	case w.partitioned[[2]int{from, to}] || w.chance(w.loss):
		return 0, false
	case w.chance(w.delayed):
		return w.upTo(1500 * time.Millisecond), true
	}
	return w.upTo(4 * time.Millisecond), true
}

// A process is one run of a node, which can be paused and killed.
type process struct {
	*world
	dead    bool
	resumes time.Duration
	tasks   []*task
	current *task
}

// in is like the world's, but waits out a pause, and does nothing once the process is dead.
func (p *process) in(d time.Duration, do func()) {
	p.world.in(d, func() {
		switch {
		case p.dead:
		case p.now < p.resumes:
			p.in(p.resumes-p.now, do)
		default:
			do()
		}
	})
}

// A task is a coroutine of a process.
type task struct {
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
}

// killed is the panic that unwinds a task when its process is killed.
type killed struct{}

// spawn starts do as a task, which is the simulation's goroutine.
func (p *process) spawn(do func()) {
	t := new(task)
	t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if r := recover(); r != nil && r != (killed{}) {
				panic(fmt.Sprintf("%v\n%s", r, debug.Stack())) // iter.Pull would lose the stack
			}
		}()
		t.yield = yield
		do()
		p.tasks = slices.DeleteFunc(p.tasks, func(other *task) bool { return other == t })
	})
	p.tasks = append(p.tasks, t)
	p.in(0, func() { p.resume(t) })
}

func (p *process) resume(t *task) {
	p.current = t
	t.resume()
}

// park suspends the current task until something resumes it.
func (p *process) park() {
	if !p.current.yield(struct{}{}) {
		panic(killed{})
	}
}

func (p *process) sleep(d time.Duration) {
	t := p.current
	p.in(d, func() { p.resume(t) })
	p.park()
}

// every runs a task again and again, with random pauses.
func (p *process) every(longest time.Duration, do func()) {
	p.spawn(func() {
		for {
			p.sleep(p.upTo(longest))
			do()
		}
	})
}

func (p *process) kill() {
	p.dead = true
	for _, t := range p.tasks {
		t.stop()
	}
	p.tasks = nil
}

// A cable is the network as one replica's process sees it. It loses, delays, reorders and duplicates messages.
type cable struct {
	*process
	from  int
	serve func(from, to int, q *pb.Question, answer func(*pb.Answer)) // a nil answer is an error
}

func (w cable) ask(_ context.Context, to []int, q *pb.Question, timeout time.Duration) iter.Seq[reply] {
	return func(yield func(reply) bool) {
		t, parked, late := w.current, false, false
		var inbox []reply
		answered := map[int]bool{}
		wake := func() {
			if parked {
				parked = false
				w.resume(t)
			}
		}
		for _, i := range to {
			answer := func(a *pb.Answer) {
				if d, ok := w.transit(i, w.from); ok {
					w.in(d, func() {
						if !answered[i] {
							answered[i], inbox = true, append(inbox, reply{i, a})
							wake()
						}
					})
				}
			}
			for first := true; first || w.chance(w.loss); first = false {
				if d, ok := w.transit(w.from, i); ok {
					w.world.in(d, func() { w.serve(w.from, i, proto.CloneOf(q), answer) })
				}
			}
		}
		w.in(timeout, func() { late = true; wake() })
		for range to {
			if len(inbox) == 0 && !late {
				parked = true
				w.park()
			}
			if len(inbox) == 0 {
				return
			}
			r := inbox[0]
			inbox = inbox[1:]
			if r.Answer != nil && !yield(r) {
				return
			}
		}
	}
}
