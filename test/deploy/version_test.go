package deploy

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/nettest"
)

// Whatever a release of format version 1 wrote must be refused as such, and not as damaged or false. That
// release wrote the files in testdata/version1. Its accord has no line with the version, which was optional.
func TestFilesOfEarlierVersionsGetAClearError(t *testing.T) {
	t.Parallel()
	const want, oldAccord, oldBundle = "format version 1", "testdata/version1/accord.toml", "testdata/version1/epoch-2.bundle"
	dir := t.TempDir()
	hosts := write(filepath.Join(dir, "hosts"), "h replica-0..2 vault-0 gateway-0..1 office-0 checker-0..2 tap-0\n")
	harness.Must(t, "rehearse", "--hosts", hosts, "--dir", dir)
	folder := site.Dir(filepath.Join(dir, "h"))

	wantFailure(t, 1, want, "accord", "check", oldAccord)
	wantFailure(t, 2, want, "receipt", "complain", "--console=http://"+nettest.RefusingAddress(t), "ts1.AAAA")
	got := harness.Run(t, "verify", oldBundle, "--accord", folder.Accord())
	if got.Exit != 2 || !strings.Contains(got.Stderr, want) || strings.Contains(got.Stdout, "UNSOUND") {
		t.Errorf("an old bundle gave %+v", got)
	}

	// The draw had only the office's key in version 2.
	wantFailure(t, 1, "format version 2", "accord", "check", "testdata/version2/accord.toml")
	wantFailure(t, 2, "format version 2", "verify", "testdata/version2/epoch-2.bundle", "--accord", folder.Accord())

	key := folder.Key("tap-0")
	write(key, strings.Replace(string(must(os.ReadFile(key))), "version = 3", "version = 1", 1))
	wantFailure(t, 2, want, "accord", "check", folder.Accord(), "--key", key)
	wantFailure(t, 2, want, "node", "--accord", folder.Accord(), "--key", key, "--data", t.TempDir())

	write(folder.Accord(), "version = 1\n"+string(must(os.ReadFile(oldAccord))))
	wantFailure(t, 2, want, "up", "--dir", string(folder))
	wantFailure(t, 2, want, "epochs", "--dir", string(folder))
}
