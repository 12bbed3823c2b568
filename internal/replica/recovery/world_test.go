package recovery

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/wire"
)

// The model: copies are made of every disk, something then happens, and the replicas start again. Each node is in one of
// five states, and one whose disk is current may have been cut off from what happened.

type state uint8

const (
	running   state = iota // its process and its disk
	restarted              // on its own disk
	old                    // on the copy
	empty
	absent // with its own disk
)

type member struct {
	name   string
	role   wire.Role
	state  state
	cutOff bool
}

func (m *member) isCurrent() bool { return m.state != old && m.state != empty }
func (m *member) remembers() bool { return m.isCurrent() && !m.cutOff }
func (m *member) inspects() bool  { return m.role == wire.Office || m.role == wire.Checker }

// A start is how four replicas in some states come back, as far as the rules can tell.
type start struct {
	omits  bool // one is absent, and the others have caught up without it
	forgot bool // none of those that are there has what happened
	sound  bool // no disk is old
}

// coldStarts returns every way in which the replicas' states let them have a cold start, as package lanes has it.
func coldStarts() (starts []start) {
	for states := range multisets(4, 5) {
		var n [5]int
		for _, s := range states {
			n[s]++
		}
		warm, stuck := n[running] >= 2, n[empty] > 2 || n[absent] > 1 || n[absent] > 0 && n[empty] > 0
		// One that has kept running was cut off, or the others would have come back from it, so it may lack what happened.
		s := start{omits: n[absent] > 0, forgot: n[restarted] == 0 && n[old] > 0, sound: n[old] == 0}
		if !warm && !stuck && !slices.Contains(starts, s) {
			starts = append(starts, s)
		}
	}
	return starts
}

// multisets yields each way to give one of some kinds to each of n nodes that are alike.
func multisets(n, kinds int) iter.Seq[[]int] {
	return func(yield func([]int) bool) {
		for chosen := make([]int, n); yield(chosen); {
			i := n - 1
			for i >= 0 && chosen[i] == kinds-1 {
				i--
			}
			if i < 0 {
				return
			}
			for next := chosen[i] + 1; i < n; i++ {
				chosen[i] = next
			}
		}
	}
}

// A world has an office, three checkers, two taps and three vaults.
type world struct {
	start
	members []member
	table   []rule
	nodes   []Node // room for a view
}

// worlds yields every one in which the office is of the given kind. The same value is reused.
func worlds(table []rule, office int) iter.Seq[*world] {
	w := &world{table: table}
	for _, name := range strings.Fields("office-0 checker-0 checker-1 checker-2 tap-0 tap-1 vault-0 vault-1 vault-2") {
		role, _, _ := strings.Cut(name, "-")
		w.members = append(w.members, member{name: name, role: wire.Role(role)})
	}
	set := func(from int, chosen ...int) {
		for i, kind := range chosen {
			w.members[from+i].state, w.members[from+i].cutOff = kinds[kind].state, kinds[kind].cutOff
		}
	}
	starts := coldStarts()
	return func(yield func(*world) bool) {
		set(0, office)
		for checkers := range multisets(3, len(kinds)) {
			set(1, checkers...)
			for taps := range multisets(2, len(kinds)) {
				set(4, taps...)
				for vaults := range multisets(3, 5) {
					set(6, vaults...)
					for i := range 3 { // Vaults hear only through taps.
						w.members[6+i].cutOff = w.members[4].cutOff && w.members[5].cutOff
					}
					for _, w.start = range starts {
						if !yield(w) {
							return
						}
					}
				}
			}
		}
	}
}

var kinds = []member{
	{state: running}, {state: restarted}, {state: old}, {state: empty}, {state: absent},
	{state: running, cutOff: true}, {state: restarted, cutOff: true}, {state: absent, cutOff: true},
}

func (w *world) String() string {
	text := fmt.Sprintf("replicas %+v", w.start)
	for _, m := range w.members {
		text += fmt.Sprintf(", %s %s", m.name, []string{"running", "restarted", "old", "empty", "absent"}[m.state])
		if m.cutOff {
			text += " and cut off"
		}
	}
	return text
}

func (w *world) count(such func(*member) bool) (n int) {
	for i := range w.members {
		if such(&w.members[i]) {
			n++
		}
	}
	return n
}

// speaks reports whether the replicas hear a node.
func (w *world) speaks(m *member) bool {
	return m.state != absent && (m.role != wire.Vault || w.members[4].state != absent || w.members[5].state != absent)
}

// isTold reports whether a node that remembers what happened is heard.
func (w *world) isTold(among func(*member) bool) bool {
	return w.count(func(m *member) bool { return among(m) && m.remembers() && w.speaks(m) }) > 0
}

// after returns a replica's view after the start, once every brief wait is over and if nobody has shown a loss.
func (w *world) after() *View {
	w.nodes = append(w.nodes[:0], Node{Name: "replica-3", Role: wire.Replica, Omitted: w.omits})
	for i := range w.members {
		m := &w.members[i]
		n := Node{Name: m.name, Role: m.role, Known: true, Serving: m.role == wire.Tap}
		if w.speaks(m) {
			n.Word = Word{Heard: true, Remembers: m.state != empty, KeptRunning: m.state == running && m.role != wire.Vault}
		}
		if n.Remembers {
			n.Epoch = 7
		}
		w.nodes = append(w.nodes, n)
	}
	return &View{Notes: Notes{Halted: true, InDoubt: true, HasPast: true, Sealed: 7}, Nodes: w.nodes, Waited: TapWait}
}

// before returns a replica's view when something happens. Each node that is not cut off has the given word.
func (w *world) before(word Word) *View {
	v := w.after()
	v.Notes, v.Nodes[0].Omitted = Notes{Pledged: 1, Pledging: true}, false
	for i, m := range w.members {
		v.Nodes[i+1].Word = Word{Heard: true}
		if !m.cutOff && m.role != wire.Vault {
			v.Nodes[i+1].Word = word
		}
	}
	return v
}

func (w *world) may(a Action, v *View) bool { return len(v.waitsBy(w.table, a)) == 0 }

// each changes the nodes of a view whose members pass a test.
func (w *world) each(v *View, such func(*member) bool, change func(*Node)) *View {
	for i := range w.members {
		if such(&w.members[i]) {
			change(&v.Nodes[i+1])
		}
	}
	return v
}
