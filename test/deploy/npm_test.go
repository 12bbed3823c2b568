package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tapseal/tapseal/test/harness"
)

// Given a git URL, npm packs the repository's root.
func TestNpmInstallsThePackageFromItsFolderAndFromTheRoot(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("this runs real processes")
	}
	for _, folder := range []string{"../../js", "../.."} {
		project := t.TempDir()
		if err := os.WriteFile(filepath.Join(project, "package.json"), []byte("{}"), 0o644); err != nil {
			t.Fatal(err)
		}
		install := exec.Command(harness.Tool(t, "npm"), "install", "--offline", "--no-audit", "--cache", t.TempDir(),
			"--install-links", must(filepath.Abs(folder)))
		use := exec.Command(harness.Tool(t, "node"), "--input-type=module", "-e", `import { Verifier } from "tapseal"`)
		install.Dir, use.Dir = project, project
		output(t, install)
		output(t, use)
	}
}
