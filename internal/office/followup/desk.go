// Package followup is how the office opens reserves, which are further samples of one link in one recent epoch (see
// [wire.Order]). desk.go lists the reserves and places orders, and auto.go does that whenever a challenge fails.
//
// Nothing here is kept on disk. An order names only its reserve, so placing it again, from this office or another,
// changes nothing.
package followup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
)

// A State says how far a reserve has come.
type State string

const (
	None    State = "none"    // the link was too quiet to have a reserve
	Held    State = "held"    // it can be ordered, once its epoch is drawn
	Ordered State = "ordered" // its order waits for a seal
	Opened  State = "opened"
)

// A Reserve is one link's further samples of one held epoch.
type Reserve struct {
	Epoch    uint64 `json:"epoch"`
	Link     string `json:"link"`
	Samples  int    `json:"samples"`
	State    State  `json:"state"`
	OpenedIn uint64 `json:"opened_in,omitempty"` // the epoch that has the samples among its challenges
}

// A Listing has the reserves that the seal of the open epoch may open, or that earlier seals have.
type Listing struct {
	Open     uint64    // the open epoch
	Oldest   uint64    // the oldest held epoch; the same as Open if none is held
	Quota    int       // how many reserves the open epoch's seal may open
	Waiting  int       // how many are ordered
	Reserves []Reserve // for each held epoch, oldest first, and each link that it had
	Earlier  []Reserve // of epochs that are no longer held, if a held epoch opened them
}

// ErrNoHold means that the accord does not provide for follow-ups.
var ErrNoHold = errors.New("the accord holds no epochs for follow-ups: " +
	"amend its policy to hold=12, or make it with --policy hold=12")

// A Desk lists reserves and orders them. Its client must have the office's key. It is safe for concurrent use.
type Desk struct {
	client   *ledger.Client
	ordering sleep.Mutex // so that one office's bookings do not keep undoing each other

	mu    sync.Mutex
	seals map[uint64]*wire.Seal // of the held epochs, as far as they have been fetched
}

// NewDesk returns a desk, which remembers the held epochs' seals between calls.
func NewDesk(client *ledger.Client) *Desk {
	return &Desk{client: client, seals: map[uint64]*wire.Seal{}}
}

// List returns the reserves of the held epochs.
func (d *Desk) List(ctx context.Context) (*Listing, error) {
	waiting, err := d.client.WaitingOrders(ctx) // first, so that none is missed if a seal takes it meanwhile
	if err != nil {
		return nil, err
	}
	sealed, err := d.client.LastSealed(ctx)
	if err != nil {
		return nil, err
	}
	a := d.client.Self.Accord()
	l := &Listing{Open: sealed + 1, Oldest: a.Unheld(sealed) + 1}
	l.Quota = evidence.FollowUpQuota(a.InForce(l.Open).Policy)
	for epoch := l.Oldest; epoch < l.Open; epoch++ {
		seal, err := d.seal(ctx, epoch, l.Oldest)
		if err != nil {
			return nil, err
		}
		for _, link := range a.Directory().NamesSince(wire.Tap, epoch-1) { // A retired tap may finish its answers in one more.
			r := Reserve{Epoch: epoch, Link: link, State: None}
			r.Samples = len(evidence.NewOrder(a, seal, new(wire.Draw), link).Bases())
			if r.Samples > 0 {
				r.State = Held
			}
			l.Reserves = append(l.Reserves, r)
		}
		for _, o := range seal.Orders {
			if r := l.find(o.Draw.Epoch, o.Link); r != nil {
				r.State, r.OpenedIn = Opened, epoch
			} else {
				l.Earlier = append(l.Earlier, Reserve{o.Draw.Epoch, o.Link, len(o.Bases()), Opened, epoch})
			}
		}
	}
	slices.SortStableFunc(l.Earlier, func(x, y Reserve) int { return cmp.Compare(x.Epoch, y.Epoch) })
	for _, o := range waiting {
		l.noteOrdered(l.find(o.Draw.Epoch, o.Link))
	}
	return l, nil
}

func (l *Listing) find(epoch uint64, link string) *Reserve {
	if i := slices.IndexFunc(l.Reserves, func(r Reserve) bool { return r.Epoch == epoch && r.Link == link }); i >= 0 {
		return &l.Reserves[i]
	}
	return nil
}

func (l *Listing) noteOrdered(r *Reserve) {
	if r != nil && r.State == Held {
		r.State = Ordered
		l.Waiting++
	}
}

// seal returns an epoch's verified seal, and forgets those before the oldest.
func (d *Desk) seal(ctx context.Context, epoch, oldest uint64) (*wire.Seal, error) {
	d.mu.Lock()
	seal := d.seals[epoch]
	d.mu.Unlock()
	if seal != nil {
		return seal, nil
	}
	p, err := d.client.Seal(ctx, epoch)
	if err != nil {
		return nil, fmt.Errorf("epoch %d: %w", epoch, err)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.seals, func(e uint64, _ *wire.Seal) bool { return e < oldest })
	d.seals[epoch] = &p.Seal
	return &p.Seal, nil
}

