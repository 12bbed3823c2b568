package accord

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
)

func TestARotationSurvivesInterruptionsAndRefusesAnOldOperatorsKey(t *testing.T) {
	dir, nodes := t.TempDir(), []string{"gateway-0", "vault-0"}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	path := func(name string) string { return filepath.Join(dir, name+".key") }
	load := func(name string) config.Secrets {
		s, err := config.LoadSecrets(path(name))
		check(err)
		return s
	}
	for _, name := range append([]string{OperatorName}, nodes...) {
		check(Keygen(dir, name, config.Secrets{}))
	}
	oldOperator, vault := load(OperatorName), load("vault-0")

	for i, step := range []struct {
		apply   func(*config.Secrets)
		keys    int
		usesOld bool
	}{{AddRetentionKey, 2, true}, {UseNextRetentionKey, 2, false}, {DropOldRetentionKeys, 1, false}} {
		check(ChangeRetentionKeys(dir, new(wire.Accord), nodes[:1], step.apply)) // as if it had stopped before the vault's file
		want := RetentionKeys(load(OperatorName))
		check(ChangeRetentionKeys(dir, new(wire.Accord), nodes, step.apply))
		if len(want) != step.keys || (want[0] == oldOperator.Retention) != step.usesOld {
			t.Fatalf("step %d leaves %d keys, or encrypts with the wrong one", i, len(want))
		}
		added := "vault-" + string(rune('1'+i))
		check(Keygen(dir, added, config.Secrets{}))
		for _, name := range []string{OperatorName, "gateway-0", "vault-0", added} {
			if !slices.Equal(RetentionKeys(load(name)), want) {
				t.Errorf("after step %d, %s has other keys", i, name)
			}
		}
	}
	if load("vault-0").Signing != vault.Signing {
		t.Error("the vault's signing key changed")
	}

	current := load("vault-0").Retention
	check(os.Remove(path(OperatorName)))
	check(SaveSecrets(oldOperator, path(OperatorName)))
	err := ChangeRetentionKeys(dir, new(wire.Accord), nodes, AddRetentionKey)
	if err == nil || !strings.Contains(err.Error(), "an old copy") || load("vault-0").Retention != current {
		t.Errorf("with an old operator.key: %v", err)
	}
}
