package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/site"
)

// keysWithdrawCmd signs an [evidence.Withdrawal], or passes one on. The operator's keys cannot call the replicas.
type keysWithdrawCmd struct {
	ClientFlags
	Tap       string         `arg:"" help:"The tap whose key may be stolen."`
	Signature wire.Signature `placeholder:"HEX" help:"As the office or a checker, pass on what the operator has signed."`
}

func (c keysWithdrawCmd) Run(ctx context.Context) error {
	a, err := loadSiteAccord(site.Dir(c.Dir))
	if err != nil {
		return err
	}
	w, err := c.withdrawal(a)
	if err != nil {
		return err
	}
	self, err := c.Self()
	if err != nil {
		return fmt.Errorf("%w\nThe key is still in force. Have the office or any checker run:\n"+
			"  tapseal keys withdraw --dir D %s --signature %x", err, c.Tap, w.Signature)
	}
	defer self.Close()
	client := ledger.New(self)
	if err := errors.Join(client.Save(ctx, w), client.CatchUp(ctx)); err != nil {
		return err
	}
	if tap, listed := self.Accord().Node(c.Tap); listed && tap.Key != w.TapKey {
		return errors.New(`that key had been replaced already: to withdraw the new one, first run "tapseal accord fetch"`)
	}
	fmt.Printf("The key is withdrawn. %s serves nothing until an amendment gives it another.\n", c.Tap)
	return nil
}

func (c keysWithdrawCmd) withdrawal(a *wire.Accord) (*evidence.Withdrawal, error) {
	tap, _ := a.Node(c.Tap)
	if tap.Role != wire.Tap {
		return nil, fmt.Errorf("the accord has no tap %q", c.Tap)
	}
	signed := wire.Signed{Signer: evidence.Operator, Signature: c.Signature}
	w := &evidence.Withdrawal{Tap: c.Tap, TapKey: tap.Key, Signed: signed}
	if c.Signature == (wire.Signature{}) {
		operator, err := config.LoadSecrets(site.Dir(c.Dir).Key(accord.OperatorName))
		if err != nil {
			return nil, err
		}
		wire.Sign(a, w, evidence.Operator, operator.SigningKey())
	}
	if w.Verify(a) != nil {
		return nil, errors.New(`that is not the operator's signature for this tap's key: run "tapseal accord fetch"`)
	}
	return w, nil
}
