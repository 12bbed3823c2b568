package main

import (
	"go/build"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// The parsers share a process with the tap's key. A flaw in them cannot reach it while the language checks their memory.
func TestNothingOfOursInTheTapEscapesTheLanguagesChecks(t *testing.T) {
	for _, p := range list(t, core+"...") {
		all, err := build.ImportDir(p.Dir, 0)
		if err != nil || len(all.SFiles)+len(all.CgoFiles) > 0 {
			t.Errorf("%s has assembly or C (%v)", p.ImportPath, err)
		}
		for _, name := range slices.DeleteFunc(p.GoFiles, func(s string) bool { return strings.HasSuffix(s, ".pb.go") }) {
			file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(p.Dir, name), nil, parser.ImportsOnly)
			if err != nil {
				t.Fatal(err)
			}
			for _, imported := range file.Imports {
				if slices.Contains([]string{`"unsafe"`, `"plugin"`, `"os/exec"`}, imported.Path.Value) {
					t.Errorf("%s/%s imports %s", p.ImportPath, name, imported.Path.Value)
				}
			}
		}
	}
}
