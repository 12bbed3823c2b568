package levels

import (
	"crypto/sha256"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/test/support/checkout"
)

// This file reads the source, and gives a fingerprint to each piece that decides what nodes send, sign or store:
//
//   - each message, enum and service of a .proto file, and each table of who may call what;
//   - each function that is given a canon.Coder, whole, and the constants of the types that it codes;
//   - in any other declaration, each use of canon, encoding/binary, a domain tag or a state file;
//   - the names of files, magic numbers, headers and questions, and the fields of TOML files.
//
// Comments, messages and the names of local variables make no difference. It cannot see a field's meaning change.

const module = "github.com/tapseal/tapseal/"

var (
	// These use encoding/binary for outside protocols, or for hashes that never leave the process.
	notOurFormats = regexp.MustCompile(`^(core/api|internal/engine|internal/tenant)\b|proto/\w+pb$`)
	namesAFormat  = regexp.MustCompile(`(File|Suffix|[mM]agic|Header|Protocol|Packet|Question|Method|Mark)$|^Ask[A-Z]`)
	makesAFormat  = regexp.MustCompile(`^(encoding/binary|` + module + `core/canon)\.|/core/wire\.(Domain|TagPrefix)$|/core/node\.(Save|Load)$`)
	forOneSystem  = regexp.MustCompile(`_(linux|unix|darwin|windows|amd64|arm64|other)\.go$`) // The record must not depend on who makes it.
	keyTables     = "internal/replica/rules/keys.go"                                          // the keys under which a replica stores its facts
)

type sourcePackage struct {
	path  string
	files []string
}

// A source is the deployed programs under some build tags.
type source struct {
	packages  []sourcePackage
	files     *token.FileSet
	importer  types.Importer
	described map[string]description // by package, as it is on disk
}

var sources = map[string]*source{}

func loadSource(t *testing.T, tags string) *source {
	if sources[tags] != nil {
		return sources[tags]
	}
	list := exec.Command("go", "list", "-deps", "-export", "-tags="+tags, "-f", `{{.ImportPath}}|{{.Export}}|{{.Dir}}|{{join .GoFiles " "}}`,
		"./cmd/tapseald", "./internal/cli")
	list.Dir, list.Stderr = checkout.Path("."), t.Output()
	s, exports := &source{files: token.NewFileSet(), described: map[string]description{}}, map[string]string{}
	for line := range strings.Lines(string(must(list.Output()))) {
		fields := strings.Split(line, "|")
		exports[fields[0]] = fields[1]
		if path, ours := strings.CutPrefix(fields[0], module); ours && !notOurFormats.MatchString(path) {
			p := sourcePackage{path: path}
			for _, name := range strings.Fields(fields[3]) {
				if !forOneSystem.MatchString(name) {
					p.files = append(p.files, filepath.Join(fields[2], name))
				}
			}
			s.packages = append(s.packages, p)
		}
	}
	s.importer = importer.ForCompiler(s.files, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) })
	sources[tags] = s
	return s
}

// A description has the text of each piece, by its name.
type description map[string]string

