package retention

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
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

// LearnNodes prepares a vault for [CheckRotation]. It learns of amendments, which may have added nodes, and of which
// retirements are proved to be over. One tap must not be able to hide a node that needs a key.
func LearnNodes(ctx context.Context, self *node.Self) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	// Both calls retry, since a tap that is briefly out of touch with the replicas does not answer.
	taps := ledger.New(self)
	if _, err := taps.Await(ctx, func(quorum.Status) bool { return true }); err != nil {
		return err
	}
	self.RPC.LearnAmendments(ctx)
	if anyVaultIsAhead(ctx, self) {
		return errors.New("a vault has an amendment that no tap gives: check that every tap runs, and try again")
	}
	progress, err := quorum.Retry(ctx, func() (wire.Progress, error) { return taps.ProvedProgress(ctx) })
	if err == nil {
		self.Advance(progress)
	}
	return err
}

// anyVaultIsAhead reports whether a vault shows amendments that self lacks.
func anyVaultIsAhead(ctx context.Context, self *node.Self) bool {
	var ahead atomic.Bool
	var asking sync.WaitGroup
	known := self.Accord()
	for _, name := range known.Directory().StayingNames(wire.Vault) {
		asking.Go(func() {
			vault, _ := known.Directory().StayingNode(name)
			theirs, _, err := self.RPC.GossipWith(ctx, vault.Addr, true)
			if err == nil && theirs.AmendmentCount() > known.AmendmentCount() {
				ahead.Store(true)
			}
		})
	}
	asking.Wait()
	return ahead.Load()
}

// CheckRotation returns nil if the operator's nodes may have the retention keys that are in after, the result of
// one step of a rotation. self must be a vault that has the latest amendments, and knows how far the audit has got.
//
// Every step must keep each key that a gateway or the stored data needs. It is the running nodes that say which those are,
// since the key files may be old copies. A step that only adds or changes a key goes on without a node that is down. One that
// deletes a key does not. Gateways that are retiring count like the others, as taps still use them.
func CheckRotation(ctx context.Context, self *node.Self, after config.Secrets, deletes bool) error {
	if isUse := len(after.OldRetention) > 0 && after.NextRetention == (wire.Key{}); isUse {
		err := askAll(ctx, self, self.Accord().Directory().StayingNames(wire.Vault), []wire.Key{after.Retention}, true, "lacks the new key: give it its new key file, and restart it")
		if err != nil {
			return err
		}
	}
	const oldCopy = "so this folder of keys may be an old copy: put the latest in its place"
	ifGateway, ifData := "encrypts with a key that operator.key lacks, "+oldCopy, "no key of operator.key decrypts (connections: %d), "+oldCopy
	if deletes {
		ifGateway = "still encrypts with another key: give it its new key file, and restart it"
		ifData = "the new key does not decrypt (connections: %d): try again once its epochs have been revealed and pruned"
	}
	// The gateways come first, so that no data under another key can appear after the vaults have been searched.
	keys := accord.RetentionKeys(after)
	if err := askAll(ctx, self, self.Admitted(wire.Gateway), keys, deletes, ifGateway); err != nil {
		return err
	}
	others, err := countUnderOtherKeys(ctx, self, keys, deletes)
	if err == nil && others > 0 {
		err = fmt.Errorf("the vaults still hold data that "+ifData, others)
	}
	if err != nil {
		return err
	}
	kept := Fingerprints(after)
	for name, status := range Statuses(ctx, self, self.Accord().Directory().StayingNames(wire.Vault), quorum.GiveUpAfter) {
		if slices.ContainsFunc(status.DrawnKeys, func(key uint64) bool { return !slices.Contains(kept, key) }) {
			return fmt.Errorf("%s keeps samples under a key that this step would lose: check that this folder of keys is the latest, and restart that vault, which encrypts them again", name)
		}
	}
	return nil
}

