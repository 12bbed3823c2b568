package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// hostWith returns a folder that has a cluster's accord, and some of its keys.
func hostWith(t *testing.T, c *nodetest.Cluster, names ...string) site.Dir {
	dir := site.Dir(t.TempDir())
	err := errors.Join(os.Mkdir(keysFolder(string(dir)), 0o700), config.UpdateAccord(dir.Accord(), c.Accord))
	for _, name := range names {
		err = errors.Join(err, config.Replace(dir.Key(name), c.Secrets[name], 0o600))
	}
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestAWithdrawalNeverGuessesBetweenATapsKeys(t *testing.T) {
	c := nodetest.New(t, nodetest.Counts{wire.Tap: 2})
	stolen, fresh := c.Secrets["tap-0"].Public(), config.Secrets{Signing: accord.NewSecret()}.Public()
	cmd := keysWithdrawCmd{ClientFlags: ClientFlags{Dir: string(hostWith(t, c, accord.OperatorName))}, Node: "tap-0"}
	signed, err := cmd.withdrawal(c.Accord)
	if err != nil || signed.NodeKey != stolen {
		t.Fatalf("with one key: %+v, %v", signed, err)
	}
	a := c.Amend(func(terms *wire.Terms) {
		terms.Nodes[slices.IndexFunc(terms.Nodes, func(n wire.Node) bool { return n.Name == "tap-0" })].Key = fresh
	})
	if _, err := cmd.withdrawal(a); !strings.Contains(fmt.Sprint(err), fmt.Sprintf("--key %x", stolen[:])) {
		t.Errorf("the same command, once the tap has a new key: %v", err)
	}
	passedOn := keysWithdrawCmd{Node: "tap-0", Signature: signed.Signature}
	if w, err := passedOn.withdrawal(a); err != nil || w.NodeKey != stolen {
		t.Errorf("passing on what was signed before: %+v, %v", w, err)
	}
	retired := c.Amend(func(terms *wire.Terms) {
		terms.Nodes = slices.DeleteFunc(terms.Nodes, func(n wire.Node) bool { return n.Name == "tap-0" })
	})
	if err := config.UpdateAccord(site.Dir(cmd.Dir).Accord(), retired); err != nil {
		t.Fatal(err)
	}
	for _, cmd.Key = range []wire.Key{fresh, stolen} {
		w, err := cmd.withdrawal(a)
		if err != nil || w.NodeKey != cmd.Key {
			t.Fatalf("with --key: %+v, %v", w, err)
		}
		if err := cmd.Run(t.Context()); !strings.HasSuffix(fmt.Sprint(err), fmt.Sprintf("--key %x --signature %x", cmd.Key[:], w.Signature)) {
			t.Errorf("once the tap is retired: %v", err)
		}
	}
	if (lossFlags{Dir: cmd.Dir}).checkNoneWithdrawn(a) == nil {
		t.Error("the note of the older key has replaced that of the newer")
	}
	cmd.Key = c.Secrets["tap-1"].Public()
	if _, err := cmd.withdrawal(a); err == nil {
		t.Error("it signed for another tap's key")
	}
}

func TestAReplicasHolderSignsAWithdrawalThatOthersPassOn(t *testing.T) {
	c := nodetest.New(t, nil)
	cmd := keysWithdrawCmd{ClientFlags: ClientFlags{Dir: string(hostWith(t, c, "replica-1", accord.OperatorName))}, Node: "replica-1"}
	signed, err := cmd.withdrawal(c.Accord)
	if err != nil {
		t.Fatal(err)
	}
	if err := cmd.Run(t.Context()); !strings.HasSuffix(fmt.Sprint(err), fmt.Sprintf("replica-1 --signature %x", signed.Signature)) {
		t.Errorf("the holder is told: %v", err)
	}
	if w, err := (keysWithdrawCmd{Node: "replica-1", Signature: signed.Signature}).withdrawal(c.Accord); err != nil || *w != *signed {
		t.Errorf("passing it on: %+v, %v", w, err)
	}
	for _, cmd.Node = range []string{"replica-0", "checker-0", "office-0"} {
		if _, err := cmd.withdrawal(c.Accord); err == nil {
			t.Errorf("it signed for %s", cmd.Node)
		}
	}
}
