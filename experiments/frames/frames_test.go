package frames

import (
	"flag"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/test/support/longtest"
)

var out = flag.String("out", "", "build a tapseal with each design in this `folder`; without it, the designs are only compiled")

// A change replaces a passage that a file of the product has exactly once.
type change struct{ file, passage, replacement string }

const (
	rounds = "internal/operator/gateway/rounds.go"
	send   = "internal/operator/gateway/send.go"
)

var neverBehind = change{rounds, "max(2, crowding)", "max(1, crowding)"}

var designs = map[string][]change{
	// Rounds by the clock, of one length however many links there are.
	"fixed-4ms":  {{rounds, "longRound  = 2 * shortRound", "longRound = shortRound"}, neverBehind},
	"fixed-12ms": {{rounds, "shortRound = 4 *", "shortRound = 12 *"}, {rounds, "longRound  = 2 * shortRound", "longRound = shortRound"}, neverBehind},

	// No clock: a frame leaves as soon as the vaults have room for one, and at least a millisecond after the last.
	"eager": {
		{rounds, "length - time.Duration(t.UnixNano())%length", "time.Millisecond"},
		{"core/link/frame.go", "FrameRate  = 300", "FrameRate = 1200"},
	},

	// Each block goes whole to three vaults, and two confirm it. That is a third of the messages, and twice the bytes.
	"copies": {{"internal/operator/retention/client.go", "self, nil)",
		"self, func(int) shard.Shape { return shard.Shape{Data: 1, Parity: 2} })"}},

	// Replicas wait up to a millisecond for the taps that send in every round, to share a sync: see journal/cheaper-commits.md.
	"lingering-replicas": {{"internal/replica/lanes/store.go", "s.batches.Wary = true", "s.batches.Wary, s.batches.Lingers = true, true"}},

	// The tap gets a frame before the vaults have confirmed it, and commits it meanwhile. The design that was measured also
	// held the release until the confirmation came, and builds at bab205ae. This does not, so it shows the most that could be gained.
	"overlap": {
		{send, "!o.frames[0].confirmed.Pending()", "true"},
		{send, "if frames[0].early {", "{"},
		{send, "f.confirmed.Wait(ctx)", "ctx.Err()"},
	},
}

func TestEachDesignBuilds(t *testing.T) {
	root, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	for name, changes := range designs {
		t.Run(name, func(t *testing.T) {
			texts, packages := map[string]string{}, []string{}
			for _, c := range changes {
				path := filepath.Join(root, c.file)
				if changed := longtest.Changed(t, path, c.passage, c.replacement); texts[path] == "" {
					texts[path], packages = changed, append(packages, filepath.Dir(path))
				} else {
					texts[path] = strings.Replace(texts[path], c.passage, c.replacement, 1)
				}
			}
			if *out != "" {
				packages = []string{"-o", filepath.Join(*out, name), "./cmd/tapseal"}
			}
			build := exec.Command("go", append([]string{"build", "-overlay", longtest.Overlay(t, texts)}, packages...)...)
			build.Dir = root
			if output, err := build.CombinedOutput(); err != nil {
				t.Fatalf("%v\n%s", err, output)
			}
		})
	}
}
