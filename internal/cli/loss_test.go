package cli

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
)

func TestALossCarriesWhatAnOfficeOfTheLastReleaseHadVerified(t *testing.T) {
	f := lossFlags{Dir: t.TempDir()}
	const recorded = "../../test/upgrade/testdata/c5d421db.tar.gz"
	unpack := exec.Command("tar", "xzf", recorded, "-C", f.Dir, "./accord.toml", "./keys/office-0.key", "./data/office-0")
	if out, err := unpack.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	a, err := f.accord()
	if err != nil {
		t.Fatal(err)
	}
	epoch, _, _ := f.newestAccepted(a)
	n, err := f.violations(a, epoch)
	if n == 0 {
		t.Fatalf("it carries no violation: %v", err)
	}
	resume := lossResumeCmd{lossFlags: f}
	if err := resume.checkCurrent(a, &wire.Loss{Epoch: epoch, Violations: n}); err != nil {
		t.Error(err)
	}
	err = resume.checkCurrent(a, &wire.Loss{Epoch: epoch, Violations: n - 1})
	if err == nil || !strings.Contains(err.Error(), "--violations") {
		t.Errorf("another office's declaration with fewer gives: %v", err)
	}
}
