package lint

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// storeFiles matches the code that must reach its files only through internal/disk.
var storeFiles = []string{
	"internal/replica/lanes/*.go",
	"internal/replica/lanes/logstore/*.go",
	"internal/replica/lanes/tile/*.go",
	"internal/replica/lanes/blob/*.go",
	"internal/replica/handover/*.go",
	"internal/operator/vault/*.go",
	"internal/operator/vault/store/*.go",
	"internal/office/accepted.go",
}

var (
	// With these packages a store could open files, or interpret their errors, by itself.
	fileImports = []string{`"os"`, `"syscall"`, `"io/ioutil"`, `"golang.org/x/sys/unix"`}
	// These errors are for disk.Classify to interpret.
	fileErrors = []string{"ErrNotExist", "ErrPermission", "PathError"}
	// These methods of a disk.Disk or disk.File destroy data, and ask for no disk.Loss.
	destructiveMethods = []string{"Remove", "Truncate", "Rename"}
)

// mayDestroy lists the only functions that may call a destructive method, each with the reason why that loses
// nothing. "It could not be read" is never such a reason: use disk.Discard, which demands proof.
var mayDestroy = map[string]string{
	"store.Carry":             "it writes under numbers that no file of shards has, and an index is only a cache",
	"logstore.Sweep":          "the tiles hold only expired records",
	"blob.removeUnneeded":     "the blobs have expired, were never acknowledged, or are in other packs",
	"blob.Revive":             "the pack has just read as sound, and gets its name back",
	"logstore.SetAside":       "the files are kept under other names",
	"handover.Discard":        "the note is spent",
	"vault.noteRound":         "the marker is an empty file",
	"vault.outliveEarlier":    "an empty marker, whose work is done",
	"vault.noticeCovered":     "an empty marker, once the vault has caught up",
	"logstore.Remove":         "it only passes on a call, whose caller is checked",
	"store.free":              "every segment in the file has expired, or it is a spare",
	"store.keepAsSpare":       "every segment in the file has expired",
	"store.shorten":           "the file has been freed, or its end is the unused part of a spare",
	"store.removeIndex":       "a scan of the file rebuilds its index",
	"store.removeTally":       "only fsck reads a tally",
	"store.dropOrphanIndexes": "an index is of no use without its file, and only fsck reads a tally",
	"store.create":            "the new file is still empty, or a spare",
	"store.abandon":           "the new file is still empty, or a spare",
	"store.sift":              "a draft is only a copy",
	"store.replaceSifted":     "the draft has every shard that the file's index lists, but for those that have expired",
	"store.finish":            "the tail holds only zeros, noise, or a write that was never acknowledged",
}

// fileLayerViolations returns where a file goes around internal/disk. If source is nil, the file is read from disk.
// It adds to used the entries of mayDestroy that the file needs.
func fileLayerViolations(t *testing.T, path string, source any, used map[string]bool) (found []string) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, path, source, 0)
	if err != nil {
		t.Fatal(err)
	}
	report := func(at ast.Node, problem string) {
		found = append(found, fmt.Sprintf("%s: %s", files.Position(at.Pos()), problem))
	}
	for _, spec := range file.Imports {
		if slices.Contains(fileImports, spec.Path.Value) {
			report(spec, "use internal/disk instead of "+spec.Path.Value)
		}
	}
	for _, declaration := range file.Decls {
		name := file.Name.Name + "."
		if function, ok := declaration.(*ast.FuncDecl); ok {
			name += function.Name.Name
		}
		for node := range ast.Preorder(declaration) {
			selector, ok := node.(*ast.SelectorExpr)
			switch {
			case !ok:
			case slices.Contains(fileErrors, selector.Sel.Name):
				report(node, "use disk.Classify instead of "+selector.Sel.Name)
			case slices.Contains(destructiveMethods, selector.Sel.Name):
				used[name] = true
				if mayDestroy[name] == "" {
					report(node, name+" destroys data without a disk.Loss: use disk.Discard, or say in mayDestroy why nothing is lost")
				}
			}
		}
	}
	return found
}

func TestStoresUseOnlyTheFileLayer(t *testing.T) {
	used := map[string]bool{}
	for _, pattern := range storeFiles {
		paths, err := filepath.Glob(filepath.Join("../..", pattern))
		if err != nil || len(paths) == 0 {
			t.Fatalf("%s matches no file: %v", pattern, err)
		}
		for _, path := range paths {
			if strings.HasSuffix(path, "_test.go") {
				continue
			}
			for _, violation := range fileLayerViolations(t, path, nil, used) {
				t.Error(violation)
			}
		}
	}
	for name := range mayDestroy {
		if !used[name] {
			t.Errorf("%s no longer destroys anything: take it out of mayDestroy", name)
		}
	}
}

func TestTheRuleOnStoresTellsGoodFromBad(t *testing.T) {
	for source, bad := range map[string]bool{
		`func open() { disk.Discard(d, loss) }`:          false,
		`func removeUnneeded() { d.Remove(name) }`:       false,
		`func open() { d.Remove(name) }`:                 true,
		`func open() { handle.Truncate(0) }`:             true,
		`func open() { errors.Is(err, fs.ErrNotExist) }`: true,
		`import files "os"`:                              true,
	} {
		found := fileLayerViolations(t, "example.go", "package blob; "+source, map[string]bool{})
		if got := len(found) > 0; got != bad {
			t.Errorf("%q: reported %v, want %v", source, got, bad)
		}
	}
}
