package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

type eraseCmd struct {
	VaultFlags
	Epoch uint64  `required:"" placeholder:"N" help:"The epoch whose failed samples are to be erased."`
	Index *uint32 `placeholder:"I" help:"Erase only the exchange that this challenge drew."`
}

func (c eraseCmd) Run(ctx context.Context) error {
	self, err := c.vault()
	if err != nil {
		return err
	}
	return c.erase(ctx, self)
}

func (c eraseCmd) erase(ctx context.Context, self *node.Self) error {
	asking, cancel := context.WithTimeout(ctx, quorum.GiveUpAfter)
	unlearnt := retention.LearnNodes(asking, self)
	cancel()

	// A vault may have an exchange only under another epoch, so the second pass names what the first has erased.
	request := &vaultpb.EraseRequest{Epoch: c.Epoch, Index: c.Index}
	reply, answered, errs := eraseOn(ctx, self, self.Admitted(wire.Vault), request)
	if len(reply.Exchanges) > 0 {
		slices.SortFunc(reply.Exchanges, bytes.Compare)
		request.Exchanges = slices.CompactFunc(reply.Exchanges, bytes.Equal)
		again, _, more := eraseOn(ctx, self, answered, request)
		reply, errs = again, append(errs, more...)
	}
	if unlearnt != nil {
		errs = append(errs, fmt.Errorf("a new or retiring vault may still have a copy, since no tap says which there are: %w", unlearnt))
	}
	slices.Sort(reply.Suspects)
	if len(reply.Suspects) > 0 {
		errs = append(errs, fmt.Errorf("an earlier release erased such a sample without noting its exchange, "+
			"of which the failed samples of epochs %v may be copies: erase those too", slices.Compact(reply.Suspects)))
	}
	for _, challenges := range challengesByEpoch(reply.Waiting) {
		errs = append(errs, fmt.Errorf("%s stay until their exchanges have every verdict", challenges))
	}
	for _, challenges := range challengesByEpoch(reply.Erased) {
		fmt.Printf("Erased the text of %s. Their verdicts stand.\n", challenges)
	}
	if len(reply.Erased) == 0 && len(errs) == 0 {
		fmt.Println("No vault has any such text.")
	}
	return errors.Join(errs...)
}

// eraseOn sends a request to some vaults. It returns their replies as one, and which of them answered.
func eraseOn(
	ctx context.Context, self *node.Self, vaults []string, request *vaultpb.EraseRequest,
) (all *vaultpb.EraseReply, answered []string, errs []error) {
	all = new(vaultpb.EraseReply)
	for _, vault := range vaults {
		asking, cancel := context.WithTimeout(ctx, quorum.GiveUpAfter)
		reply, err := vaultpb.NewVaultClient(self.RPC.Dial(vault)).Erase(asking, request)
		cancel()
		if err != nil {
			errs = append(errs, fmt.Errorf("%s may still have a copy, so run this again once it works: %w", vault, err))
			continue
		}
		proto.Merge(all, reply)
		answered = append(answered, vault)
	}
	return all, answered, errs
}

// challengesByEpoch returns a phrase for each epoch among some challenges.
func challengesByEpoch(challenges []*vaultpb.DrawnRequest) (phrases []string) {
	indexes := map[uint64][]uint32{}
	for _, ch := range challenges {
		indexes[ch.Epoch] = append(indexes[ch.Epoch], ch.Index)
	}
	for _, epoch := range slices.Sorted(maps.Keys(indexes)) {
		slices.Sort(indexes[epoch])
		phrases = append(phrases, fmt.Sprintf("challenges %v of epoch %d", slices.Compact(indexes[epoch]), epoch))
	}
	return phrases
}
