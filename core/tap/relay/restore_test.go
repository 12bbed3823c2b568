package relay

import (
	"context"
	"crypto/sha256"
	"slices"
	"testing"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

func (f fakeReplica) Lost(context.Context, *pb.Empty) (*pb.LostOpenings, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	reply := new(pb.LostOpenings)
	for _, blob := range f.lost[f.name] {
		hash := sha256.Sum256([]byte(blob))
		reply.Openings = append(reply.Openings, &pb.OpeningRequest{Epoch: 1, Hash: hash[:]})
	}
	return reply, nil
}

func TestAVaultCanRestoreOnlyWhatTwoReplicasAskFor(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r, blobs := newRig(t), map[uint32][]byte{0: []byte("opening"), 1: []byte("weights")}
		r.after(func() {
			r.lost = map[string][]string{}
			for i, name := range r.vault.Self.Accord().Own().Names("replica") {
				r.lost[name], blobs[uint32(2+i)] = []string{"opening", name, name}, []byte(name)
			}
		})
		nodetest.Eventually(t, "a few rounds", func() bool {
			if j, _ := r.vault.Judgments(t.Context(), 1); len(j.Lost) > 0 {
				_, _ = j.Tap.Restore(t.Context(), &pb.EncryptedOpenings{Blobs: blobs})
			}
			r.mu.Lock()
			defer r.mu.Unlock()
			if slices.ContainsFunc(r.submitted, func(blob []byte) bool { return string(blob) != "opening" }) {
				t.Fatalf("the tap posted %q", r.submitted)
			}
			return len(r.submitted) >= 3
		})
		if r.logs.Load() > 0 {
			t.Error("the tap logged what a vault did")
		}
	})
}
