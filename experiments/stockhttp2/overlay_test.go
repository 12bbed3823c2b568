package stockhttp2

import (
	"bytes"
	"os"
	"os/exec"
	"testing"
)

func TestTheServerBuildsWithStockHTTP2(t *testing.T) {
	build := exec.Command("go", "list", "-overlay=experiments/stockhttp2/overlay.json", "-export", "-f={{.Export}}", "./core/api")
	build.Dir, build.Stderr = "../..", os.Stderr
	archive, err := build.Output()
	if err != nil {
		t.Fatal(err)
	}
	compiled, err := os.ReadFile(string(bytes.TrimSpace(archive)))
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Contains(compiled, []byte("TAPSEAL_MERGE")) {
		t.Error("the overlay replaced nothing")
	}
}
