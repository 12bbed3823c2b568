package rules_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/tapseal/tapseal/"

// The lists are of what is allowed, so that a new import is refused until somebody has thought about it.
var (
	purePackages = []string{"evidence", "core/build", "core/canon", "core/wire", "internal/replica/kv", "internal/replica/recovery", "internal/replica/rules"}

	pureImports = []string{
		"bytes", "cmp", "encoding/base64", "encoding/binary", "encoding/hex", "errors", "fmt", "iter", "maps", "math",
		"math/bits", "regexp", "slices", "sort", "strconv", "strings", "sync", "sync/atomic", "weak", "time", "unicode/utf8",
		"crypto/ed25519", "crypto/hmac", "crypto/sha256",
		"filippo.io/mostly-harmless/vrf-r255", "github.com/google/btree", "golang.org/x/mod/sumdb/note", "golang.org/x/mod/sumdb/tlog",
	}

	// impureNames are the parts of those imports that read a clock or a terminal, sleep or print.
	impureNames = []string{
		"time.Now", "time.Since", "time.Until", "time.Sleep", "time.After", "time.AfterFunc", "time.Tick", "time.NewTimer", "time.NewTicker",
		"fmt.Print", "fmt.Printf", "fmt.Println", "fmt.Scan", "fmt.Scanf", "fmt.Scanln", "ed25519.GenerateKey",
	}
)

// Even fmt imports os, so a list of every dependency says little. This test instead
// checks each of our own packages that the rules are built from, import by import.
func TestTheRulesAreBuiltFromNothingThatDoesIO(t *testing.T) {
	out, err := exec.Command("go", "list", "-deps", "-f", `{{.ImportPath}}|{{.Dir}}|{{join .GoFiles " "}}|{{join .Imports " "}}`).Output()
	must(t, err)
	checked := 0
	for line := range strings.Lines(string(out)) {
		fields := strings.Split(strings.TrimSpace(line), "|")
		name, own := strings.CutPrefix(fields[0], module)
		if !own {
			continue
		}
		checked++
		if !slices.Contains(purePackages, name) {
			t.Errorf("the rules depend on %s", name)
		}
		for _, path := range strings.Fields(fields[3]) {
			if !strings.HasPrefix(path, module) && !slices.Contains(pureImports, path) {
				t.Errorf("%s imports %s", name, path)
			}
		}
		for _, file := range strings.Fields(fields[2]) {
			refuseImpureNames(t, filepath.Join(fields[1], file))
		}
	}
	if checked != len(purePackages) {
		t.Errorf("%d packages were checked, want %d", checked, len(purePackages))
	}
}

func refuseImpureNames(t *testing.T, path string) {
	file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
	must(t, err)
	for node := range ast.Preorder(file) {
		selector, ok := node.(*ast.SelectorExpr)
		if !ok {
			continue
		}
		if pkg, ok := selector.X.(*ast.Ident); ok && slices.Contains(impureNames, pkg.Name+"."+selector.Sel.Name) {
			t.Errorf("%s uses %s.%s", path, pkg.Name, selector.Sel.Name)
		}
	}
}
