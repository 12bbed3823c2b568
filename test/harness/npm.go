package harness

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// InstallPackages copies a folder that has a package-lock.json, installs its npm packages in the copy, and returns the copy.
// If they cannot be had, as on a machine with no network, the test is skipped, except in CI.
func InstallPackages(t testing.TB, folder string) (dir string) {
	t.Helper()
	install := exec.Command(Tool(t, "npm"), "ci", "--ignore-scripts", "--no-audit", "--no-fund", "--prefer-offline")
	install.Dir = t.TempDir()
	if err := os.CopyFS(install.Dir, os.DirFS(folder)); err != nil {
		t.Fatal(err)
	}
	output, err := install.CombinedOutput()
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("this test needs packages from npm's registry: %v\n%s", err, output)
	}
	if err != nil {
		t.Fatalf("npm ci: %v\n%s", err, output)
	}
	return install.Dir
}

// NodeJS returns the Node.js that is among the packages in dir, on Linux. Elsewhere it returns the machine's, which must
// be version 22 or later.
func NodeJS(t testing.TB, dir string) string {
	t.Helper()
	own, _ := filepath.Glob(filepath.Join(dir, "node_modules/node-linux-*/bin/node"))
	return Tool(t, append(own, "node")...)
}