// Check says why a listing has nothing of a link, if the accord is the reason. The link may be empty, for any.
func (d *Desk) Check(l *Listing, link string) error {
	a := d.client.Self.Accord()
	if links := a.Directory().NamesSince(wire.Tap, 0); link != "" && !slices.Contains(links, link) {
		return fmt.Errorf("there is no link %q: the accord has %s", link, evidence.ListNames(links))
	}
	if l.Oldest == l.Open && a.InForce(l.Open).Policy.Hold == 0 {
		return ErrNoHold
	}
	return nil
}

// Open orders a link's reserve of one epoch or, if epoch is 0, of every held epoch. It returns those
// reserves as they then are, even if the replicas refuse some. An order that they take is in one of the next two seals.
func (d *Desk) Open(ctx context.Context, link string, epoch uint64) (reserves []Reserve, _ error) {
	l, err := d.List(ctx)
	if err != nil {
		return nil, err
	}
	switch err := d.Check(l, link); {
	case err != nil:
		return nil, err
	case l.Oldest == l.Open || epoch >= l.Open:
		return nil, fmt.Errorf("epoch %d is not sealed, and has no reserves yet", max(epoch, l.Open))
	case epoch > 0 && epoch < l.Oldest:
		return nil, fmt.Errorf("epoch %d is no longer held: the oldest that can be opened is %d", epoch, l.Oldest)
	}
	var chosen []*Reserve
	for i := range l.Reserves {
		if r := &l.Reserves[i]; r.Link == link && (epoch == 0 || r.Epoch == epoch) {
			chosen = append(chosen, r)
		}
	}
	refusals, err := d.order(ctx, l, chosen)
	if !slices.ContainsFunc(chosen, func(r *Reserve) bool { return r.State != None }) {
		err = fmt.Errorf("%s was too quiet to have a reserve, which would single out its users", link)
	}
	for _, r := range chosen {
		reserves = append(reserves, *r)
	}
	return reserves, errors.Join(refusals, err)
}

// order places the orders for some of a listing's reserves, apart from those with nothing to open. It does so again
// for one that is ordered, since that may be the word of one replica. After an error, any may have been placed.
func (d *Desk) order(ctx context.Context, l *Listing, reserves []*Reserve) (refusals, _ error) {
	var orders []wire.Fact
	for _, r := range reserves {
		if r.State == None || r.State == Opened {
			continue
		}
		seal, draw, err := d.client.Drawn(ctx, r.Epoch)
		if errors.Is(err, quorum.ErrNotYet) && d.hasExpired(ctx, r.Epoch) {
			refusals = errors.Join(refusals, fmt.Errorf("epoch %d is no longer held", r.Epoch))
			continue
		} else if errors.Is(err, quorum.ErrNotYet) {
			refusals = errors.Join(refusals, fmt.Errorf("epoch %d is not drawn yet, so its reserves are not fixed: order it once it is", r.Epoch))
			break // Nor is any later one.
		} else if err != nil {
			return nil, fmt.Errorf("epoch %d: %w", r.Epoch, err)
		}
		o := evidence.NewOrder(d.client.Self.Accord(), seal, draw, r.Link)
		d.client.Self.Sign(o)
		orders = append(orders, o)
	}
	d.ordering.Lock()
	defer d.ordering.Unlock()
	orders, release, unbooked, err := d.book(ctx, orders, l.Open)
	if err != nil {
		return nil, err
	}
	refusals = errors.Join(refusals, unbooked)
	results, err := d.client.Submit(ctx, orders...)
	if err == nil {
		release()
	}
	for i, result := range results {
		if o := orders[i].(*wire.Order); result == nil {
			l.noteOrdered(l.find(o.Draw.Epoch, o.Link))
		} else {
			refusals = errors.Join(refusals, fmt.Errorf("epoch %d: %w", o.Draw.Epoch, result))
		}
	}
	return refusals, err
}

// hasExpired reports whether an epoch is known to be held no longer. The replicas may then give its seal without its draw.
func (d *Desk) hasExpired(ctx context.Context, epoch uint64) bool {
	sealed, err := d.client.LastSealed(ctx)
	return err == nil && epoch <= d.client.Self.Accord().Unheld(sealed)
}

// book returns those of some orders that have a place in the open epoch's quota.
func (d *Desk) book(ctx context.Context, orders []wire.Fact, open uint64) (
	booked []wire.Fact, release func(), refusals, _ error,
) {
	var keys []string
	for _, o := range orders {
		keys = append(keys, o.Key())
	}
	if len(keys) == 0 {
		return nil, func() {}, nil, nil
	}
	quota := evidence.FollowUpQuota(d.client.Self.Accord().InForce(open).Policy)
	keys, release, err := d.client.BookOrders(ctx, keys, quota)
	for _, o := range orders {
		if slices.Contains(keys, o.Key()) {
			booked = append(booked, o)
			continue
		}
		refusals = errors.Join(refusals, fmt.Errorf(
			"epoch %d: %w: the quota of %d reserves for epoch %d is used up: order again after its seal",
			o.(*wire.Order).Draw.Epoch, quorum.ErrRejected, quota, open))
	}
	return booked, release, refusals, err
}
