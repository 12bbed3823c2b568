package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/ledger"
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
	asking, cancel := context.WithTimeout(ctx, quorum.GiveUpAfter)
	_, _ = ledger.New(self).Status(asking) // It fetches amendments that add vaults. Those hear of an erasure anyway.
	cancel()
	var erased, waiting []uint32
	var errs []error
	for _, vault := range self.Admitted(wire.Vault) {
		asking, cancel := context.WithTimeout(ctx, quorum.GiveUpAfter)
		request := &vaultpb.EraseRequest{Epoch: c.Epoch, Index: c.Index}
		reply, err := vaultpb.NewVaultClient(self.RPC.Dial(vault)).Erase(asking, request)
		cancel()
		if err != nil {
			errs = append(errs, fmt.Errorf("%s may still have a copy, so run this again once it works: %w", vault, err))
		}
		erased, waiting = append(erased, reply.GetErased()...), append(waiting, reply.GetWaiting()...)
	}
	distinct := func(indexes []uint32) []uint32 { return slices.Compact(slices.Sorted(slices.Values(indexes))) }
	if len(waiting) > 0 {
		errs = append(errs, fmt.Errorf("challenges %v stay until their exchanges have every verdict", distinct(waiting)))
	}
	if len(erased) > 0 {
		fmt.Printf("Erased the text of challenges %v of epoch %d. Their verdicts stand.\n", distinct(erased), c.Epoch)
	} else if len(errs) == 0 {
		fmt.Println("No vault has any such text.")
	}
	return errors.Join(errs...)
}
