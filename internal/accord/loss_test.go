package accord_test

import (
	"path/filepath"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestAHostThatLostItsAmendmentsCanCheckTheSuccessor(t *testing.T) {
	c := nodetest.New(t, nil)
	first := c.Accord
	ended := c.Amend(func(t *wire.Terms) { t.Policy.Samples++ })
	path := filepath.Join(t.TempDir(), "successor.toml")
	if err := accord.SaveLoss(path, ended, c.Successor().Accord, &wire.Loss{Predecessor: ended.ID()}); err != nil {
		t.Fatal(err)
	}
	for _, own := range []*wire.Accord{first, ended} {
		a, successor, loss, err := accord.LoadLoss(path, own)
		if err == nil {
			err = evidence.CheckSuccessor(a, successor, loss)
		}
		if err != nil {
			t.Errorf("with %d amendments: %v", own.AmendmentCount(), err)
		}
	}
}
