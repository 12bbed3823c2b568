package relay

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// A reveal names one encrypted opening, which nobody can make again. So the vaults keep what Open returns until the
// verdict. If every replica loses it, a vault hands it to any tap. The tap posts only bytes whose hash the replicas
// have asked for, so the vault can choose nothing but the round.

const restoreEvery = 2 * time.Second

// A lostOpening is one that the replicas have asked for.
type lostOpening struct {
	*pb.OpeningRequest
	blob []byte // nil until a vault has handed it in
}

// restoreLost posts what the vaults have handed back, and then asks what is still lost, until ctx ends.
func (r *Relay) restoreLost(ctx context.Context) {
	for client := quorum.New(r.self); sleep.Beat(ctx, restoreEvery); client.AskAnother() {
		r.mu.Lock()
		lost, reported := r.lost, r.majority(func(a reply) bool { return a.LostOpening > 0 })
		r.lost = nil
		r.mu.Unlock()
		for _, hash := range slices.SortedFunc(maps.Keys(lost), func(x, y wire.Hash) int {
			return bytes.Compare(x[:], y[:])
		}) {
			if o := lost[hash]; o.blob != nil {
				_, _ = client.Reveal(ctx, o.Epoch, quorum.Opening{Index: o.Index, Blob: o.blob}) // or it stays lost
			}
		}
		if reported {
			lost = r.fetchLost(ctx)
			r.update(func() { r.lost, r.restoring = lost, 0 })
		}
	}
}

// fetchLost returns the openings that two replicas call lost. One of those is honest, so each hash is a reveal's.
func (r *Relay) fetchLost(ctx context.Context) map[wire.Hash]lostOpening {
	ctx, cancel := context.WithTimeout(ctx, wire.StandbyWithin)
	defer cancel()
	ask := func(ctx context.Context, replica pb.ReplicaClient) (*pb.LostOpenings, error) {
		return replica.Lost(ctx, new(pb.Empty))
	}
	replies, _ := quorum.CallMajority(ctx, r.ledger, ask) // The next round tries again.
	type reveal struct {
		epoch uint64
		index uint32
		hash  wire.Hash
	}
	lost, namedBy := map[wire.Hash]lostOpening{}, map[reveal]int{}
	for i, reply := range replies {
		for _, o := range reply.Openings {
			named := reveal{epoch: o.Epoch, index: o.Index}
			copy(named.hash[:], o.Hash)
			if other, ok := namedBy[named]; ok && other != i {
				request := &pb.OpeningRequest{Epoch: o.Epoch, Index: o.Index, Hash: named.hash[:]}
				lost[named.hash] = lostOpening{OpeningRequest: request}
			}
			namedBy[named] = i
		}
	}
	return lost
}

func (s service) Restore(_ context.Context, req *pb.EncryptedOpenings) (*pb.Empty, error) {
	for _, blob := range req.Blobs {
		s.takeBack(blob)
	}
	return new(pb.Empty), nil
}

// takeBack holds a blob for the next round, if it is a lost opening and there is room.
func (r *Relay) takeBack(blob []byte) {
	hash := sha256.Sum256(blob)
	r.mu.Lock()
	defer r.mu.Unlock()
	if o, lost := r.lost[hash]; lost && o.blob == nil && r.restoring < maxHeld {
		r.lost[hash], r.restoring = lostOpening{o.OpeningRequest, blob}, r.restoring+len(blob)
	}
}

// drainOldOpenings migrates the file in which taps of data format 3 kept encrypted openings, which no vault has. It
// offers them as a vault would, and empties the file once their epochs are archived.
func (r *Relay) drainOldOpenings(ctx context.Context) {
	const header = sha256.Size + 4 // a checksum, which takeBack makes needless, and a length
	path := filepath.Join(r.self.Dir, "spares")
	file, err := r.self.Machine.OpenFile(path)
	if err != nil {
		return
	}
	data, _ := io.ReadAll(io.NewSectionReader(file, header, math.MaxInt32))
	file.Close()
	var openings []quorum.Opening
	var epoch, last uint64
	_ = canon.Decode(data, func(c *canon.Coder) { // Whatever can be read may help.
		canon.List(c, &openings, func(o *quorum.Opening, c *canon.Coder) {
			c.U64(&epoch)
			c.U32(&o.Index)
			c.Bytes(&o.Blob)
			last = max(last, epoch)
		})
	})
	archived := false
	for len(data) > 0 && sleep.For(ctx, restoreEvery) && r.await(ctx, func() bool {
		archived = r.status.Frozen >= last
		return archived || r.lost != nil
	}) {
		if archived && r.self.Machine.ReplaceFile(path, nil) == nil {
			return
		}
		for _, o := range openings {
			r.takeBack(o.Blob)
		}
	}
}
