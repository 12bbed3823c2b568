//go:build linux

package explorer

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/tapseal/tapseal/test/support/longtest"
)

// TestTheLiarExploitsPlantedBugs takes away one defence at a time, in a copy of the source, and requires that some run with a
// liar then breaks the clause of P9 which that defence protects.
func TestTheLiarExploitsPlantedBugs(t *testing.T) {
	for _, p := range []struct{ name, file, right, wrong, want string }{
		{"believe one replica's count of seals", "core/quorum/follow.go", "c.Self.SetSealed(agreed.Sealed)", "c.Self.SetSealed(status.Sealed)", "MISLED"},
		{"take the cosignatures of another root", "core/wire/seal.go", "co.Epoch != epoch || co.LogRoot != root", "false", "VIOLATION P2"},
		{"let a replica vote", "core/wire/signers.go", `"vote":         {byChecker,`, `"vote":         {[]Role{Checker, Replica},`, "VIOLATION (P3|P4|P9|evidence)"},
		{"export the emptiest bundle", "internal/ledger/majority.go", "slices.Compare(fullness(y), fullness(x))", "slices.Compare(fullness(x), fullness(y))", "lacks the saved vote"},
		{"second any replica's measurement", "evidence/incident.go", "&Incident{Measurement: *m}", "&Incident{*m, []Measurement{{Topic: m.Topic, Epoch: m.Epoch}}}", "is blamed"},
		{"believe one replica's amendment", "core/rpc/gossip.go", "holders >= e.witnesses(peer.Role)", "holders >= 1", "has taken an amendment"},
		{"believe one replica's refusal", "core/quorum/client.go", "refusal != nil && len(c.Replicas) > 1", "false", "ended by itself"},
	} {
		t.Run(p.name, func(t *testing.T) {
			path, err := filepath.Abs(filepath.Join("../..", p.file))
			if err != nil {
				t.Fatal(err)
			}
			changed := longtest.Changed(t, path, p.right, p.wrong) // This much is quick, and shows that the bug can still be planted.
			longtest.Only(t)
			overlay := longtest.Overlay(t, map[string]string{path: changed})
			want := regexp.MustCompile(".*" + p.want + ".*")
			for _, seeds := range []string{"1-4", "5-12", "13-28", "29-60"} {
				out, _ := exec.Command("go", "test", "-overlay", overlay, "-vet=off", "-timeout=1h", ".", "-run=OneLyingReplica", "-seeds="+seeds).CombinedOutput()
				if caught := want.Find(out); caught != nil {
					t.Logf("seeds %s: %s", seeds, caught)
					return
				}
			}
			t.Error("not caught")
		})
	}
}

// The planted vault takes any failed read for a lost sample.
func TestTheVaultsFaultsExposeAVaultThatGivesUpTooSoon(t *testing.T) {
	path, err := filepath.Abs("../../internal/operator/retention/fetch.go")
	if err != nil {
		t.Fatal(err)
	}
	changed := longtest.Changed(t, path, "return errors.Is(err, errGone)", "return err != nil || errors.Is(err, errGone)")
	longtest.Only(t)
	overlay := longtest.Overlay(t, map[string]string{path: changed})
	for _, seeds := range []string{"8-10", "11-30", "31-60"} {
		out, _ := exec.Command("go", "test", "-overlay", overlay, "-vet=off", "-timeout=1h", ".", "-run=NoMixOfFaults", "-seeds="+seeds).CombinedOutput()
		if regexp.MustCompile("VIOLATION P7.* [1-9][0-9]* missed").Match(out) {
			return
		}
	}
	t.Error("not caught")
}

// Each planted vault lacks one of the three rules of shared text.
func TestTheAgentExposesAVaultThatIgnoresRecipes(t *testing.T) {
	for _, p := range []struct{ rule, file, right, wrong, run string }{
		{"1", "local.go", "!l.store.Holds(segments)", "len(segments) < 0", "-run=NoLossOf/lost0"},
		{"2", "store/floor.go", "if len(span.needs) == 0", "if true", "-run=NoMixOf"},
		{"3", "repair/planner.go", " && c.Falls == other.Falls", "", "-run=NoLossOf/missed1"},
	} {
		t.Run(p.rule, func(t *testing.T) {
			path, err := filepath.Abs("../../internal/operator/vault/" + p.file)
			if err != nil {
				t.Fatal(err)
			}
			changed := longtest.Changed(t, path, p.right, p.wrong)
			longtest.Only(t)
			overlay := longtest.Overlay(t, map[string]string{path: changed})
			for _, seeds := range []string{"1-4", "5-12", "13-60"} {
				args := []string{"test", "-overlay", overlay, "-vet=off", "-timeout=1h", ".", p.run, "-seeds=" + seeds}
				out, _ := exec.Command("go", args...).CombinedOutput()
				// The epoch's counts or the standing may be first to show the missed reveal.
				missed := regexp.MustCompile("VIOLATION P7.* [1-9][0-9]* (missed|random samples? went unanswered)")
				if caught := missed.Find(out); caught != nil {
					t.Logf("seeds %s: %s", seeds, caught)
					return
				}
			}
			t.Error("not caught")
		})
	}
}
