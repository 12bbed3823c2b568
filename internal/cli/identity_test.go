package cli

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestACommandChoosesAgainOnceItsKeyIsRetired(t *testing.T) {
	c, dir := nodetest.New(t, nodetest.Counts{wire.Gateway: 2}), site.Dir(t.TempDir())
	err := errors.Join(config.UpdateAccord(dir.Accord(), c.Accord), os.Mkdir(filepath.Dir(dir.Key("")), 0o700))
	for _, name := range c.Accord.Own().Names(wire.Gateway) {
		err = errors.Join(err, accord.SaveSecrets(c.Self(name).Secrets, dir.Key(name)))
	}
	flags := ClientFlags{Dir: string(dir)}
	_, first, choosing := flags.selves()
	if err := errors.Join(err, choosing); err != nil {
		t.Fatal(err)
	}
	first.SetAccord(c.Amend(func(terms *wire.Terms) {
		terms.Nodes = slices.DeleteFunc(terms.Nodes, func(n wire.Node) bool { return n.Name == first.Name })
		for i, n := range terms.Nodes {
			if n.Role == wire.Tap {
				terms.Nodes[i].Gateways = []string{"gateway-1"}
			}
		}
	}))
	if _, next, ok := flags.inPlaceOfRetired(nil, first); !ok || next.Name != "gateway-1" {
		t.Errorf("it keeps the key of %s", first.Name)
	}
}
