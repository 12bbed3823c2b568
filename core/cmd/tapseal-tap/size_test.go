package main

import (
	"bytes"
	"encoding/json"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// Both parties must read and trust all that the tap links. So it may grow only on purpose: by raising maxLines, or by adding
// a module to the table in the auditor's guide.
const (
	maxLines = 35_087 // our own, with comments and empty lines, but without generated code
	guide    = "../../../docs/inspect/tap.md"
	core     = "github.com/tapseal/tapseal/core/"
)

type goPackage struct {
	ImportPath, Dir string
	GoFiles, SFiles []string
	Module          *struct {
		Path string
		Main bool
	}
}

func (p goPackage) isOurs() bool { return p.Module != nil && p.Module.Main }

// list runs "go list" for the system that a tap runs.
func list(t *testing.T, args ...string) (packages []goPackage) {
	cmd := exec.Command("go", append([]string{"list", "-json=ImportPath,Dir,GoFiles,SFiles,Module"}, args...)...)
	cmd.Env = append(os.Environ(), "GOOS=linux", "CGO_ENABLED=0", "GOFLAGS=")
	out, err := cmd.Output()
	for decoder := json.NewDecoder(bytes.NewReader(out)); err == nil && decoder.More(); {
		packages = append(packages, goPackage{})
		err = decoder.Decode(&packages[len(packages)-1])
	}
	if err != nil || len(packages) == 0 {
		t.Fatalf("go list %v: %v", args, err)
	}
	return packages
}

func read(t *testing.T, path string) []byte {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func TestTheTapLinksAllOfCoreAndNothingElseOfOurs(t *testing.T) {
	linked := map[string]bool{}
	for _, p := range list(t, "-deps", ".") {
		linked[p.ImportPath] = true
		if p.isOurs() && !strings.HasPrefix(p.ImportPath, core) || p.ImportPath == "net/http/pprof" {
			t.Errorf("the tap links %s", p.ImportPath)
		}
	}
	for _, p := range list(t, core+"...") {
		if !linked[p.ImportPath] {
			t.Errorf("%s is in core/, but the tap does not link it", p.ImportPath)
		}
	}
}

func TestTheTapDoesNotGrow(t *testing.T) {
	generated := regexp.MustCompile(`(?m)^// Code generated .* DO NOT EDIT\.$`)
	total := 0
	for _, p := range slices.DeleteFunc(list(t, "-deps", "."), func(p goPackage) bool { return !p.isOurs() }) {
		lines := 0
		for _, name := range slices.Concat(p.GoFiles, p.SFiles) {
			if text := read(t, filepath.Join(p.Dir, name)); !generated.Match(text) {
				lines += bytes.Count(text, []byte("\n"))
			}
		}
		t.Logf("%6d %s", lines, strings.TrimPrefix(p.ImportPath, core))
		total += lines
	}
	t.Logf("%6d in all", total)
	if total > maxLines {
		t.Errorf("the tap has %d lines, and may have %d: move out what it does not run, or take a mechanism away", total, maxLines)
	}
}

func TestTheGuideListsExactlyTheModulesThatTheTapLinks(t *testing.T) {
	linked, listed := map[string]bool{}, map[string]bool{}
	for _, p := range list(t, "-deps", ".") {
		if p.Module != nil && !p.Module.Main {
			linked[p.Module.Path] = true
		}
	}
	for _, match := range regexp.MustCompile("`([a-z.]+\\.(?:com|org|io)/[^`@ ]+)`").FindAllSubmatch(read(t, guide), -1) {
		listed[string(match[1])] = true
	}
	if !maps.Equal(linked, listed) {
		t.Errorf("the tap links\n%v\nand %s lists\n%v", slices.Sorted(maps.Keys(linked)), guide, slices.Sorted(maps.Keys(listed)))
	}
}
