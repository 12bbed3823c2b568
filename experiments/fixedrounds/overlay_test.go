package fixedrounds

import (
	"bytes"
	"os"
	"os/exec"
	"testing"
)

func TestTheGatewayBuildsWithFixedRounds(t *testing.T) {
	build := exec.Command("go", "list", "-overlay=experiments/fixedrounds/overlay.json", "-export", "-f={{.Export}}", "./internal/operator/gateway")
	build.Dir, build.Stderr = "../..", os.Stderr
	archive, err := build.Output()
	if err != nil {
		t.Fatal(err)
	}
	compiled, err := os.ReadFile(string(bytes.TrimSpace(archive)))
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Contains(compiled, []byte("TAPSEAL_ROUND")) {
		t.Error("the overlay replaced nothing")
	}
}
