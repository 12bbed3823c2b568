package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/site"
)

// keysWithdrawCmd signs an [evidence.Withdrawal], or passes one on. It needs a key that the replicas answer.
type keysWithdrawCmd struct {
	ClientFlags
	Node      string         `arg:"" help:"The tap, replica or checker whose key may be stolen."`
	Key       wire.Key       `placeholder:"HEX" help:"Which key, if the node has had several."`
	Signature wire.Signature `placeholder:"HEX" help:"As the office or a checker, pass on what somebody else has signed."`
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
	n, _ := a.Directory().Node(c.Node)
	byItself := evidence.WithdrawsItself(n.Role)
	if !byItself {
		if err := accord.NoteWithdrawn(keysFolder(c.Dir), w.Node, w.NodeKey); err != nil {
			fmt.Fprintf(os.Stderr, "Give \"loss declare\" a new key for this tap, if the history is ever lost, since %v.\n", err)
		}
	}
	if !byItself && n.Key == w.NodeKey {
		c.tellSite(ctx, w)
	}
	self, err := c.Self()
	if err == nil && self.Node().Role == wire.Replica {
		self.Close()
		err = errors.New("replicas take no withdrawal from a replica's key")
	}
	if err != nil {
		return c.passOn(w, err)
	}
	defer self.Close()
	client := ledger.New(self)
	if err := errors.Join(client.Save(ctx, w), client.CatchUp(ctx)); err != nil && self.Name == c.Node {
		return c.passOn(w, err) // It may have been cut off before it had its answer.
	} else if err != nil {
		return err
	}
	switch tap, listed := self.Accord().Directory().StayingNode(c.Node); {
	case listed && tap.Key == w.NodeKey && byItself:
		fmt.Printf("The key is withdrawn. %s counts as down until an amendment gives it another.\n", c.Node)
	case listed && tap.Key == w.NodeKey:
		fmt.Printf("The key is withdrawn. %s serves nothing until an amendment gives it another.\n", c.Node)
	case withdrawableKeys(self.Accord(), c.Node)[0] == w.NodeKey:
		fmt.Printf("The key is withdrawn. %s is retired.\n", c.Node)
	case c.namesKey():
		fmt.Printf("The key is withdrawn. That does not touch %s's newest key.\n", c.Node)
	default: // The operator may have meant the new key, and signed with an accord.toml that lacks it.
		return fmt.Errorf("the key %x is withdrawn, but %s has a newer one, which this does not touch: if that is stolen, "+
			`whoever signed must run "tapseal accord fetch", and name it with --key`, w.NodeKey[:], c.Node)
	}
	return nil
}

// tellSite has the gateways and the vaults refuse a tap's key, and says what to do about any that it cannot tell.
func (c keysWithdrawCmd) tellSite(ctx context.Context, w *evidence.Withdrawal) {
	const spreads = "They hear of it from any other tap that works, or from a vault that knows."
	_, inside, _ := c.selves()
	if inside == nil {
		fmt.Printf("This folder has no gateway's or vault's key, so those were not told. %s\n"+
			"To tell them at once, the operator runs this in a folder that has one:\n  %s\n", spreads, c.commandFor(w))
		return
	}
	defer inside.Close()
	if untold := ledger.TellSite(ctx, inside, w); len(untold) > 0 {
		fmt.Printf("These have not confirmed that they refuse the key: %s. %s Otherwise run this again.\n", strings.Join(untold, ", "), spreads)
	} else {
		fmt.Println("Every gateway and vault refuses the key.")
	}
}

// commandFor returns the command that passes a withdrawal on.
func (c keysWithdrawCmd) commandFor(w *evidence.Withdrawal) string {
	args := c.Node
	if c.namesKey() {
		args += fmt.Sprintf(" --key %x", c.Key[:])
	}
	return fmt.Sprintf("tapseal keys withdraw --dir D %s --signature %x", args, w.Signature)
}

// passOn returns an error that says how somebody else can give a withdrawal to the replicas.
func (c keysWithdrawCmd) passOn(w *evidence.Withdrawal, why error) error {
	return fmt.Errorf("%w\nThe key is not withdrawn yet. Have the office or any checker run:\n  %s", why, c.commandFor(w))
}

func (c keysWithdrawCmd) namesKey() bool { return c.Key != wire.Key{} }

// withdrawal never chooses between a node's keys. Any of them may be the stolen one, and a withdrawal cannot be undone.
func (c keysWithdrawCmd) withdrawal(a *wire.Accord) (*evidence.Withdrawal, error) {
	keys := withdrawableKeys(a, c.Node)
	if len(keys) == 0 {
		return nil, fmt.Errorf("the accord has no tap, replica or checker %q", c.Node)
	}
	if c.namesKey() {
		if !slices.Contains(keys, c.Key) {
			return nil, fmt.Errorf(`%s has never had that key: check it, or run "tapseal accord fetch"`, c.Node)
		}
		keys = []wire.Key{c.Key}
	}
	signer, file := evidence.Operator, accord.OperatorName
	if n, _ := a.Directory().Node(c.Node); evidence.WithdrawsItself(n.Role) {
		signer, file = c.Node, c.Node
	}
	if c.Signature != (wire.Signature{}) {
		signed := wire.Signed{Signer: signer, Signature: c.Signature}
		for _, key := range keys {
			if w := (&evidence.Withdrawal{Node: c.Node, NodeKey: key, Signed: signed}); w.Verify(a) == nil {
				return w, nil
			}
		}
		return nil, errWrongSigner
	}
	if len(keys) > 1 {
		choices := fmt.Sprintf("\n  --key %x    its newest, without which it does no work", keys[0][:])
		for _, key := range keys[1:] {
			choices += fmt.Sprintf("\n  --key %x    the one before that", key[:])
		}
		return nil, fmt.Errorf("%s has had several keys, so nothing was signed. Name the stolen one:%s", c.Node, choices)
	}
	secrets, err := config.LoadSecrets(site.Dir(c.Dir).Key(file))
	if err != nil {
		return nil, err
	}
	w := &evidence.Withdrawal{Node: c.Node, NodeKey: keys[0]}
	wire.Sign(a, w, signer, secrets.SigningKey())
	if w.Verify(a) != nil {
		return nil, errWrongSigner
	}
	return w, nil
}

var errWrongSigner = errors.New(`that is not the operator's signature for a tap's key, nor a replica's or a checker's with that very key: ` +
	`run "tapseal accord fetch"`)

// withdrawableKeys returns every key that a tap, a replica or a checker has had, newest first. A tap may be retired.
func withdrawableKeys(a *wire.Accord, name string) []wire.Key {
	return slices.Concat(a.KeysOf(name, wire.Tap), a.KeysOf(name, wire.Replica), a.KeysOf(name, wire.Checker))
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
