// Package checkout finds the project's own files for a test.
package checkout

import (
	"os"
	"path/filepath"
)

// root is found once, before any test can change the working folder. A source file's compiled-in path would not do,
// since -trimpath removes it.
var root = func() string {
	dir, _ := os.Getwd()
	for ; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "CONTRIBUTING.md")); err == nil {
			break
		}
	}
	return dir
}()

// Path returns the absolute path of a file that is named from the top of the checkout.
func Path(name string) string { return filepath.Join(root, name) }
