package verify

import (
	"fmt"
	"slices"
)

// An Order opens one link's reserve of an earlier epoch.
type Order struct {
	Epoch uint64
	Link  string

	root   Hash
	seed   []byte
	counts []byte // by request, byte, credit and work
	lanes  []Entry
}

func (a *Accord) order(r *reader) Order {
	body := r.at
	o := Order{Epoch: r.u64(), root: r.hash()}
	o.seed = a.seed(r, o.Epoch, o.root)
	o.Link, o.counts = r.name(), r.take(4)
	r.each(func() {
		o.lanes = append(o.lanes, Entry{Lane: r.lane(), Size: r.u64(), Root: r.hash(), From: r.totals(), To: r.totals()})
	})
	a.signed(r, body, o.Epoch, "order", "office")
	return o
}

// Held reports whether the seal of the epoch named by may reopen an earlier one.
func (a *Accord) Held(epoch, by uint64) bool {
	for between := epoch; between < by; between++ {
		if between >= epoch+a.at(between).hold {
			return false
		}
	}
	return epoch < by
}

// reopened reads the earlier seals that end a bundle with orders, and checks each order against its own.
func (a *Accord) reopened(r *reader, s Seal) {
	var earlier []Seal
	r.each(func() { earlier = append(earlier, a.published(r)) })
	r.require(uint64(len(s.Orders)) <= a.at(s.Epoch).followUps, "the orders exceed the quota")
	last := ""
	for i, o := range s.Orders {
		key := fmt.Sprintf("%020d %s", o.Epoch, o.Link)
		r.require(key > last && a.Held(o.Epoch, s.Epoch), "an order is out of turn, or for an epoch that was not held")
		r.require(len(earlier) > 0 && earlier[0].Root == o.root, "an order lacks its seal")
		if r.err != nil {
			return
		}
		lanes, counts := a.reserve(earlier[0], o.Link)
		r.require(earlier[0].Epoch == o.Epoch && slices.Equal(lanes, o.lanes) && slices.Equal(counts, o.counts) &&
			slices.Max(counts) > 0, "an order is not for a whole reserve")
		if i+1 == len(s.Orders) || s.Orders[i+1].Epoch != o.Epoch {
			earlier = earlier[1:]
		}
		last = key
	}
	r.require(len(earlier) == 0, "a seal has no order")
}

// reserve returns what an order must say of a link's reserve.
func (a *Accord) reserve(s Seal, link string) (lanes []Entry, counts []byte) {
	for _, e := range s.Entries {
		if e.Lane.Tap == link && (e.To.Exchanges > e.From.Exchanges || e.To.Bytes > e.From.Bytes) {
			lanes = append(lanes, Entry{Lane: e.Lane, Size: e.Size, Root: e.Root, From: e.From, To: e.To})
		}
	}
	t, own := a.at(s.Epoch), Seal{Entries: lanes}.Totals()
	if t.volume == (Totals{}) {
		t.volume = s.Totals()
	}
	if t.volumeSamples > 0 {
		t.samples = uint32(t.volumeSamples)
	}
	counts = make([]byte, 4)
	for i, of := range [][2]uint64{{own.Exchanges, t.volume.Exchanges}, {own.Bytes, t.volume.Bytes}} {
		n := min(scaled(50*t.samples, of[0], max(of[1], 1)), of[0], 64)
		byWork := min(scaled(uint32(n), own.Work, max(own.Work+own.Exchanges, 1))/3, own.Work/2)
		counts[i], counts[3] = byte(n-byWork), counts[3]+byte(byWork)
	}
	return lanes, counts
}

// A pick says how one of an epoch's samples is drawn.
type pick struct {
	Challenge // with only its basis, and what it follows up
	seed      []byte
	number    uint32
	from      []Entry
}

// followUps returns the picks of a seal's orders.
func (s Seal) followUps() (picks []pick) {
	for _, o := range s.Orders {
		p := pick{seed: slices.Concat(o.seed, []byte("reserve\n"+o.Link)), from: o.lanes}
		for by, n := range o.counts {
			p.Challenge = Challenge{ByByte: by == 1, ByCredit: by == 2, ByWork: by == 3, FollowsUp: o.Epoch}
			for range n {
				picks = append(picks, p)
				p.number++
			}
		}
	}
	return picks
}
