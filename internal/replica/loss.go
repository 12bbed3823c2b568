package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/raftkv"
	"github.com/tapseal/tapseal/internal/sleep"
	pb "github.com/tapseal/tapseal/proto/replicapb"
)

// Once a majority of the replicas' disks is lost, nobody knows which roots were published, and the accord
// must never publish again. Replicas see for themselves that disks are empty or damaged. They cannot see
// that a majority were restored from old copies, so the office keeps reminding each of them of the last seal
// that it accepted. A replica whose ledger lacks that seal writes lostKey, which stops every replica for good.

const (
	lostKey = "lost"
	// reminderWait is how long a replica that has just caught up waits for the office's reminder before it
	// cosigns without one. It cannot wait for ever, because epochs must be published while the office is down.
	reminderWait = 2 * time.Second

	lossRemedy = `if the accord is new, run "tapseal genesis" for each replica; otherwise put back the replicas' own disks, ` +
		`never older copies, or have the office and the operator accept the loss with "tapseal loss" (see docs/runbook.md)`
)

// rolledBack returns an error if the ledger records that it was found to be an old copy.
func (b book) rolledBack() error {
	if e, ok := b.Get(lostKey); ok {
		return fmt.Errorf(`%w: a majority of the replicas' disks went back in time: %s; `+
			`the office and the operator must accept the loss with "tapseal loss" (see docs/runbook.md)`, ledger.ErrHistoryLost, e.Value)
	}
	return nil
}

// lost returns an error that wraps [ledger.ErrHistoryLost] and says what to do, if this replica knows of a loss.
func (r *replica) lost() error {
	for _, err := range []error{r.ledger.Err(), r.lanes.Err()} {
		if errors.Is(err, raftkv.ErrDisksLost) || errors.Is(err, lanes.ErrDisksLost) {
			return fmt.Errorf("%w: a majority of the replicas' disks are empty or damaged: %s", ledger.ErrHistoryLost, lossRemedy)
		}
	}
	return r.local().rolledBack()
}

// contradiction says how the book differs from a seal that was once published, or returns "" if it does not.
// The book must have been read after that seal was published.
func (b book) contradiction(accepted *audit.Seal) string {
	epoch, root := accepted.Epoch, accepted.Root()
	if epoch > b.published() {
		return fmt.Sprintf("the office accepted epoch %d, and the ledger has published only %d", epoch, b.published())
	}
	held := root
	if seal := b.seal(epoch); seal != nil {
		held = seal.Root()
	} else if summary := get[audit.Summary](b, epochKey("archive", epoch)); summary != nil {
		held = summary.Root
	}
	if held != root {
		return fmt.Sprintf("epoch %d had the root %s, and now has %s", epoch, root, held)
	}
	return ""
}

// Remind compares the ledger with the last seal that the office accepted, if there is one.
// The office cannot stop the replicas on its own word: the seal must bear a replica's signature.
func (s service) Remind(ctx context.Context, req *pb.Data) (*pb.Empty, error) {
	return answerNow(ctx, s, func(b book) (*pb.Empty, error) {
		if len(req.Data) > 0 {
			if err := s.checkAccepted(ctx, b, req.Data); err != nil {
				return nil, err
			}
		}
		s.allowCosigning()
		return new(pb.Empty), nil
	})
}

// checkAccepted stops the ledger, and returns why, if it contradicts an encoded seal.
func (r *replica) checkAccepted(ctx context.Context, b book, data []byte) error {
	accepted := new(audit.Seal)
	if err := audit.Unmarshal(data, accepted); err != nil {
		return rejected(err)
	}
	why := b.contradiction(accepted)
	if why == "" {
		return nil
	}
	if err := accepted.Verify(b.accord); err != nil {
		return rejected(err)
	}
	if err := r.commit(ctx, create(kv.Entry{Key: lostKey, Value: []byte(why)})); err != nil {
		return err
	}
	return r.local().rolledBack()
}

// awaitReminder gives the office reminderWait from when this replica can first answer it, and then lets cosigning begin.
func (r *replica) awaitReminder(ctx context.Context) {
	for {
		if _, err := r.read(ctx); err == nil {
			break
		}
		if !sleep.For(ctx, tickEvery/2) {
			return
		}
	}
	if sleep.For(ctx, reminderWait) {
		r.allowCosigning()
	}
}

// logLoss logs an error whenever this replica learns of a loss, until ctx ends.
func (r *replica) logLoss(ctx context.Context) {
	for logged := false; sleep.For(ctx, tickEvery); {
		err := r.lost()
		if err != nil && !logged {
			r.self.Log.Error("refusing to serve or publish", "reason", err)
		}
		logged = err != nil
	}
}

// predecessorFinding returns the transaction that records that this accord follows a loss, if one is due.
func (b book) predecessorFinding() []kv.Txn {
	loss := b.accord.Loss()
	if loss == nil {
		return nil
	}
	return b.find(&audit.Finding{Cause: audit.HistoryLost, Subject: "replicas", Epoch: 1, Count: loss.Epoch})
}

func (r *replica) reportPredecessor(ctx context.Context, b book) error {
	if txns := b.predecessorFinding(); len(txns) > 0 {
		return r.commit(ctx, txns...)
	}
	return nil
}
