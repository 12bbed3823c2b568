package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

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
	if err := accord.NoteWithdrawn(keysFolder(c.Dir), w.Tap, w.TapKey); err != nil {
		fmt.Fprintf(os.Stderr, "Give \"loss declare\" a new key for this tap, if the history is ever lost, since %v.\n", err)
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
	tap, _ := a.LastListed(c.Tap)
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

func keysFolder(dir string) string { return filepath.Dir(site.Dir(dir).Key(accord.OperatorName)) }

// dropWithdrawn replaces each withdrawn key in a successor's terms with one that nobody holds.
func (f lossFlags) dropWithdrawn(ended *wire.Accord, t *wire.Terms) error {
	taps, err := accord.WithdrawnTaps(keysFolder(f.Dir), ended)
	t.Nodes = slices.Clone(t.Nodes)
	for i, n := range t.Nodes {
		if slices.Contains(taps, n.Name) {
			t.Nodes[i].Key = config.Secrets{Signing: accord.NewSecret()}.Public()
			fmt.Printf("%s's key is withdrawn, so it serves nothing until --replace or an amendment gives it another.\n", n.Name)
		}
	}
	return err
}

// checkNoneWithdrawn is for the operator, who may have had a checker pass its withdrawal on, and not the office.
func (f lossFlags) checkNoneWithdrawn(successor *wire.Accord) error {
	taps, err := accord.WithdrawnTaps(keysFolder(f.Dir), successor)
	if len(taps) > 0 {
		return fmt.Errorf("it brings back a key that is withdrawn: have the office declare again, with --replace %s=FILE.pub", taps[0])
	}
	return err
}
