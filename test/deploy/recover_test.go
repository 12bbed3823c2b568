package deploy

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/tapseal/tapseal/core/config"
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
	before := filepath.Join(t.TempDir(), "before.key")
	copyFile(officeKey, before)
	_, stranger := c.newKey("office-0")
	enact := func(draw wire.Key, flags ...string) harness.Result {
		terms, _ := c.editTerms(func(t *wire.Terms) { nodeNamed(t, "office-0").Key, t.DrawKey = office.Key, draw })
		proposal := filepath.Join(t.TempDir(), "proposal")
		if result := c.accord("propose", terms, "--from=50", "--out", proposal); result.Exit != 0 {
			return result
		}
		return c.accord(append([]string{"enact", proposal, "--sign"}, flags...)...)
	}
	for want, result := range map[string]harness.Result{
		"also given for something else": enact(office.Key),
		"--new-key":                     enact(office.Draw),
		"lacks the key or the draw key": enact(stranger.Draw, "--new-key", officeKey),
		"lacks the present draw key":    enact(office.Draw, "--new-key", officeKey),
	} {
		if result.Exit != 2 || !strings.Contains(result.Stderr, want) {
			t.Fatalf("got %+v, want %q", result, want)
		}
	}
	harness.Must(t, "keys", "keep", "--key", officeKey, c.desk.Key("office-0"))
	if result := enact(office.Draw, "--new-key", officeKey); result.Exit != 0 {
		t.Fatalf("%+v", result)
	}
	harness.Must(t, "accord", "check", c.desk.Accord(), "--key", officeKey)
	wantFailure(t, 1, "lacks the earlier draw key", "accord", "check", c.desk.Accord(), "--key", before)
}

func TestTheCheckersGetOnlyAnOpeningKeyThatOneOfThemHolds(t *testing.T) {
	t.Parallel()
	c, shared := startAmendable(t, "--taps=1", "--vaults=3", "--epoch=1h"), t.TempDir()
	opening := []string{"keys", "opening", "--dir", shared}
	for _, name := range []string{"checker-0", "checker-1", "checker-2"} {
		public := accord.Public{Key: must(config.LoadSecrets(c.desk.Key(name))).Public()}
		opening = append(opening, write(filepath.Join(shared, name+".pub"), string(must(toml.Marshal(public)))))
	}
	harness.Must(t, opening...)
	harness.Must(t, "keys", "accept", "--key", site.Dir(c.Dir).Key("checker-0"), filepath.Join(shared, "opening.age"))
	c.Restart("checker-0")
	c.WaitReady("checker-0")
	var keys accord.Public
	check(config.Read(filepath.Join(shared, "opening.pub"), &keys))
	enact := func(opening, draw wire.Key) harness.Result {
		terms, _ := c.editTerms(func(t *wire.Terms) { t.OpeningKey, t.CheckersDrawKey = opening, draw })
		harness.Must(t, "accord", "propose", "--dir", string(c.desk), terms, "--from=50", "--out", terms+".proposal")
		return c.accord("enact", terms+".proposal", "--sign")
	}
	if result := enact(keys.Draw, keys.Key); !strings.Contains(result.Stderr, "no running checker holds") {
		t.Fatalf("with the two keys swapped, got %+v", result)
	}
	if result := enact(keys.Key, keys.Draw); result.Exit != 0 {
		t.Errorf("%+v", result)
	}
}
