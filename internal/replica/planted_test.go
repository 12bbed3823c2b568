package replica

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// TestTheSimulationCatchesPlantedFaults breaks one rule at a time, in a copy of the source,
// and requires that random schedules alone notice.
func TestTheSimulationCatchesPlantedFaults(t *testing.T) {
	if scale(0, 1) == 0 {
		t.Skip("builds and runs the simulation many times; set TAPSEAL_LONG=1")
	}
	for _, p := range []struct{ name, file, right, wrong string }{
		{"write a rival seal", "seal.go", "	return t, nil\n", "t.Put, t.Create = t.Create, nil\nreturn t, nil\n"},
		{"close a lane that is not fenced", "seal.go", "		was, id := edge.Previous, edge.Previous.Lane\n", "was, id := edge.Previous, edge.Previous.Lane\nedge.Fence = id.Number < b.latestLane(id.Tap) || edge.Fence\n"},
		{"never close a lane", "seal.go", `Fence: b.has(laneKey("gap", id))`, "Fence: false"},
		{"leave a closed lane open", "seal.go", `t.DeletePrefix = append(t.DeletePrefix, laneKey("open", id))`, ""},
		{"cosign only the last seal", "seal.go", "epoch := from + 1; epoch <=", "epoch := max(from+1, b.sealed()); epoch <="},
		{"open a gap after the close", "gaps.go", `t.Present = []string{laneKey("open", head.Lane)}`, ""},
		{"fence too soon", "gaps.go", "b.now()-silences[i])", "b.now()-2*silences[i])"},
		{"fence no superseded lane", "gaps.go", "id.Number < b.latestLane(id.Tap) || ", ""},
		{"forget a gap before its finding", "gaps.go", "case concealed || b.found(id, audit.TapReturned) ||", "case concealed || ended ||"},
		{"tick on a stale time", "clock.go", "return b.thisTick(member.Txn{Put:", "return (member.Txn{Put:"},
	} {
		t.Run(p.name, func(t *testing.T) {
			file, err := filepath.Abs(p.file)
			must(t, err)
			source, err := os.ReadFile(file)
			must(t, err)
			if strings.Count(string(source), p.right) != 1 {
				t.Fatalf("%s should have %q once", p.file, p.right)
			}
			broken, overlay := filepath.Join(t.TempDir(), "broken.go"), filepath.Join(t.TempDir(), "overlay.json")
			must(t, os.WriteFile(broken, []byte(strings.Replace(string(source), p.right, p.wrong, 1)), 0o600))
			replace, err := json.Marshal(map[string]any{"Replace": map[string]string{file: broken}})
			must(t, err)
			must(t, os.WriteFile(overlay, replace, 0o600))

			out, _ := exec.Command("go", "test", "-overlay", overlay, "-vet=off", "-timeout=1h", "-run", "^TestSimulation$", ".", fmt.Sprint("-schedules=", longSchedules)).CombinedOutput()
			caught := regexp.MustCompile(`seed \d+, at .*`).Find(out)
			if caught == nil {
				t.Fatalf("not caught:\n%s", out)
			}
			t.Logf("%s", caught)
		})
	}
}