// describeFormats returns a sorted line for each piece, with its name and fingerprint. Files in texts have that text instead.
func describeFormats(t *testing.T, tags string, texts map[string]string) (lines []string) {
	s, all := loadSource(t, tags), description{}
	read := func(path string) string {
		if text, changed := texts[path]; changed {
			return text
		}
		return string(must(os.ReadFile(path)))
	}
	for _, p := range s.packages {
		if slices.ContainsFunc(p.files, func(path string) bool { return texts[path] != "" }) {
			maps.Copy(all, s.describe(p, read))
			continue
		}
		if s.described[p.path] == nil {
			s.described[p.path] = s.describe(p, read)
		}
		maps.Copy(all, s.described[p.path])
	}
	for _, pattern := range []string{"proto/*/*.proto", "core/proto/*/*.proto"} {
		for _, path := range must(filepath.Glob(checkout.Path(pattern))) {
			text := regexp.MustCompile(`//.*`).ReplaceAllString(read(path), "")
			for _, m := range regexp.MustCompile(`(?ms)^(?:message|enum|service) (\w+) (\{\}|\{.*?^\})`).FindAllStringSubmatch(text, -1) {
				all[filepath.Base(path)+" "+m[1]] = strings.Join(strings.Fields(m[2]), " ")
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		lines = append(lines, fmt.Sprintf("%s\t%.6x", name, sha256.Sum256([]byte(all[name]))))
	}
	return lines
}

// A describer describes one package.
type describer struct {
	*types.Info
	path  string
	found description
}

func (s *source) describe(p sourcePackage, read func(string) string) description {
	var files []*ast.File
	for _, path := range p.files {
		files = append(files, must(parser.ParseFile(s.files, path, read(path), parser.SkipObjectResolution)))
	}
	d := describer{&types.Info{Types: map[ast.Expr]types.TypeAndValue{}, Uses: map[*ast.Ident]types.Object{}, Defs: map[*ast.Ident]types.Object{}}, p.path, description{}}
	config := types.Config{Importer: s.importer, Error: func(error) {}} // It lacks the files that are for one system.
	_, _ = config.Check(module+p.path, s.files, files, d.Info)
	for i, file := range files {
		for _, declaration := range file.Decls {
			if f, ok := declaration.(*ast.FuncDecl); ok {
				name := f.Name.Name
				if f.Recv != nil {
					name = strings.TrimPrefix(types.ExprString(f.Recv.List[0].Type), "*") + "." + name
				}
				d.addUses(name, f)
				continue
			}
			for _, spec := range declaration.(*ast.GenDecl).Specs {
				d.addSpec(spec, strings.HasSuffix(p.files[i], keyTables))
			}
		}
	}
	return d.found
}

func (d describer) add(name, text string) { d.found[d.path+" "+name] += text + "\n" }

func (d describer) addSpec(spec ast.Spec, whole bool) {
	switch spec := spec.(type) {
	case *ast.ValueSpec:
		for _, name := range spec.Names {
			if c, ok := d.Defs[name].(*types.Const); ok && namesAFormat.MatchString(name.Name) {
				d.add(name.Name, c.Val().ExactString())
			}
		}
		if first := d.Defs[spec.Names[0]]; whole || first != nil && first.Type().String() == module+"core/rpc.Access" {
			d.add(spec.Names[0].Name, d.shape(spec))
		} else {
			d.addUses(spec.Names[0].Name, spec)
		}
	case *ast.TypeSpec:
		ast.Inspect(spec, func(n ast.Node) bool {
			if field, ok := n.(*ast.Field); ok && field.Tag != nil && strings.Contains(field.Tag.Value, "toml:") {
				d.add(spec.Name.Name+" in TOML", field.Tag.Value)
			}
			return true
		})
	}
}

// addUses adds the parts of a declaration that make a format.
func (d describer) addUses(name string, declaration ast.Node) {
	ast.Inspect(declaration, func(n ast.Node) bool {
		var makes bool
		switch n := n.(type) {
		case *ast.FuncDecl:
			makes = d.takesCoder(n.Type)
		case *ast.FuncLit:
			makes = d.takesCoder(n.Type)
		case *ast.CallExpr:
			makes = d.isFormatMaker(n.Fun)
		case *ast.BinaryExpr:
			makes = d.isFormatMaker(n.X)
		}
		if makes {
			d.add(name, d.shape(n))
		}
		return !makes
	})
}

func (d describer) takesCoder(f *ast.FuncType) bool {
	return slices.ContainsFunc(f.Params.List, func(p *ast.Field) bool { return fmt.Sprint(d.TypeOf(p.Type)) == "*"+module+"core/canon.Coder" })
}

func (d describer) isFormatMaker(e ast.Expr) bool {
	if selector, ok := e.(*ast.SelectorExpr); ok {
		e = selector.Sel
	}
	name, _ := e.(*ast.Ident)
	used := d.Uses[name]
	return used != nil && used.Pkg() != nil && makesAFormat.MatchString(used.Pkg().Path()+"."+used.Name())
}

// shape returns some code with each constant replaced by its value, and each local variable by a number.
func (d describer) shape(code ast.Node) string {
	var text strings.Builder
	var locals []types.Object
	var visit func(ast.Node) bool
	visit = func(n ast.Node) bool {
		if e, ok := n.(ast.Expr); ok {
			d.addConstantsOf(d.TypeOf(e))
			if value := d.Types[e].Value; value != nil {
				fmt.Fprint(&text, value.ExactString(), " ")
				return false
			}
		}
		fmt.Fprintf(&text, "%T ", n)
		switch n := n.(type) {
		case *ast.Ident:
			if v, ok := d.ObjectOf(n).(*types.Var); ok && !v.IsField() && v.Parent() != v.Pkg().Scope() {
				if !slices.Contains(locals, types.Object(v)) {
					locals = append(locals, v)
				}
				fmt.Fprint(&text, slices.Index(locals, types.Object(v)), " ")
			} else {
				fmt.Fprint(&text, n.Name, " ")
			}
		case *ast.BinaryExpr:
			fmt.Fprint(&text, n.Op, " ")
		case *ast.UnaryExpr:
			fmt.Fprint(&text, n.Op, " ")
		case *ast.AssignStmt:
			fmt.Fprint(&text, n.Tok, " ")
		case *ast.CallExpr:
			if selector, ok := n.Fun.(*ast.SelectorExpr); ok && selector.Sel.Name == "Require" { // Leave out its message.
				ast.Inspect(n.Args[0], visit)
				return false
			}
		}
		return true
	}
	ast.Inspect(code, visit)
	return text.String()
}

// addConstantsOf adds the values of one of our enumerations.
func (d describer) addConstantsOf(t types.Type) {
	named, ok := t.(*types.Named)
	if !ok || named.Obj().Pkg() == nil || !strings.HasPrefix(named.Obj().Pkg().Path(), module) {
		return
	}
	name, scope := named.Obj().Name(), named.Obj().Pkg().Scope()
	if _, isBasic := named.Underlying().(*types.Basic); !isBasic || d.found[d.path+" "+name] != "" {
		return
	}
	for _, member := range scope.Names() {
		if c, ok := scope.Lookup(member).(*types.Const); ok && c.Type() == t {
			d.add(name, member+"="+c.Val().ExactString())
		}
	}
}
