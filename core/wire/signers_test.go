package wire

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

// A statementType is what the source says of one type of statement.
type statementType struct {
	kind    string
	methods map[string]bool
}

// statementTypes reads every package of the module, since a statement may be defined in any.
func statementTypes(t *testing.T) map[string]*statementType {
	types := map[string]*statementType{}
	err := filepath.WalkDir("../..", func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.IsDir() && (d.Name() == "experiments" || d.Name() == ".git") {
			return fs.SkipDir
		} else if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, decl := range file.Decls {
			method, _ := decl.(*ast.FuncDecl)
			if method == nil || method.Recv == nil {
				continue
			}
			pointer, _ := method.Recv.List[0].Type.(*ast.StarExpr)
			if pointer == nil {
				continue
			}
			receiver, _ := pointer.X.(*ast.Ident)
			name := filepath.Dir(path) + "." + receiver.String()
			if types[name] == nil {
				types[name] = &statementType{methods: map[string]bool{}}
			}
			types[name].methods[method.Name.Name] = true
			if method.Name.Name == "Kind" {
				ast.Inspect(method.Body, func(n ast.Node) bool {
					if literal, ok := n.(*ast.BasicLit); ok {
						types[name].kind, _ = strconv.Unquote(literal.Value)
					}
					return true
				})
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return types
}

func TestEveryKindOfStatementSaysWhoSignsItAndWithWhichKey(t *testing.T) {
	used := map[string]bool{}
	for name, s := range statementTypes(t) {
		if !s.methods["Kind"] || !s.methods["Body"] {
			continue
		}
		row, listed := signings[s.kind]
		switch {
		case !listed:
			t.Errorf("%s, of the kind %q, has no row in signers.go", name, s.kind)
		case used[s.kind]:
			t.Errorf("%s shares the kind %q, so another's signature could pass for its own", name, s.kind)
		case (row.Key == OfItsParts) != (row.By == nil):
			t.Errorf("%s needs a signer, unless it only gathers other statements", name)
		case (row.Key == OfItsEpoch) != s.methods["KeyEpoch"]:
			t.Errorf("%s must have the method KeyEpoch if its key is of its epoch, and not otherwise", name)
		case s.methods["Key"] && row.Key == AnyKey && !row.HeldByTwo:
			t.Errorf("%s is a fact, so one lying replica could add it under a replaced key", name)
		case s.methods["Key"] && row.Key == NewestKey:
			t.Errorf("%s is a fact, and an amendment would make the saved ones invalid", name)
		}
		used[s.kind] = true
	}
	for kind := range signings {
		if !used[kind] {
			t.Errorf("no statement has the kind %q", kind)
		}
	}
}
