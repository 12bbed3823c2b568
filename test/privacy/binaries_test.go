package privacy

import (
	"bytes"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/test/harness"
)

// tapseald needs the stand-in model, but not the functions with which the drills tamper with it. A Go
// binary keeps the name of every function that it contains, inlined or not, for stack traces.
func TestTheDeployedBinariesHoldNoneOfTheModelsCodeForDrills(t *testing.T) {
	source := must(parser.ParseFile(token.NewFileSet(), "../../lab/model/drills.go", nil, 0))
	var symbols []string
	for _, declaration := range source.Decls {
		function, ok := declaration.(*ast.FuncDecl)
		if !ok {
			continue
		}
		if function.Recv != nil {
			t.Errorf("%s is a method, which the linker may keep even though nothing calls it", function.Name)
		}
		symbols = append(symbols, module+"lab/model."+function.Name.Name)
	}
	if len(symbols) == 0 {
		t.Fatal("drills.go has no functions")
	}
	// The lab's binary must have every symbol, which shows that the search can find them.
	for program, want := range map[string]bool{"tapseal": true, "tapseald": false, "tapseal-tap": false} {
		binary := must(os.ReadFile(harness.Program(t, program)))
		for _, symbol := range symbols {
			if got := bytes.Contains(binary, []byte(symbol+"\x00")); got != want {
				t.Errorf("%s contains %s: got %t, want %t", program, symbol, got, want)
			}
		}
	}
}

// The tapseal command holds both the lab and a deployment's tools, with each subcommand in its own file.
func TestOnlyTheLabsCommandsImportTheLab(t *testing.T) {
	labCommands := []string{"bench.go", "demo.go", "demo_training.go", "drill.go", "drill_compute.go", "load.go", "node.go", "rehearse.go", "up.go"}
	paths := must(filepath.Glob("../../cmd/tapseal/*.go"))
	if len(paths) <= len(labCommands) {
		t.Fatalf("found only %v", paths)
	}
	for _, path := range paths {
		if slices.Contains(labCommands, filepath.Base(path)) {
			continue
		}
		for _, spec := range must(parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)).Imports {
			if strings.Contains(spec.Path.Value, module+"lab/") {
				t.Errorf("%s imports %s", path, spec.Path.Value)
			}
		}
	}
}
