package checker

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/checker/kept"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/nodedisk"
)

// If every replica loses an opening, the vaults hand it in again, but a cheat's would not. So a checker keeps each
// opening that it has not found to match, still encrypted, until its epoch is archived.

const restoreEvery = 2 * time.Second

// keepUnlessMatched saves a blob, unless its rulings are all matches. It has none if the replay failed.
func (c *checker) keepUnlessMatched(r *wire.Reveal, blob []byte, rs rulings) {
	if len(rs) > 0 && !slices.ContainsFunc(rs, func(r ruling) bool { return r.reason != evidence.Replayed }) {
		return
	}
	folder, name := nodedisk.Of(c.self, kept.Folder), kept.Name(r.Epoch, r.Blob[:])
	if _, err := folder.Size(name); err == nil {
		return
	}
	if err := cmp.Or(disk.Make(folder), disk.Replace(folder, name, blob)); err != nil {
		c.self.Log.Warn("cannot keep a spare copy of an opening", "epoch", r.Epoch, "error", err)
	}
}

// restoreOpenings gives the replicas those kept openings that they have lost, and deletes the rest in time.
func (c *checker) restoreOpenings(ctx context.Context) {
	folder := nodedisk.Of(c.self, kept.Folder)
	for replicas := ledger.NewWary(c.self); sleep.Beat(ctx, restoreEvery); replicas.AskAnother() {
		names, _ := folder.List() // After any error, the next round tries again.
		if len(names) == 0 {
			continue
		}
		archived, _ := replicas.LastArchived(ctx)
		for _, name := range names {
			if name < kept.Name(archived+1, nil) {
				_ = folder.Remove(name)
			}
		}
		lost, _ := quorum.Call(ctx, replicas.Client, func(ctx context.Context, r pb.ReplicaClient) (*pb.LostOpenings, error) {
			return r.Lost(ctx, new(pb.Empty))
		})
		for _, o := range lost.GetOpenings() {
			blob, _ := disk.ReadFile(folder, kept.Name(o.Epoch, o.Hash))
			if hash := sha256.Sum256(blob); slices.Equal(hash[:], o.Hash) {
				if _, err := replicas.Reveal(ctx, o.Epoch, quorum.Opening{Index: o.Index, Blob: blob}); err != nil {
					break
				}
			}
		}
	}
}
