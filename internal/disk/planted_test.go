package disk

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/tapseal/tapseal/test/support/longtest"
)

// TestPlantedBugsAreCaught makes the stores take failed reads for lost data, and requires their tests to notice.
func TestPlantedBugsAreCaught(t *testing.T) {
	const (
		lanes  = "../replica/lanes/"
		vault  = "../operator/vault/store"
		proof  = "func lossIfAbsent(name string, err error) error {"
		rescan = "return f.scan(b), err"
	)
	for _, errno := range []string{"input/output error", "stale file handle"} {
		isErrno := fmt.Sprintf("err != nil && err.Error() == %q", errno)
		falseProof := proof + "\nif " + isErrno + " { return Loss{name, Corrupt, err} }"
		for _, p := range []struct{ store, file, right, wrong string }{
			{lanes + "logstore", "read.go", proof, falseProof},
			{lanes + "tile", "read.go", proof, falseProof},
			{lanes + "blob", "read.go", proof, falseProof},
			// The vault also keeps a file in which a scan found a gap, so dropping the error alone would lose nothing.
			{vault, vault + "/store.go", rescan, "if " + isErrno + " { x := f.scan(b); x.gap = nil; return x, nil }\n" + rescan},
		} {
			t.Run(filepath.Base(p.store)+": "+errno, func(t *testing.T) {
				path, err := filepath.Abs(p.file)
				if err != nil {
					t.Fatal(err)
				}
				overlay := longtest.Plant(t, path, p.right, p.wrong)
				out, _ := exec.Command("go", "test", "-overlay", overlay, "-vet=off", "-run", "^TestAFailureAtEveryReadLosesNothing$", p.store).CombinedOutput()
				caught := regexp.MustCompile(`read \d+ failed with "` + errno + `".*(data was lost|reported as damaged).*`).Find(out)
				if caught == nil {
					t.Fatalf("not caught:\n%s", out)
				}
				t.Logf("%s", caught)
			})
		}
	}
}
