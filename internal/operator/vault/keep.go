package vault

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/internal/operator/drawn"
)

// This file keeps what the vault reveals until it has matched: for "tapseal explain", and to hand it in again if every
// replica loses it. See package drawn.

const (
	drawnFolder = "drawn"
	// checksumsMarker is an empty file in the data folder, made once the cases of earlier formats have all been written again.
	checksumsMarker = "drawn-has-checksums"
	// The cases get a fiftieth of the vault's space, which is less than it keeps free, and at most mostDrawn bytes.
	drawnShare = 50
	mostDrawn  = 1 << 30
	// mostUnkept is how many bytes of cases may wait for a slow disk, by [wire.Accord.OpeningWeight]. Any more are not kept.
	mostUnkept = 64 << 20
)

var errSlowDisk = errors.New("too many are waiting for the disk")

// DrawnFolder returns where in a node's data folder a vault keeps its cases.
func DrawnFolder(dataDir string) string { return filepath.Join(dataDir, drawnFolder) }

// CasesHaveChecksums reports whether a case in a data folder that lacks its checksum must be damaged.
func CasesHaveChecksums(dataDir string) bool {
	_, err := disk.Folder(dataDir).Size(checksumsMarker)
	return err == nil
}

// openDrawn gives the vault its store of cases.
func (v *Vault) openDrawn() {
	limit := int64(mostDrawn)
	if _, total, err := v.store.Free(); err == nil {
		limit = min(limit, total/drawnShare)
	}
	if v.capacity > 0 {
		limit = min(limit, v.capacity/drawnShare)
	}
	v.drawn = drawn.NewStore(nodedisk.Of(v.self, drawnFolder), v.self.Secrets, limit)
	v.self.Gauge("vault_drawn_exchanges", "Revealed exchanges that are kept, because they have failed or have no verdict yet.",
		func() float64 { cases, _ := v.drawn.Stats(); return float64(cases) })
	v.self.Counter("vault_drawn_evicted_total", "Those that were dropped for want of space, and can no longer be explained.",
		func() float64 { _, evicted := v.drawn.Stats(); return float64(evicted) })
}

// keep stores the exchange of some openings here and on its keepers, before they are handed in. It waits only briefly,
// so that a slow disk cannot make a reveal late. The result is closed once this vault's own write is over.
func (w *epochWork) keep(ctx context.Context, opened map[*task]*link.Opening) (kept <-chan struct{}) {
	k, byIndex := &drawn.Case{Epoch: w.epoch}, map[uint32]*link.Opening{}
	for t, o := range opened {
		k.Challenges, byIndex[t.Index] = append(k.Challenges, drawn.Challenge{Index: t.Index}), o
	}
	if len(opened) == 0 {
		return nil
	}
	slices.SortFunc(k.Challenges, func(a, b drawn.Challenge) int { return int(a.Index) - int(b.Index) })
	joint, size := link.Join(byIndex), int64(blobSize(opened))
	k.Exchange, k.Answer = joint.Exchange, joint.Answer
	kept = w.inBackground(&w.unkept, size, func() error { return w.drawn.Keep(k) })
	copied := w.inBackground(&w.uncopied, size, func() error {
		name := drawn.Name{Epoch: k.Epoch, Index: k.Challenges[0].Index}
		w.spread(context.WithoutCancel(ctx), name, int(size), func() []byte { return k.Encrypt(w.self.Secrets) })
		return nil
	})
	waiting, cancel := context.WithTimeout(ctx, w.step/2)
	defer cancel()
	for _, write := range []<-chan struct{}{kept, copied} {
		select {
		case <-write:
		case <-waiting.Done():
		}
	}
	return kept
}

// keepPosted adds to the cases of some postings what a tap has encrypted of them, here and on their keepers.
func (w *epochWork) keepPosted(ctx context.Context, postings []posting, encrypted map[uint32][]byte) {
	for _, p := range postings {
		for _, t := range p.tasks {
			if blob := encrypted[t.Index]; blob != nil && p.kept != nil {
				added := w.inBackground(&w.unkept, int64(len(blob)), func() error {
					<-p.kept
					return w.drawn.AddPosted(w.epoch, t.Index, blob)
				})
				size := 2 * len(blob)
				w.inBackground(&w.uncopied, int64(min(size, largeCase)), func() error { // A larger one waits on disk.
					<-added
					w.spread(context.WithoutCancel(ctx), w.drawn.NameOf(w.epoch, t.Index), size, func() []byte {
						file, _ := w.drawn.File(w.epoch, t.Index) // It may have matched already.
						return file
					})
					return nil
				})
			}
		}
	}
}

// inBackground starts a write of so many bytes of a case, and closes its result when that is over. backlog counts
// the weight of such writes.
func (w *epochWork) inBackground(backlog *atomic.Int64, size int64, write func() error) <-chan struct{} {
	over, weight := make(chan struct{}), w.self.Accord().OpeningWeight(int(size))
	go func() {
		defer close(over)
		defer backlog.Add(-weight)
		err := errSlowDisk
		if backlog.Add(weight) <= mostUnkept {
			err = write()
		}
		if err != nil {
			w.keepFailures.Do(func() {
				w.self.Log.Warn("cannot keep a sample, so its verdict cannot be explained", "epoch", w.epoch, "err", err)
			})
		}
	}()
	return over
}

// restore hands a tap those of the lost openings that this vault has. After a failure, the next round tries again.
func (v *Vault) restore(ctx context.Context, j ledger.Judgments) {
	ctx, cancel := context.WithTimeout(ctx, quorum.CallTimeout)
	defer cancel()
	for _, lost := range j.Lost {
		if blob := v.drawn.Posted(lost.Epoch, lost.Index, lost.Hash); blob != nil {
			request := &replicapb.EncryptedOpenings{Blobs: map[uint32][]byte{lost.Index: blob}}
			if _, err := j.Tap.Restore(ctx, request); err != nil {
				return
			}
		}
	}
}

// followVerdicts passes the taps' verdicts to the store of cases, until ctx ends.
func (v *Vault) followVerdicts(ctx context.Context) {
	if err := v.drawn.Load(); err != nil {
		v.self.Log.Warn("cannot read some samples that were kept", "err", err)
	}
	close(v.casesRead)
	if v.drawn.Upgraded() {
		_ = disk.WriteUnsynced(nodedisk.Of(v.self), checksumsMarker, nil) // The next start tries again.
	}
	// A disk that hangs on a write must not stop lost openings from being restored.
	verdicts := make(chan map[uint64][]evidence.Reason)
	var recording sync.WaitGroup
	defer recording.Wait()
	defer close(verdicts)
	recording.Go(func() { v.recordVerdicts(verdicts) })
	// One tap may lag another.
	for client := ledger.New(v.self); sleep.Beat(ctx, time.Second); client.AskAnother() {
		epochs := v.drawn.Unjudged()
		if len(epochs) == 0 {
			continue
		}
		judgments, _ := client.Judgments(ctx, epochs...) // After a failure, the next round asks again.
		v.restore(ctx, judgments)
		select {
		case verdicts <- judgments.Verdicts:
		default:
		}
	}
}

func (v *Vault) recordVerdicts(rounds <-chan map[uint64][]evidence.Reason) {
	var failing bool
	for verdicts := range rounds {
		err := v.drawn.Judge(verdicts)
		if err != nil && !failing {
			v.self.Log.Warn("cannot record verdicts; retrying", "err", err)
		}
		failing = err != nil
	}
}
