package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// This file says whether a replica is well. A disk that hangs, or a firewall that lets calls only in, causes no error that a
// replica could report. So it is well only if it has lately done its work: copied facts from a majority, and synced ledger time.

const (
	// lately is long enough for a round of copying to fail once, and for the next to succeed.
	lately = rpc.AnswerTimeout + 3*time.Second
	// archivingTime is ample for any replica to have had its turn at archiving an epoch.
	archivingTime = time.Minute
)

// health is the part that answers health checks.
type health struct {
	*base
	copier *copier
	losses *losses
	counts *rules.VoteCountCache

	needed atomic.Pointer[[]wire.Key] // the withdrawn keys that are let in: see deadkeys.go
	closed []wire.Key                 // those whose connections it has closed; only cutOffWithdrawn uses it

	ticked   vital
	archived vital // or had nothing to archive
}

func (h *health) start(t *tasks) {
	t.repeat("watching its health", time.Second/2, h.watchVitals())
	t.repeat("cutting off withdrawn keys", time.Second, h.cutOffWithdrawn)
}

// A vital is the uptime at which some work was last done.
type vital struct{ at atomic.Int64 }

func (v *vital) note(now time.Duration)              { v.at.Store(int64(now)) }
func (v *vital) age(now time.Duration) time.Duration { return now - time.Duration(v.at.Load()) }

// watchVitals returns the task that notes what other tasks cannot, since they would be the ones that hang.
func (h *health) watchVitals() task {
	var archived uint64
	var now time.Duration
	return func(_ context.Context, state rules.State) error {
		if later := h.clock.Now(); later != now {
			now = later
			h.ticked.note(h.uptime())
		}
		next := state.LastArchived() + 1
		if next != archived+1 || !state.MayArchive(next, h.counts.Get(state, next)) {
			h.archived.note(h.uptime())
		}
		archived = next - 1
		return nil
	}
}

// checkWorking returns an error unless the replica has lately done its work.
func (h *health) checkWorking() error {
	state := h.local()
	if seal := state.Seal(state.LastSealed()); seal != nil {
		if err := state.Accord.CheckVersion(seal); err != nil { // It can then endorse nothing.
			return fmt.Errorf(`%w, so the ledger never took that: see "A lying replica" in docs/operate/replicas.md`, err)
		}
	}
	if h.copier.worked.age(h.uptime()) > lately {
		return errors.New("it cannot copy and save the facts of a majority of the replicas: check that they run, that it can dial them, and that its disk answers")
	}
	if h.ticked.age(h.uptime()) > lately {
		return errors.New("its ledger time stands still: check that its disk answers, and that a majority of the replicas is ready")
	}
	return nil
}

// answer answers the questions of package ledger, which come as health checks.
func (h *health) answer(question string) bool {
	if other, ok := strings.CutPrefix(question, ledger.AskWorksWithout); ok {
		return h.worksWithout(other)
	}
	if name, ok := strings.CutPrefix(question, ledger.AskWithdrawn); ok {
		n, _ := h.self.Accord().Directory().Node(name)
		return h.local().KeyWithdrawn(n)
	}
	switch question {
	case ledger.AskEvidenceKept:
		return h.losses.reported() == 0
	case ledger.AskArchiving:
		return h.archived.age(h.uptime()) < archivingTime
	}
	return false
}

// worksWithout tries whether this replica can sync its disk now, and copy from a majority that lacks the named ones.
func (h *health) worksWithout(others ...string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), ledger.WorksWithin)
	defer cancel()
	a, ticked := h.self.Accord(), h.clock.Changed()
	if h.local().DoubtsItsDisk() { // Ledger time may be standing still, but each bookmark takes a sync too.
		ticked = h.copier.guard.bookmark.Load().replaced
	}
	replicas := a.Replicas()
	copied := make(chan bool, len(replicas))
	for _, name := range replicas {
		go func() {
			run, err := h.runIfReady(), error(nil)
			if name != h.self.Name && !slices.Contains(others, name) {
				run, err = h.copier.copyPeer(ctx, name, 0)
			}
			copied <- !slices.Contains(others, name) && err == nil && run != 0
		}()
	}
	for reached, left := 0, len(replicas); reached < a.Majority() || ticked != nil; {
		select {
		case ok := <-copied:
			if ok {
				reached++
			}
			left--
			if reached+left < a.Majority() {
				return false
			}
		case <-ticked:
			ticked = nil
		case <-ctx.Done():
			return false
		}
	}
	return true
}
