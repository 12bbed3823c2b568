package cli

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/evidencetest"
)

func TestAnArchivedBundleVerifiesUnderTheFirstTermsBesideTheArchivesAccord(t *testing.T) {
	p, other, dir := evidencetest.New(t), evidencetest.New(t), t.TempDir()
	bundle := p.CloseEpoch()
	for range 3 {
		p.Amend(func(terms *wire.Terms) { terms.Policy.RefusalBudget++ })
		other.Amend(func(terms *wire.Terms) { terms.Policy.RefusalBudget++ })
	}
	m := &wire.Amendment{Number: 1, From: 100, Terms: *p.Accord.UpTo(0).Latest()} // too late to bear on the epoch
	m.Agree(p.Accord, p.Secrets["operator"].SigningKey())
	p.Sign(m, "office-0")
	first := p.Accord.UpTo(0)
	amended, err := first.Amend(m)
	bundle.Amendments = []wire.Amendment{*m}
	p.Sign(bundle, "replica-0")
	c := verifyCmd{Accord: filepath.Join(t.TempDir(), "given.toml"), File: filepath.Join(dir, "epoch-1.bundle")}
	if err := errors.Join(err, os.WriteFile(c.File, bundle.Pack(), 0o600)); err != nil {
		t.Fatal(err)
	}
	const sound = "the evidence is sound, and it holds a mismatch"
	want := func(given, beside *wire.Accord, said string) {
		t.Helper()
		err := config.UpdateAccord(c.Accord, given)
		if beside != nil {
			err = errors.Join(err, config.UpdateAccord(filepath.Join(dir, "accord-0001-00000000.toml"), beside))
		}
		if err = errors.Join(err, c.Run()); err == nil || !strings.Contains(err.Error(), said) {
			t.Errorf("got %v, want %q", err, said)
		}
	}
	want(amended, nil, sound)
	want(first, nil, "needs amendments")
	want(other.Accord, nil, "do not belong together")
	want(first, amended, sound)
	want(other.Accord.UpTo(0), amended, "do not belong together")
	want(first, other.Accord, "not sound evidence")
	want(first, p.Accord, "not sound evidence") // whose first amendment is another
}
