package privacy

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/tapseal/tapseal/"

// dependencies returns the module's own packages that some packages are built from, themselves included.
func dependencies(t *testing.T, pattern string) (own []string) {
	out, err := exec.Command("go", "list", "-deps", module+pattern).Output()
	if err != nil || len(out) == 0 {
		t.Fatalf("go list %s: %v", pattern, err)
	}
	for _, path := range strings.Fields(string(out)) {
		if name, ok := strings.CutPrefix(path, module); ok {
			own = append(own, name)
		}
	}
	return own
}

// within reports whether the package name is one of trees, or lies under one.
func within(name string, trees ...string) bool {
	return slices.ContainsFunc(trees, func(tree string) bool { return name == tree || strings.HasPrefix(name, tree+"/") })
}

// The office and the replicas import no package that has a type for users' text (P5). The test lists what is
// allowed, so that a new package is refused until somebody has thought about it.
func TestTheOfficeAndReplicasAreBuiltFromNothingThatCanHoldPlaintext(t *testing.T) {
	blind := []string{
		"evidence", "standing", "core/wire", "core/build", "core/canon", "core/config", "core/monitor", "core/nonblock", "core/parallel", "core/quorum", "internal/accord", "core/node", "internal/ledger",
		"internal/disk", "internal/chapter", "internal/nodedisk", "internal/intake",
		"core/failpoint", "core/merkle", "core/overwrite", "core/rpc", "core/sleep",
		"core/proto/lanepb", "proto/ballotpb", "proto/tickpb", "core/proto/replicapb",
		"js",                       // only files, which the console sends to browsers
		"internal/oldreceipt/page", // likewise
		"internal/typed",           // dates and numbers, as people type them
	}
	for _, root := range []string{"internal/office", "internal/replica"} {
		for _, name := range dependencies(t, root+"/...") {
			if !within(name, root) && !within(name, blind...) {
				t.Errorf("%s depends on %s", root, name)
			}
		}
	}
	if slices.Contains(dependencies(t, "cmd/..."), "test/support/sim") {
		t.Error("a program links the tests' simulated network")
	}
	if got := dependencies(t, "standing"); !slices.Equal(got, []string{"core/build", "core/canon", "core/wire", "evidence", "standing"}) {
		t.Errorf("the evidence and the standing are built from %v", got)
	}
}

var roles = []string{"core/tap", "internal/replica", "internal/office", "internal/checker", "internal/operator/gateway", "internal/operator/vault"}

func TestNoRoleImportsAnother(t *testing.T) {
	for _, role := range roles {
		for _, name := range dependencies(t, role) {
			if !within(name, role) && within(name, roles...) {
				t.Errorf("%s depends on %s", role, name)
			}
		}
	}
}

func TestProductionCodeImportsNothingFromTheLab(t *testing.T) {
	for _, root := range []string{"evidence", "standing", "receipt", "inference", "idle", "internal/...", "cmd/tapseald", "core/cmd/tapseal-tap"} {
		for _, name := range dependencies(t, root) {
			if within(name, "lab", "test") {
				t.Errorf("%s depends on %s", root, name)
			}
		}
	}
}

func TestNoPublicPackageImportsAnInternalOne(t *testing.T) {
	public := []string{"core", "evidence", "idle", "inference", "js", "proto", "receipt", "standing"}
	for _, tree := range public {
		for _, name := range dependencies(t, tree+"/...") {
			if within(name, "internal") {
				t.Errorf("%s depends on %s", tree, name)
			}
		}
	}
}

func TestOnlyAReleaseOfTheCommandLeavesOutTheLab(t *testing.T) {
	for tags, want := range map[string]bool{"": true, "release": false} {
		out := must(exec.Command("go", "list", "-deps", "-tags="+tags, module+"cmd/tapseal").Output())
		if got := strings.Contains(string(out), module+"lab/"); got != want {
			t.Errorf("with the tags %q, tapseal links the lab: got %t, want %t", tags, got, want)
		}
	}
}

// Users link this package into their own programs. As above, the test lists what is allowed.
func TestTheReceiptPackageLinksNoServerAndNoMetricsOrRPCLibrary(t *testing.T) {
	allowed := []string{
		module + "receipt", module + "evidence",
		module + "core/build", module + "core/canon", module + "core/link", module + "core/openai", module + "core/sleep", module + "core/wire",
		module + "core/threads",
		"filippo.io/edwards25519", "filippo.io/mostly-harmless/vrf-r255", "github.com/gtank/ristretto255",
		"github.com/go-json-experiment/json", "golang.org/x/mod/sumdb", "golang.org/x/sys",
	}
	out := must(exec.Command("go", "list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}", module+"receipt").Output())
	for _, name := range strings.Fields(string(out)) {
		if !within(name, allowed...) {
			t.Errorf("package receipt depends on %s", name)
		}
	}
}