// askAll returns an error for each of some nodes that says no to all of the keys, and if mustAnswer is set, for each
// that does not answer.
func askAll(ctx context.Context, self *node.Self, names []string, keys []wire.Key, mustAnswer bool, ifNot string) error {
	var errs []error
	for _, name := range names {
		yes, err := hasAnyOf(ctx, self, name, keys)
		if err != nil && mustAnswer {
			errs = append(errs, fmt.Errorf("%s does not answer: start it", name))
		} else if err == nil && !yes {
			errs = append(errs, fmt.Errorf("%s %s", name, ifNot))
		}
	}
	return errors.Join(errs...)
}

func hasAnyOf(ctx context.Context, self *node.Self, name string, keys []wire.Key) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, quorum.GiveUpAfter)
	defer cancel()
	for _, key := range keys {
		reply, err := grpc_health_v1.NewHealthClient(self.RPC.Dial(name)).Check(ctx, &grpc_health_v1.HealthCheckRequest{Service: keyQuestion(key)})
		if err != nil || reply.Status == grpc_health_v1.HealthCheckResponse_SERVING {
			return err == nil, err
		}
	}
	return false, nil
}

// countUnderOtherKeys counts the connections whose unpruned data none of the keys decrypts. If strict is set, every
// current vault must answer, and data that cannot be fetched counts too. Otherwise that is left out if all vaults answer,
// since it is then torn or lost under any key.
func countUnderOtherKeys(ctx context.Context, self *node.Self, keys []wire.Key, strict bool) (others int, _ error) {
	stored, current := map[link.ConnID][]blockName{}, self.Accord().Directory().StayingNames(wire.Vault)
	var silent []error
	for _, name := range self.Admitted(wire.Vault) {
		err := sampleBlocks(ctx, vaultpb.NewVaultClient(self.RPC.Dial(name)), stored)
		if err != nil && slices.Contains(current, name) {
			silent = append(silent, fmt.Errorf("%s cannot list its shards: %w", name, err))
		}
	}
	rings := shard.RingsOf(self.Accord())
	if strict && len(silent) > 0 || len(silent) >= rings.Sturdiest(shard.Placement{Ring: rings.Current()}).Quorum() {
		return 0, errors.Join(silent...)
	}
	for _, blocks := range stored {
		fetched, decrypted := tryKeys(ctx, self, blocks, keys)
		if !fetched && len(silent) > 0 {
			return 0, errors.Join(silent...)
		}
		if !decrypted && (fetched || strict) {
			others++
		}
	}
	return others, ctx.Err()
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
		call, cancel := context.WithTimeout(ctx, quorum.GiveUpAfter)
		next, err := vault.Inventory(call, &vaultpb.InventoryRequest{From: page.Next})
		cancel()
		if err != nil {
			return err
		}
		page = next
		for entry := range shard.Entries(page.Listing) {
			stream, start := entry.Header.Segment.Stream, entry.Header.Segment.Start
			if len(entry.Blocks) > 0 { // otherwise it is only an end mark, which is not encrypted
				blocks := append(stored[stream.Conn], blockName{stream, start + uint64(entry.Blocks[0])})
				stored[stream.Conn] = blocks[max(0, len(blocks)-few):]
			}
		}
	}
	return nil
}

// tryKeys reports whether any of some blocks can be fetched, and whether one of the keys decrypts it.
func tryKeys(ctx context.Context, self *node.Self, blocks []blockName, keys []wire.Key) (fetched, decrypted bool) {
	for _, b := range blocks {
		stripe := b.fetch(ctx, self)
		if !shard.Enough(stripe) {
			continue
		}
		return true, slices.ContainsFunc(keys, func(key wire.Key) bool {
			_, err := shard.NewCoder(key[:], stripe[0].Segment).Join(nil, stripe)
			return err == nil
		})
	}
	return false, false
}

func (b blockName) fetch(ctx context.Context, self *node.Self) []shard.Shard {
	ctx, cancel := context.WithTimeout(ctx, quorum.GiveUpAfter)
	defer cancel()
	enough := func(s Stripes) bool { return shard.Enough(s[b.number]) }
	return Search{Stream: b.stream, Blocks: []uint64{b.number}, Enough: enough}.Gather(ctx, self)[b.number]
}
