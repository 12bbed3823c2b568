package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/office/followup"
)

// followUpCmd opens reserves of further samples, or lists them.
type followUpCmd struct {
	ClientFlags
	Link  string  `placeholder:"TAP" help:"The link, by the name of its tap."`
	Epoch *uint64 `xor:"which" placeholder:"N" help:"Open the link's reserve of this epoch."`
	All   bool    `xor:"which" help:"Open the link's reserves of all the epochs that are held."`
	List  bool    `xor:"which" help:"Open nothing, and list the reserves that are held."`
	OutputFlags
}

func (c followUpCmd) Run(ctx context.Context) error {
	var epoch uint64
	if c.Epoch != nil {
		epoch = *c.Epoch
		if epoch == 0 {
			return errEpochZero
		}
	}
	if !c.List && (c.Link == "" || c.Epoch == nil && !c.All) {
		return errors.New("say which reserves to open, as in --link tap-1 --epoch 5, or --link tap-1 --all; or give --list")
	}
	self, err := c.Self()
	if err != nil {
		return err
	}
	if self.Node().Role != wire.Office {
		return errors.New("only the office can follow up: run this with the office's key in keys/")
	}
	desk := followup.NewDesk(ledger.New(self))
	if c.List {
		l, err := desk.List(ctx)
		if err != nil {
			return err
		}
		if err := desk.Check(l, c.Link); err != nil {
			return err
		}
		other := func(r followup.Reserve) bool { return c.Link != "" && r.Link != c.Link }
		return c.print(slices.DeleteFunc(l.Reserves, other))
	}
	reserves, err := desk.Open(ctx, c.Link, epoch)
	if len(reserves) == 0 {
		return err
	}
	return errors.Join(err, c.print(reserves))
}

func (c followUpCmd) print(reserves []followup.Reserve) error {
	return PrintRows(c.OutputFlags, reserves, "EPOCH\tLINK\tSAMPLES\tSTATE", func(r followup.Reserve) string {
		state := string(r.State)
		switch r.State {
		case followup.None:
			state += ": the link was too quiet"
		case followup.Ordered:
			state += ": its challenges follow the next seal"
		case followup.Opened:
			state += fmt.Sprintf(`: see "tapseal challenges --epoch %d"`, r.OpenedIn)
		}
		return fmt.Sprintf("%d\t%s\t%d\t%s", r.Epoch, r.Link, r.Samples, state)
	})
}
