package lint

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// mayImportUnsafe lists the folders that need package unsafe, for shared memory or for system calls. A tap links none of them.
var mayImportUnsafe = []string{"lab/model/hardware", "test/promises/rig", "experiments/socketwrites"}

// pointerMethods are those by which package reflect gives out the address of a private field.
var pointerMethods = []string{"UnsafePointer", "UnsafeAddr", "NewAt"}

// waysPastPrivacy returns where a file has the means to change another package's private data. The directive go:linkname needs
// no rule, since it works only in a file that imports unsafe. If source is nil, the file is read from disk.
func waysPastPrivacy(t *testing.T, path string, source any) (found []token.Position) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, path, source, parser.ParseComments)
	if err != nil {
		t.Fatal(err)
	}
	excused := ast.IsGenerated(file) || slices.Contains(mayImportUnsafe, strings.TrimPrefix(filepath.Dir(path), "../../"))
	for node := range ast.Preorder(file) {
		var bad bool
		switch node := node.(type) {
		case *ast.ImportSpec:
			bad = strings.Trim(node.Path.Value, "\"`") == "unsafe" && !excused
		case *ast.SelectorExpr:
			bad = slices.Contains(pointerMethods, node.Sel.Name)
		}
		if bad {
			found = append(found, files.Position(node.Pos()))
		}
	}
	return found
}

func TestNothingReachesIntoAnotherPackagesPrivateFields(t *testing.T) {
	checked := 0
	err := filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") {
			return err
		}
		checked++
		for _, position := range waysPastPrivacy(t, path, nil) {
			t.Errorf("%s: use the other package's API, whatever it costs; journal/https.md says why", position)
		}
		return nil
	})
	if err != nil || checked == 0 {
		t.Fatalf("%d files checked: %v", checked, err)
	}
}

func TestTheRuleOnPrivateFieldsTellsGoodFromBad(t *testing.T) {
	for source, bad := range map[string]bool{
		`import "reflect"; var name = reflect.TypeOf(v).Field(0).Name`: false,
		`import "unsafe"`:                            true,
		`import _ "unsafe"`:                          true,
		`var p = (*T)(field.Addr().UnsafePointer())`: true,
		`var address = field.UnsafeAddr`:             true,
		`var v = reflect.NewAt(field.Type(), p)`:     true,
	} {
		if got := len(waysPastPrivacy(t, "example.go", "package p; "+source)) > 0; got != bad {
			t.Errorf("%q: reported %v, want %v", source, got, bad)
		}
	}
}
