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
	Key       wire.Key       `placeholder:"HEX" help:"Which key, if the tap has had several."`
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
		args := c.Tap
		if c.namesKey() {
			args += fmt.Sprintf(" --key %x", c.Key[:])
		}
		return fmt.Errorf("%w\nThe key is not withdrawn yet. Have the office or any checker run:\n"+
			"  tapseal keys withdraw --dir D %s --signature %x", err, args, w.Signature)
	}
	defer self.Close()
	client := ledger.New(self)
	if err := errors.Join(client.Save(ctx, w), client.CatchUp(ctx)); err != nil {
		return err
	}
	switch tap, listed := self.Accord().LatestNode(c.Tap); {
	case listed && tap.Key == w.TapKey:
		fmt.Printf("The key is withdrawn. %s serves nothing until an amendment gives it another.\n", c.Tap)
	case tapKeys(self.Accord(), c.Tap)[0] == w.TapKey:
		fmt.Printf("The key is withdrawn. %s is retired.\n", c.Tap)
	case c.namesKey():
		fmt.Printf("The key is withdrawn. That does not touch %s's newest key.\n", c.Tap)
	default: // The operator may have meant the new key, and signed with an accord.toml that lacks it.
		return fmt.Errorf("the key %x is withdrawn, but %s has a newer one, which this does not touch: if that is stolen, "+
			`the operator must run "tapseal accord fetch", and name it with --key`, w.TapKey[:], c.Tap)
	}
	return nil
}

func (c keysWithdrawCmd) namesKey() bool { return c.Key != wire.Key{} }

// withdrawal never chooses between a tap's keys. Any of them may be the stolen one, and a withdrawal cannot be undone.
func (c keysWithdrawCmd) withdrawal(a *wire.Accord) (*evidence.Withdrawal, error) {
	keys := tapKeys(a, c.Tap)
	if len(keys) == 0 {
		return nil, fmt.Errorf("the accord has no tap %q", c.Tap)
	}
	if c.namesKey() {
		if !slices.Contains(keys, c.Key) {
			return nil, fmt.Errorf(`%s has never had that key: check it, or run "tapseal accord fetch"`, c.Tap)
		}
		keys = []wire.Key{c.Key}
	}
	if c.Signature != (wire.Signature{}) {
		signed := wire.Signed{Signer: evidence.Operator, Signature: c.Signature}
		for _, key := range keys {
			if w := (&evidence.Withdrawal{Tap: c.Tap, TapKey: key, Signed: signed}); w.Verify(a) == nil {
				return w, nil
			}
		}
		return nil, errNotTheOperators
	}
	if len(keys) > 1 {
		choices := fmt.Sprintf("\n  --key %x    its newest, without which it serves nothing", keys[0][:])
		for _, key := range keys[1:] {
			choices += fmt.Sprintf("\n  --key %x    the one before that", key[:])
		}
		return nil, fmt.Errorf("%s has had several keys, so nothing was signed. Name the stolen one:%s", c.Tap, choices)
	}
	operator, err := config.LoadSecrets(site.Dir(c.Dir).Key(accord.OperatorName))
	if err != nil {
		return nil, err
	}
	w := &evidence.Withdrawal{Tap: c.Tap, TapKey: keys[0]}
	wire.Sign(a, w, evidence.Operator, operator.SigningKey())
	if w.Verify(a) != nil {
		return nil, errNotTheOperators
	}
	return w, nil
}

var errNotTheOperators = errors.New(`that is not the operator's signature for this tap's key: run "tapseal accord fetch"`)

// tapKeys returns every key that a tap has had, newest first. The tap may be retired.
func tapKeys(a *wire.Accord, tap string) (keys []wire.Key) {
	for terms := range a.Since(0) {
		if n, _ := terms.LatestNode(tap); n.Role == wire.Tap && !slices.Contains(keys, n.Key) {
			keys = append(keys, n.Key)
		}
	}
	return keys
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
