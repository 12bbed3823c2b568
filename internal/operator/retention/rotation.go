package retention

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// This file has what a rotation of the retention key needs beyond the key files (see package accord): reading
// under several keys, and finding out from the running nodes whether the next step is safe.
//
// A shard does not say which key it is under. The encryption is authenticated, so a reader can try each key, and
// repair needs none. A gateway reads its key once, so all the data of one connection is under one key.

// coderFor returns the coder for the segment of a stripe, with whichever of the keys decrypts that stripe.
func coderFor(s config.Secrets, stripe []shard.Shard) *shard.Coder {
	for _, key := range accord.RetentionKeys(s)[1:] {
		coder := shard.NewCoder(key[:], stripe[0].Segment)
		if _, err := coder.Join(nil, stripe); err == nil {
			return coder
		}
	}
	return shard.NewCoder(s.Retention[:], stripe[0].Segment)
}

// Fingerprints identifies each of [accord.RetentionKeys].
func Fingerprints(s config.Secrets) (fingerprints []uint64) {
	for _, key := range accord.RetentionKeys(s) {
		fingerprints = append(fingerprints, shard.Fingerprint(key[:]))
	}
	return fingerprints
}

// keyQuestion asks a vault whether it can decrypt with a key, and a gateway whether it encrypts with it. See [node.Details].
func keyQuestion(key wire.Key) string {
	return fmt.Sprintf("retention key %016x", shard.Fingerprint(key[:]))
}

// AnswerAsVault reports whether a question is about one of a vault's retention keys.
func AnswerAsVault(s config.Secrets, question string) bool {
	return slices.ContainsFunc(accord.RetentionKeys(s), func(key wire.Key) bool { return question == keyQuestion(key) })
}

// AnswerAsGateway reports whether a question is about the key that a gateway encrypts with.
func AnswerAsGateway(s config.Secrets, question string) bool {
	return question == keyQuestion(s.Retention)
}

// CheckVaultsHave returns nil if every vault is running, and can decrypt with a key.
func CheckVaultsHave(ctx context.Context, self *node.Self, key wire.Key) error {
	return askAll(ctx, self, wire.Vault, key, "lacks the new key")
}

func askAll(ctx context.Context, self *node.Self, role wire.Role, key wire.Key, ifNot string) error {
	var errs []error
	for _, name := range self.Accord().Names(role) {
		reply, err := grpc_health_v1.NewHealthClient(self.RPC.Dial(name)).Check(ctx, &grpc_health_v1.HealthCheckRequest{Service: keyQuestion(key)})
		if err != nil {
			errs = append(errs, fmt.Errorf("%s does not answer: start it", name))
		} else if reply.Status != grpc_health_v1.HealthCheckResponse_SERVING {
			errs = append(errs, fmt.Errorf("%s %s: give it its new key file, and restart it", name, ifNot))
		}
	}
	return errors.Join(errs...)
}

// CheckOnlyKey returns nil if no key but the given one is needed any more: every gateway encrypts with it, and it
// decrypts the data of every connection that a vault has not yet pruned. self must be a vault.
//
// It asks the gateways first, so no data under another key can appear after it has looked.
func CheckOnlyKey(ctx context.Context, self *node.Self, key wire.Key) error {
	if err := askAll(ctx, self, wire.Gateway, key, "still encrypts with another key"); err != nil {
		return err
	}
	stored := map[link.ConnID][]blockName{}
	for _, name := range self.Accord().Names(wire.Vault) {
		if err := sampleBlocks(ctx, vaultpb.NewVaultClient(self.RPC.Dial(name)), stored); err != nil {
			return fmt.Errorf("%s cannot list its shards: %w", name, err)
		}
	}
	others := 0
	for _, blocks := range stored {
		if !slices.ContainsFunc(blocks, func(b blockName) bool { return b.isUnder(ctx, self, key) }) {
			others++
		}
	}
	if others > 0 {
		return fmt.Errorf("the vaults still hold data that the new key does not decrypt (connections: %d): try again once its epochs have been revealed and pruned", others)
	}
	return nil
}

type blockName struct {
	stream shard.Stream
	number uint64
}

// sampleBlocks reads a vault's whole inventory, and notes the last few blocks that it lists of each connection. One
// would not do, since a block may be unconfirmed, or be pruned before it is read.
func sampleBlocks(ctx context.Context, vault vaultpb.VaultClient, stored map[link.ConnID][]blockName) error {
	const few = 8
	for page := (&vaultpb.InventoryPage{More: true}); page.More; {
		var err error
		page, err = vault.Inventory(ctx, &vaultpb.InventoryRequest{From: page.Next})
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			stream, err := shard.ParseStream(entry.Stream)
			if err != nil {
				return err
			}
			if len(entry.Blocks) > 0 { // otherwise it is only an end mark, which is not encrypted
				blocks := append(stored[stream.Conn], blockName{stream, entry.Start + uint64(entry.Blocks[0])})
				stored[stream.Conn] = blocks[max(0, len(blocks)-few):]
			}
		}
	}
	return nil
}

// isUnder reports whether the block can be fetched, and decrypted with a key.
func (b blockName) isUnder(ctx context.Context, self *node.Self, key wire.Key) bool {
	enough := func(s Stripes) bool { return shard.Enough(s[b.number]) }
	stripes := Search{Stream: b.stream, Blocks: []uint64{b.number}, Enough: enough}.Gather(ctx, self)
	if !enough(stripes) {
		return false
	}
	stripe := stripes[b.number]
	_, err := shard.NewCoder(key[:], stripe[0].Segment).Join(nil, stripe)
	return err == nil
}
