package member

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/proto/memberpb"
)

// Raft is safe only if a member remembers two kinds of promise: the entries it acknowledged and
// the votes it gave. A member on an old disk has forgotten some, and cannot tell. But each was
// made to another member, which had stored the entry or the term before it asked. So before it
// takes any part, a starting member
//
//   - asks ALL the others how far their logs reach. A majority will not do: the only other holder
//     of an entry may be the member left out.
//   - asks them all again, and starts over if any has restarted. Otherwise an entry could dodge
//     the survey, by being copied to a member already asked and wiped from one not yet asked.
//   - takes the most advanced image for its own, which holds every entry that was committed or
//     that a leader may yet commit on the strength of its acknowledgement.
//   - records the highest term it heard of as one in which it has voted, for itself.

const (
	guardRetry = 50 * time.Millisecond
	// stallLimit is how long a peer may send nothing. A copy may take any time while it moves.
	stallLimit = 3 * time.Second
)

var errNoGenesis = errors.New(`no replica holds a genesis: run "tapseal genesis" if the accord is new, and otherwise bring back the replicas' own disks, not older copies`)

// guard returns true once the member's file and memory hold all that it may have promised, and
// false if ctx ends first.
func (m *Member) guard(ctx context.Context) bool {
	began := time.Now()
	for {
		err := m.recoverPromises(ctx)
		if err == nil {
			m.metrics.guardSeconds.Set(time.Since(began).Seconds())
			return true
		}
		m.setStatus(status{err: fmt.Errorf("%w: starting: %w", ErrUnavailable, err)})
		if !node.Sleep(ctx, guardRetry) {
			return false
		}
	}
}

func (m *Member) recoverPromises(ctx context.Context) error {
	first, err := m.survey(ctx)
	if err != nil {
		return err
	}
	second, err := m.survey(ctx)
	if err != nil {
		return err
	}
	im := *m.held.Load()
	donor, best, term := m.self.Name, im.last(), im.term
	for i, p := range second {
		name := m.names[i]
		if p.Life != first[i].Life {
			return fmt.Errorf("%s restarted", name)
		}
		term = max(term, p.Term)
		if last := (position{p.LastTerm, p.LastIndex}); last.compare(best) > 0 {
			donor, best = name, last
		}
	}
	if best.index == 0 {
		return errNoGenesis
	}
	if donor != m.self.Name {
		if im, err = m.fetch(ctx, donor); err != nil {
			return fmt.Errorf("copying from %s: %w", donor, err)
		}
		if im.last().compare(best) < 0 {
			return fmt.Errorf("%s went backwards", donor)
		}
	}
	im = im.applyTo(im.commit, nil)
	im.term, im.vote = max(term, im.term), m.id
	if err := m.disk.rewrite(im); err != nil {
		node.Sleep(ctx, diskRetry) // do not copy the ledger twenty times a second onto a full disk
		return err
	}
	m.held.Store(&im)
	m.self.Log.Info("ledger guard passed", "from", donor, "term", im.term, "index", im.last().index)
	return nil
}

// survey returns every member's position, in the order of their names.
func (m *Member) survey(ctx context.Context) ([]*memberpb.PositionReply, error) {
	ctx, cancel := context.WithTimeout(ctx, stallLimit)
	defer cancel()
	replies := make([]*memberpb.PositionReply, len(m.names))
	errs := make([]error, len(m.names))
	var group sync.WaitGroup
	for i, name := range m.names {
		group.Go(func() {
			if replies[i], errs[i] = m.ask(ctx, name); errs[i] != nil {
				errs[i] = fmt.Errorf("waiting for %s (start it, with an empty folder if need be): %w", name, errs[i])
			}
		})
	}
	group.Wait()
	return replies, errors.Join(errs...)
}

func (m *Member) ask(ctx context.Context, name string) (*memberpb.PositionReply, error) {
	if name == m.self.Name {
		return service{m: m}.Position(ctx, nil)
	}
	p, err := m.peer(name).Position(ctx, &memberpb.PositionRequest{})
	if err == nil && !bytes.Equal(p.Cluster, m.cluster) {
		return nil, errors.New("it serves another accord")
	}
	return p, err
}

// fetch copies a member's image.
func (m *Member) fetch(ctx context.Context, name string) (image, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(stallLimit, cancel)
	defer stalled.Stop()
	stream, err := m.peer(name).Image(ctx, &memberpb.ImageRequest{})
	if err != nil {
		return image{}, err
	}
	return readImage(&chunkReader{next: func() (*memberpb.Chunk, error) {
		stalled.Reset(stallLimit)
		return stream.Recv()
	}})
}

type chunkReader struct {
	next func() (*memberpb.Chunk, error)
	left []byte
}

func (r *chunkReader) Read(p []byte) (int, error) {
	for len(r.left) == 0 {
		c, err := r.next()
		if err != nil {
			return 0, err
		}
		r.left = c.Data
	}
	n := copy(p, r.left)
	r.left = r.left[n:]
	return n, nil
}
