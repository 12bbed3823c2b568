package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/test/harness"
)

// The operator's keys reach the ledger only through a tap.
func TestTheOperatorCanProposeNewTapsOnceAllAreGone(t *testing.T) {
	t.Parallel()
	c, operator := startAmendable(t, "--taps=1", "--vaults=3", "--epoch=1h", "--no-restart"), site.Dir(t.TempDir())
	copyFile(c.desk.Accord(), operator.Accord())
	check(os.MkdirAll(filepath.Dir(operator.Key("")), 0o700))
	for _, name := range []string{accord.OperatorName, "vault-0"} {
		copyFile(c.desk.Key(name), operator.Key(name))
	}
	c.Kill("tap-0")
	_, public := c.newKey("tap-0")
	terms, _ := c.editTerms(func(t *wire.Terms) { nodeNamed(t, "tap-0").Key = public.Key })
	proposal := filepath.Join(t.TempDir(), "proposal")
	harness.Must(t, "accord", "propose", "--dir", string(operator), terms, "--from=5", "--out", proposal)
	if result := c.accord("enact", proposal, "--sign"); result.Exit != 0 {
		t.Errorf("%+v", result)
	}
}

func TestReplacedKeysNeitherComeBackNorAreLostTooSoon(t *testing.T) {
	t.Parallel()
	c := startAmendable(t, "--taps=1", "--vaults=3", "--epoch=1h")
	stale, _ := c.editTerms(func(t *wire.Terms) { t.Policy.Samples++ })
	operatorKey, operator := c.newKey(accord.OperatorName, "--replacing", c.keys())
	c.amend(func(t *wire.Terms) { t.Operator = operator.Key })
	copyFile(operatorKey, c.desk.Key(accord.OperatorName))
	if result := c.accord("propose", stale, "--from=50", "--out", filepath.Join(t.TempDir(), "proposal")); !strings.Contains(result.Stderr, "operator has been used before") {
		t.Errorf("an old file of terms gives %+v", result)
	}

	officeKey, office := c.newKey("office-0") // with no --replacing
	from := c.amend(func(t *wire.Terms) { nodeNamed(t, "office-0").Key, t.DrawKey = office.Key, office.Draw })
	checkKey := []string{"accord", "check", c.desk.Accord(), "--key", officeKey}
	wantFailure(t, 1, fmt.Sprint("lacks the earlier draw key, without which epochs before ", from), checkKey...)
	harness.Must(t, "keys", "keep", "--key", officeKey, c.desk.Key("office-0"))
	harness.Must(t, checkKey...)
}
