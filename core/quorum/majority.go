package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// An Answer is what came of asking one replica.
type Answer[T any] struct {
	Value T
	Err   error
}

// AskEach calls ask for all the replicas at once, and delivers one answer for each. Unless there is only one, a replica
// that is unavailable is asked again for GiveUpAfter.
func AskEach[T any](ctx context.Context, replicas []string, ask func(replica string) (T, error)) <-chan Answer[T] {
	started, answers := time.Now(), make(chan Answer[T], len(replicas))
	for _, replica := range replicas {
		go func() {
			for {
				value, err := ask(replica)
				again := errors.Is(err, ErrUnavailable) && time.Since(started) < GiveUpAfter
				if !again || len(replicas) == 1 || !sleep.For(ctx, retryAfter(started)) {
					answers <- Answer[T]{value, err}
					return
				}
			}
		}()
	}
	return answers
}

// FromMajority is [AskEach] with a client that is pinned to each replica, and returns the first majority's answers.
// If two replicas refuse, as with ErrNotYet, it returns the refusal. A pinned client has only the one replica to ask.
func FromMajority[T any](caller context.Context, c *Client, ask func(context.Context, *Client) (T, error)) ([]T, error) {
	ctx, cancel := context.WithCancel(caller)
	defer cancel()
	answers := AskEach(ctx, c.Replicas, func(replica string) (T, error) { return ask(ctx, c.Pinned(replica)) })
	var values []T
	var errs []error
	majority, refusals := len(c.Replicas)/2+1, 0
	for len(values) < majority {
		a := <-answers
		if a.Err == nil {
			values = append(values, a.Value)
			continue
		}
		if !errors.Is(a.Err, ErrUnavailable) {
			refusals++
		}
		if refusals == 2 || len(c.Replicas) == 1 {
			return nil, a.Err
		}
		errs = append(errs, fmt.Errorf("%v", a.Err)) // not wrapped, so that one replica's refusal does not count
		if len(errs) > len(c.Replicas)-majority {
			return nil, unavailable(caller, errs)
		}
	}
	return values, nil
}

// CallMajority is [FromMajority] for one [Call] to each replica.
func CallMajority[T any](ctx context.Context, c *Client, try attempt[T]) ([]T, error) {
	return FromMajority(ctx, c, func(ctx context.Context, r *Client) (T, error) { return Call(ctx, r, try) })
}

// Twice writes something to a majority of the replicas, and returns their names. write must be idempotent, and return the run of
// the replica that acknowledged it. A run is a random number that names a process. Twice leaves slow calls running.
//
// One acknowledgement from each would not do. A replica could acknowledge, lose its disk, and catch up from others that the write
// has yet to reach. So Twice asks again, until there was one moment at which a majority had all acknowledged and were all still
// running. A replica that catches up after that moment is sure to copy the write.
func Twice(ctx context.Context, replicas []string, write func(ctx context.Context, replica string) (run uint64, _ error)) ([]string, error) {
	// Moments are counted in answers. A replica's run is known to have held the write from one moment until another.
	type holder struct {
		run         uint64
		from, until int
		asked       int // the moment at which its call began, or -1 if it has none under way
	}
	type answer struct {
		replica int
		run     uint64
		err     error
	}
	holders, errs := make([]holder, len(replicas)), make([]error, len(replicas))
	answers, majority := make(chan answer, len(replicas)), len(replicas)/2+1
	ask := func(i, now int) {
		holders[i].asked = now
		go func() {
			run, err := write(ctx, replicas[i])
			answers <- answer{i, run, err}
		}()
	}
	for i := range replicas {
		ask(i, 0)
	}
	for now, newest, failed := 1, 0, 0; failed <= len(replicas)-majority; now++ {
		a := <-answers
		if h := &holders[a.replica]; a.err != nil || a.run == 0 {
			failed++
			errs[a.replica] = fmt.Errorf("%s: %v", replicas[a.replica], cmp.Or(a.err, errors.New("it has not caught up")))
		} else if a.run == h.run {
			h.until, h.asked = h.asked, -1
		} else {
			*h, newest = holder{run: a.run, from: now, asked: -1}, now
		}
		acknowledged := 0
		for _, moment := range holders {
			var names []string
			for i, h := range holders {
				if h.run != 0 && h.from <= moment.from && moment.from <= h.until {
					names = append(names, replicas[i])
				}
			}
			if len(names) >= majority {
				return names, nil
			}
			if moment.run != 0 {
				acknowledged++
			}
		}
		for i, h := range holders {
			if acknowledged >= majority && h.asked < 0 && h.until < newest {
				ask(i, now)
			}
		}
	}
	return nil, unavailable(ctx, errs)
}

// AgreedStatus returns the Sealed, Published, Frozen and Released that two of a majority of the replicas report.
func (c *Client) AgreedStatus(ctx context.Context) (Status, error) {
	all, err := FromMajority(ctx, c, func(ctx context.Context, r *Client) (Status, error) { return r.Status(ctx) })
	if err != nil {
		return Status{}, err
	}
	var sealed, published, frozen, released []uint64
	for _, s := range all {
		sealed, published = append(sealed, s.Sealed), append(published, s.Published)
		frozen, released = append(frozen, s.Frozen), append(released, s.Released)
	}
	return Status{
		Sealed: wire.Seconded(sealed), Published: wire.Seconded(published),
		Frozen: wire.Seconded(frozen), Released: wire.Seconded(released),
	}, nil
}

// AgreedLinks is like [Client.Links], but asks a majority of the replicas: see [AgreeOnLinks].
func (c *Client) AgreedLinks(ctx context.Context) ([]Link, error) {
	listings, err := FromMajority(ctx, c, func(ctx context.Context, replica *Client) ([]Link, error) { return replica.Links(ctx) })
	if err != nil {
		return nil, err
	}
	return AgreeOnLinks(c.Self.Accord(), listings), nil
}

// AgreeOnLinks merges one or more replicas' listings into one link for each of the accord's taps. Each field has the
// highest value that two of the listings reach. So among three or more, one liar can neither raise nor lower it.
// A retired tap has a link for as long as two of the listings have it.
func AgreeOnLinks(a *wire.Accord, listings [][]Link) (links []Link) {
	for _, tap := range a.Directory().NamesSince(wire.Tap, 0) {
		lanes, silences, gaps, declared := make([]uint64, len(listings)), make([]time.Duration, len(listings)), 0, 0
		var stated []wire.Running
		var running wire.Running // as two of them state it
		for i, listed := range listings {
			if at := slices.IndexFunc(listed, func(l Link) bool { return l.Tap == tap }); at >= 0 {
				lanes[i], silences[i] = listed[at].Lane, listed[at].Silence
				declared++
				if len(listings) == 1 || slices.Contains(stated, listed[at].Running) {
					running = listed[at].Running
				}
				stated = append(stated, listed[at].Running)
				if listed[at].Gap {
					gaps++
				}
			}
		}
		_, retired := a.Retirement(tap)
		_, original := a.InForce(0).Node(tap)
		if (retired || !original) && declared < min(2, len(listings)) {
			continue
		}
		link := Link{Tap: tap, Lane: wire.Seconded(lanes), Gap: gaps >= min(2, len(listings)), Silence: wire.Seconded(silences), Running: running}
		links = append(links, link)
	}
	return links
}
