package retentioncodes

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// A Recoder codes replicated segments later: the vault with a segment's first copy reads it from
// its own disk, and sends it out as a single 6+3 stripe. The copies could then go.
//
// It is built to be measured. It leaves out the hard part, which is agreeing on when they may go,
// and who takes over from a vault that dies half-way.
type Recoder struct {
	Self *node.Self // one that may write to the vaults that take the stripes
	Key  []byte
	// Recompress, if set, compresses each segment afresh. Time no longer matters, nor do block ends.
	Recompress *zstd.Encoder

	Sent   int64                    // bytes of shards
	Stored map[shard.Segment][]byte // what each stripe holds, for Verify
}

// Recode codes the segments whose first copies are in the vaults' folders, and returns once all their shards are synced.
func (r *Recoder) Recode(ctx context.Context, folders []string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var streams []*rpc.Stream
	for _, name := range r.Self.Accord().Own().Names(wire.Vault) {
		stream, err := r.Self.RPC.Stream(ctx, name, vaultpb.Vault_Write_FullMethodName)
		if err != nil {
			return err
		}
		streams = append(streams, stream)
	}
	r.Stored = map[shard.Segment][]byte{}
	for _, folder := range folders {
		segments, err := firstCopies(folder)
		if err != nil {
			return err
		}
		for name, blocks := range segments {
			coder := shard.NewCoder(r.Key, name)
			if r.Stored[name], err = r.whole(coder, blocks); err != nil {
				return err
			}
			header := shard.Shard{Segment: name, Block: name.Start, Limit: blocks[name.Start].Limit, Shape: shard.ShapeFor(len(streams))}
			for i, b := range coder.Split(header, r.Stored[name]) {
				r.Sent += int64(len(b))
				if err := streams[i].SendMsg(&vaultpb.Shards{Shards: [][]byte{b}}); err != nil {
					return err
				}
			}
		}
	}
	var synced errgroup.Group
	for _, stream := range streams {
		synced.Go(func() error {
			for ack := new(vaultpb.Ack); ; {
				if err := stream.RecvMsg(ack); err != nil || ack.Synced == uint64(len(r.Stored)) {
					return err
				}
			}
		})
	}
	return synced.Wait()
}

func firstCopies(folder string) (map[shard.Segment]map[uint64]shard.Shard, error) {
	segments := map[shard.Segment]map[uint64]shard.Shard{}
	files, _ := filepath.Glob(filepath.Join(folder, "*.shards"))
	for _, path := range files {
		b, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for file := new(shard.HeaderCompressor); len(b) > 0; {
			s, size, err := file.Parse(b)
			if err != nil {
				return nil, err
			}
			b = b[size:]
			if s.Index == 0 && len(s.Data) > 0 {
				if segments[s.Segment] == nil {
					segments[s.Segment] = map[uint64]shard.Shard{}
				}
				segments[s.Segment][s.Block] = s
			}
		}
	}
	return segments, nil
}

var decoder, _ = zstd.NewReader(nil)

// whole returns a segment as one zstd stream.
func (r *Recoder) whole(coder *shard.Coder, blocks map[uint64]shard.Shard) (compressed []byte, err error) {
	for _, block := range slices.Sorted(maps.Keys(blocks)) {
		if compressed, err = coder.Join(compressed, []shard.Shard{blocks[block]}); err != nil {
			return nil, err
		}
	}
	compressed = append(compressed, 1, 0, 0)
	if r.Recompress == nil { // an empty last block
		return compressed, nil
	}
	plain, err := decoder.DecodeAll(compressed, nil)
	return r.Recompress.EncodeAll(plain, nil), err
}

// Verify reads every stripe back, as a vault.
func (r *Recoder) Verify(ctx context.Context, reader *node.Self) error {
	for name, want := range r.Stored {
		enough := func(s retention.Stripes) bool { return shard.Enough(s[name.Start]) }
		stripes := retention.Search{Stream: name.Stream, Blocks: []uint64{name.Start}, Enough: enough}.Gather(ctx, reader)
		got, err := shard.NewCoder(r.Key, name).Join(nil, stripes[name.Start])
		if err != nil || !bytes.Equal(got, want) {
			return errors.Join(errors.New("a stripe does not give its segment back"), err)
		}
	}
	return nil
}
