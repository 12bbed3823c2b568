package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/internal/site"
)

// keysRetentionCmd rotates the retention key in three steps, between which the operator restarts its nodes.
type keysRetentionCmd struct {
	Add  retentionAddCmd  `cmd:"" help:"Step 1: add a new key to the key files. Then restart the vaults."`
	Use  retentionUseCmd  `cmd:"" help:"Step 2: once every vault has the new key, encrypt with it. Then restart the gateways."`
	Drop retentionDropCmd `cmd:"" help:"Step 3: once the data under the old key is pruned, delete that key. Then restart the vaults."`
}

type retentionFlags struct {
	Dir string `required:"" type:"existingdir" placeholder:"D" help:"The folder that holds accord.toml, and in keys/ the key files of the operator and of all its nodes."`
}

// rotate takes one step if it is safe, and then says which nodes to restart. inTurn is given what operator.key holds, and
// returns an error if another step must come first.
func (f retentionFlags) rotate(ctx context.Context, inTurn func(config.Secrets) error, step func(*config.Secrets), deletes bool, restart wire.Role) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	dir := site.Dir(f.Dir)
	operator, err := config.LoadSecrets(dir.Key(accord.OperatorName))
	if err != nil {
		return err
	}
	a, err := loadSiteAccord(dir)
	if err != nil {
		return err
	}
	self, err := dir.As(a.Directory().StayingNames(wire.Vault)[0])
	if err != nil {
		return err
	}
	defer self.Close()
	if err := retention.LearnNodes(ctx, self); err != nil {
		return fmt.Errorf("cannot learn from the taps which nodes the accord has now: %w", err)
	}
	after := operator
	step(&after)
	if err = inTurn(operator); err == nil {
		err = retention.CheckRotation(ctx, self, after, deletes)
	}
	if err != nil {
		return fmt.Errorf("nothing was changed:\n%w", err)
	}
	keys := filepath.Dir(dir.Key(accord.OperatorName))
	nodes := slices.Concat(self.Admitted(wire.Vault), self.Admitted(wire.Gateway))
	if err := accord.ChangeRetentionKeys(keys, self.Accord(), nodes, step); err != nil {
		return err
	}
	fmt.Printf("Copy each gateway's and vault's key file from %s to its host. Then restart the %ss, one at a time, including any that is retiring.\n", keys, restart)
	return nil
}

type retentionAddCmd struct{ retentionFlags }

func (c retentionAddCmd) Run(ctx context.Context) error {
	return c.rotate(ctx, func(config.Secrets) error { return nil }, accord.AddRetentionKey, false, wire.Vault)
}

type retentionUseCmd struct{ retentionFlags }

func (c retentionUseCmd) Run(ctx context.Context) error {
	inTurn := func(operator config.Secrets) error {
		if len(accord.RetentionKeys(operator)) == 1 {
			return errors.New(`there is no new key: run "tapseal keys retention add" first`)
		}
		return nil
	}
	return c.rotate(ctx, inTurn, accord.UseNextRetentionKey, false, wire.Gateway)
}

type retentionDropCmd struct{ retentionFlags }

func (c retentionDropCmd) Run(ctx context.Context) error {
	inTurn := func(operator config.Secrets) error {
		if operator.NextRetention != (wire.Key{}) {
			return errors.New(`the new key is not in use yet: run "tapseal keys retention use" first`)
		}
		return nil
	}
	return c.rotate(ctx, inTurn, accord.DropOldRetentionKeys, true, wire.Vault)
}
