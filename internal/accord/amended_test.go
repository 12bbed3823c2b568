package accord_test

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestRetiringAnOfficeTakesItsDrawKeyOutOfForce(t *testing.T) {
	a := nodetest.New(t, nodetest.Counts{wire.Office: 2}).Accord
	terms := *a.Latest()
	terms.Nodes = slices.DeleteFunc(slices.Clone(terms.Nodes), func(n wire.Node) bool { return n.Name == "office-1" })
	kept := accord.CheckDrawKeyLeaves(a, &terms)
	_, terms.DrawKey = accord.NewDrawKey()
	if replaced := accord.CheckDrawKeyLeaves(a, &terms); kept == nil || replaced != nil {
		t.Errorf("with the old draw key: %v; with a new one: %v", kept, replaced)
	}
}

func TestSavingAnAmendmentEncodesNoEarlierOneAgain(t *testing.T) {
	c := nodetest.New(t, nil)
	for range 50 {
		c.Amend(func(terms *wire.Terms) { terms.Policy.Samples++ })
	}
	if n := testing.AllocsPerRun(10, func() { config.FileOf(c.Accord) }); n > 3*50 {
		t.Errorf("it takes %v allocations", n)
	}
}

func TestSavingAnAmendmentCostsTheSameAfterManyOthers(t *testing.T) {
	c := nodetest.New(t, nil)
	self, first := c.Self("vault-0"), c.Accord
	save := quorum.AmendmentSaver(self)
	var costs []uint64 // in bytes allocated, which all that is written is too
	for range 100 {
		self.SetAccord(c.Amend(func(terms *wire.Terms) { terms.Policy.Samples++ }))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		save()
		runtime.ReadMemStats(&after)
		costs = append(costs, after.TotalAlloc-before.TotalAlloc)
	}
	if early, late := slices.Min(costs[:5]), slices.Min(costs[95:]); late > early+early/10 {
		t.Errorf("an early save takes %d bytes, and a late one %d", early, late)
	}
	loaded, err := config.LoadAccord(filepath.Join(self.Dir, "amended.toml"))
	if err != nil || loaded.Version() != c.Accord.Version() || quorum.WithSavedAmendments(first, self.Dir).Version() != c.Accord.Version() {
		t.Errorf("the file is not the accord: %v", err)
	}
}

func TestATornSaveLosesNoEarlierAmendmentAndIsMended(t *testing.T) {
	c := nodetest.New(t, nil)
	self, first := c.Self("vault-0"), c.Accord
	path := filepath.Join(self.Dir, "amended.toml")
	amend := func(save func()) []byte {
		self.SetAccord(c.Amend(func(terms *wire.Terms) { terms.Policy.Samples++ }))
		save()
		text, _ := os.ReadFile(path)
		return text
	}
	save := quorum.AmendmentSaver(self)
	amend(save)
	two, three := amend(save), amend(save)
	for size := len(two); size < len(three)-2; size++ {
		for _, rest := range [][]byte{nil, make([]byte, len(three)-size)} {
			if err := os.WriteFile(path, slices.Concat(three[:size], rest), 0o600); err != nil {
				t.Fatal(err)
			}
			if n := quorum.WithSavedAmendments(first, self.Dir).AmendmentCount(); n != 2 {
				t.Fatalf("%d bytes of %d give %d amendments", size, len(three), n)
			}
		}
	}
	save = quorum.AmendmentSaver(self)
	for _, after := range []string{"a restart", "the file's loss"} {
		amend(save)
		if a, err := config.LoadAccord(path); err != nil || a.Version() != c.Accord.Version() {
			t.Errorf("after %s, the file is not the accord: %v", after, err)
		}
		os.Remove(path)
	}
}

// The node's own accord.toml has every amendment, so it has none to learn.
func TestADamagedSaveIsMendedAtTheNextStart(t *testing.T) {
	c := nodetest.New(t, nil)
	self, first := c.Self("vault-0"), c.Accord
	path := filepath.Join(self.Dir, "amended.toml")
	self.SetAccord(c.Amend(func(terms *wire.Terms) { terms.Policy.Samples++ }))
	if err := errors.Join(os.MkdirAll(self.Dir, 0o700), os.WriteFile(path, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	quorum.AmendmentSaver(self)()
	if a, err := config.LoadAccord(path); err != nil || a.Version() != c.Accord.Version() {
		t.Errorf("the file is not the accord: %v", err)
	}
	later := c.Amend(func(terms *wire.Terms) { terms.Policy.Samples++ }) // as if the start could not read the file
	if err := config.UpdateAccord(path, later); err != nil {
		t.Fatal(err)
	}
	quorum.AmendmentSaver(self)()
	if quorum.WithSavedAmendments(first, self.Dir).Version() != later.Version() {
		t.Error("the file has lost an amendment")
	}
}

// Whoever could install a key alone could install its own. A stolen key is withdrawn instead: see test/restarts.
func TestNoKeyIsReplacedThoughOnePartyRefuses(t *testing.T) {
	for _, name := range []string{"checker-0", "tap-0"} {
		c := nodetest.New(t, nil)
		m := &wire.Amendment{Number: 1, From: 5, Terms: *c.Accord.Latest()}
		m.Terms.Nodes = slices.Clone(m.Terms.Nodes)
		m.Terms.Nodes[slices.IndexFunc(m.Terms.Nodes, func(n wire.Node) bool { return n.Name == name })].Key[0]++
		m.Agree(c.Accord, c.Secrets[name].SigningKey())
		c.Sign(m, "office-0")
		if _, err := c.Accord.Amend(m); err == nil {
			t.Errorf("%s replaced its own key", name)
		}
	}
}
