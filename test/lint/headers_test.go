// Package lint holds the project's own style rules, which no stock linter has.
package lint

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"
)

// hidesSideEffect reports whether the statement in the header of an if or a switch does more than
// prepare its condition. Two forms are allowed: declaring new variables, and the usual
// "x, err = f()" before a test of err.
func hidesSideEffect(header ast.Stmt) bool {
	assignment, isAssignment := header.(*ast.AssignStmt)
	if !isAssignment {
		return header != nil
	}
	if assignment.Tok == token.DEFINE {
		return false
	}
	last, isName := assignment.Lhs[len(assignment.Lhs)-1].(*ast.Ident)
	return !isName || last.Name != "err" || len(assignment.Rhs) != 1
}

// hiddenSideEffects returns where a file has such headers. If source is nil, the file is read from disk.
func hiddenSideEffects(t *testing.T, path string, source any) (found []token.Position) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, path, source, parser.ParseComments)
	if err != nil {
		t.Fatal(err)
	}
	if ast.IsGenerated(file) {
		return nil
	}
	for node := range ast.Preorder(file) {
		var header ast.Stmt
		switch statement := node.(type) {
		case *ast.IfStmt:
			header = statement.Init
		case *ast.SwitchStmt:
			header = statement.Init
		}
		if hidesSideEffect(header) {
			found = append(found, files.Position(header.Pos()))
		}
	}
	return found
}

func TestNoHeaderHidesASideEffect(t *testing.T) {
	checked := 0
	err := filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") {
			return err
		}
		checked++
		for _, position := range hiddenSideEffects(t, path, nil) {
			t.Errorf("%s: give this statement a line of its own, before the if or switch", position)
		}
		return nil
	})
	if err != nil || checked == 0 {
		t.Fatalf("%d files checked: %v", checked, err)
	}
}

func TestTheRuleOnHeadersTellsGoodFromBad(t *testing.T) {
	for header, bad := range map[string]bool{
		"if ready":                       false,
		"if n := len(s); n > 0":          false,
		"if n, err = read(); err != nil": false,
		"if mu.Lock(); ready":            true,
		"if n++; n > 3":                  true,
		"if n += 2; n > 3":               true,
		"if s = append(s, 1); ready":     true,
		"if n, err = 0, nil; ready":      true,
		"if c <- 1; ready":               true,
		"switch mu.Lock(); state":        true,
	} {
		found := hiddenSideEffects(t, "example.go", "package p; func f() { "+header+" {} }")
		if got := len(found) > 0; got != bad {
			t.Errorf("%q: reported %v, want %v", header, got, bad)
		}
	}
}
