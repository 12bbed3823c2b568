package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/audit"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// The saved evidence can be read only while a majority of replicas runs, and a liar can stop that. So as soon as an
// epoch has a failed verdict, which is a mismatch or a missed reveal, each replica writes the epoch's whole bundle to a file
// of its own, and keeps that for ever. Reading it takes neither the ledger nor another replica.
//
// A replica writes the file before it tells a checker that the verdict's second vote is saved, before it shows the verdict
// to a reader, and otherwise within a second.

// failureFile is the format of the name of an epoch's saved bundle.
const failureFile = "failed-%010d.bundle"

// savedFailures is the state of the files of bundles.
type savedFailures struct {
	writing sleep.Mutex

	// due has the epochs whose files may lack a saved vote that is not for a match. Each value is a new pointer, which
	// only serves to tell whether the epoch was marked again while its file was being written.
	due sync.Map

	written sync.Map // the epochs that this process knows to have a file
}

// note marks an epoch as due if f, which has gone into the saved evidence, is a vote that is not for a match.
func (s *savedFailures) note(f audit.Fact) {
	if epoch, failing := failingVote(f); failing {
		s.due.Store(epoch, new(byte))
	}
}

// failingVote reports whether f is a vote that is not for a match, and if so gives its epoch.
func failingVote(f audit.Fact) (epoch uint64, _ bool) {
	if v, ok := f.(*audit.Vote); ok && v.Reason.Outcome() != audit.Match {
		return v.Epoch, true
	}
	return 0, false
}

// saveProof returns nil once each epoch in which one of some saved votes may have completed a failed verdict has its file.
func (r *replica) saveProof(ctx context.Context, facts []audit.Fact) error {
	epochs := map[uint64]bool{}
	for _, f := range facts {
		epoch, failing := failingVote(f)
		if _, written := r.evidence.failures.written.Load(epoch); failing && !written {
			epochs[epoch] = true
		}
	}
	if len(epochs) == 0 {
		return nil
	}
	r.evidence.failures.writing.Lock()
	defer r.evidence.failures.writing.Unlock()
	for epoch := range epochs {
		if err := r.saveFailure(ctx, r.forListing(), epoch); err != nil {
			return err
		}
	}
	return nil
}

// saveFailures brings the files up to date with the saved votes. It costs nothing while every vote is for a match.
func (r *replica) saveFailures(ctx context.Context) (errs error) {
	ctx, cancel := context.WithTimeout(ctx, readLimit)
	defer cancel()
	r.evidence.failures.writing.Lock()
	defer r.evidence.failures.writing.Unlock()
	for epoch, mark := range r.evidence.failures.due.Range {
		err := r.saveFailure(ctx, r.forListing(), epoch.(uint64))
		if err == nil {
			r.evidence.failures.due.CompareAndDelete(epoch, mark) // A vote that came meanwhile has left another mark.
		}
		errs = errors.Join(errs, err)
	}
	return errs
}

func (r *replica) saveFailure(ctx context.Context, state rules.State, epoch uint64) (err error) {
	defer r.haltOnPanic(&err) // One epoch's garbage must not keep the others from being saved.
	if !state.HasSavedFailure(epoch) {
		return nil
	}
	folder, name, bundle := nodedisk.Of(r.self), fmt.Sprintf(failureFile, epoch), new(audit.Bundle)
	data, err := disk.ReadFile(folder, name)
	if err != nil && !disk.Classify(err).NeedsRepair() {
		return err
	}
	if audit.Unmarshal(data, bundle) != nil || state.AddSaved(epoch, bundle.Challenges) {
		data, err = r.bundle(ctx, state, epoch)
		if err != nil {
			return fmt.Errorf("saving the evidence of a failed verdict in epoch %d: %w", epoch, err)
		}
		if err := disk.Replace(folder, name, data); err != nil {
			return err
		}
	}
	r.evidence.failures.written.Store(epoch, nil)
	return nil
}

func (s service) Failures(context.Context, *pb.Empty) (*pb.EpochList, error) {
	names, err := nodedisk.Of(s.self).List()
	reply := new(pb.EpochList)
	for _, name := range names {
		var epoch uint64
		if _, err := fmt.Sscanf(name, "failed-%d.bundle", &epoch); err == nil && name == fmt.Sprintf(failureFile, epoch) {
			reply.Epochs = append(reply.Epochs, epoch)
		}
	}
	return reply, toStatus(err)
}

func (s service) Failure(req *pb.Epoch, out grpc.ServerStreamingServer[pb.Data]) error {
	data, err := inQueue(out.Context(), &s.queue, rules.State{}, func(rules.State) (*[]byte, error) {
		data, err := disk.ReadFile(nodedisk.Of(s.self), fmt.Sprintf(failureFile, req.Epoch))
		if err != nil && disk.Classify(err) == disk.Absent {
			err = fmt.Errorf("%w: no failed verdict of epoch %d is saved", rules.ErrNotYet, req.Epoch)
		}
		return &data, err
	})
	if err != nil {
		return toStatus(err)
	}
	return sendChunks(out, *data)
}
