package checker

import (
	"context"
	"encoding/json"
	"go/ast"
	"go/parser"
	"go/token"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// declarations returns the functions and variables in a folder's source, by their names.
func declarations(t *testing.T, dir string) map[string]ast.Node {
	names, _ := filepath.Glob(filepath.Join(dir, "*.go"))
	all := map[string]ast.Node{}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		ast.Inspect(file, func(n ast.Node) bool {
			if f, ok := n.(*ast.FuncDecl); ok {
				all[filepath.Base(name)+" "+f.Name.Name] = f
				return false
			} else if v, ok := n.(*ast.ValueSpec); ok {
				all[v.Names[0].Name] = v
			}
			return true
		})
	}
	return all
}

// words returns the strings in some source that match a pattern. It leaves out those of a field's limit, which are advice.
func words(t *testing.T, in ast.Node, pattern string) (found []string) {
	if in == nil {
		t.Fatalf("the tap's source has moved, so this test no longer finds its %s", pattern)
	}
	ast.Inspect(in, func(n ast.Node) bool {
		if literal, ok := n.(*ast.BasicLit); ok && literal.Value[0] == '"' {
			if text, _ := strconv.Unquote(literal.Value); regexp.MustCompile("^" + pattern + "$").MatchString(text) {
				found = append(found, text)
			}
		}
		composite, ok := n.(*ast.CompositeLit)
		return !ok || composite.Type != nil
	})
	if len(found) == 0 {
		t.Fatalf("the tap's source has changed, so this test no longer finds its %s", pattern)
	}
	return found
}

// whatATapReads returns every path, header, client, and member of a request that the tap's source names.
func whatATapReads(t *testing.T) map[string]bool {
	all := map[string]bool{}
	add := func(kind string, names ...string) {
		for _, name := range names {
			all[kind+" "+name] = true
		}
	}
	dialects, server := declarations(t, "../../core/openai"), declarations(t, "../../core/api")
	for _, path := range []string{openai.CompletionsPath, openai.ResponsesPath, openai.MessagesPath, modelsPath} {
		add("path", path)
	}
	for _, path := range words(t, dialects["dialect.go DialectAt"], `/.*`) {
		add("path", strings.Replace(path, "/count_tokens", openai.MessagesPath+"/count_tokens", 1))
	}
	add("client", words(t, dialects["dialect.go DialectAt"], `[a-z].*`)...)
	add("client", words(t, dialects["dialect.go ResponsesFor"], ` ?[a-z].*`)...)
	headers := slices.Concat(words(t, server["head.go add"], `[A-Z][-\w]*`), link.HeaderNames[:], []string{openai.ReceiptsHeader, openai.UsageHeader})
	for _, name := range headers {
		add("header", http.CanonicalHeaderKey(name))
	}
	for _, table := range []string{"hints", "chat_request.go withSamplingLimits"} {
		add("member", words(t, dialects[table], `[a-z_]+`)...)
	}
	for _, reader := range []string{"request.go readSetting", "task.go readTask"} {
		ast.Inspect(dialects[reader], func(n ast.Node) bool {
			if clause, ok := n.(*ast.CaseClause); ok {
				for _, name := range clause.List {
					add("member", words(t, name, `[a-z_]+`)...)
				}
			}
			return true
		})
	}
	for name, declared := range dialects {
		if _, isVariable := declared.(*ast.ValueSpec); !isVariable || !strings.HasSuffix(name, "Fields") {
			continue
		}
		isRequest := false // Of the objects within a request, only the members that taps use are listed.
		ast.Inspect(declared, func(n ast.Node) bool {
			if pair, ok := n.(*ast.KeyValueExpr); ok {
				key, _ := pair.Key.(*ast.Ident)
				if key != nil && key.Name == "known" {
					known := words(t, pair.Value, `[a-z_]+`)
					isRequest = slices.Contains(known, "model")
					add("member", known...)
				} else if key == nil && isRequest {
					add("member", words(t, pair.Key, `[a-z_]+`)...)
				}
			}
			return true
		})
	}
	return all
}

// A front could serve whatever no probe asks for. If this fails, add what is missing to rarities.go.
func TestProbesCanSendAllThatATapReads(t *testing.T) {
	if longtest.Race() && testing.Short() { // It has one goroutine.
		longtest.Only(t)
	}
	a := nodetest.New(t, nil, func(terms *wire.Terms) {
		terms.Models[0].Accepts, terms.Policy = slices.Concat(wire.Features, wire.TaskFeatures), accord.DefaultPolicy(time.Hour, 100, time.Minute)
		terms.Policy.Fields = wire.FieldRules{Drop: "chat.trace_label messages.mood", Refuse: "rerank.haste=no_haste"}
	}).Accord
	unsent := whatATapReads(t)
	if len(unsent) < 120 {
		t.Fatalf("the tap reads only %d things", len(unsent))
	}
	unsent["member trace_label"], unsent["member mood"], unsent["member haste"], unsent["query"] = true, true, true, true
	delete(unsent, "path "+modelsPath) // test/coverage has this one
	var noteMembers func(value any)
	noteMembers = func(value any) {
		object, _ := value.(map[string]any)
		items, _ := value.([]any)
		for name, member := range object {
			delete(unsent, "member "+name)
			items = append(items, member)
		}
		for _, item := range items {
			noteMembers(item)
		}
	}
	for i := 0; i < 100_000 && len(unsent) > 0; i++ {
		d := makeUpStray(a, a, []string{a.Latest().Models[0].Name})
		r, err := d.request(t.Context(), "http://link")
		if err != nil {
			t.Fatal(err)
		}
		delete(unsent, "path "+r.URL.Path)
		if r.URL.RawQuery != "" {
			delete(unsent, "query")
		}
		if l := libraryOf(d.Headers["User-Agent"]); l.hello != "" {
			l.addHeaders(r.Header)
			for _, h := range l.arrange(r, d.Body).headers {
				delete(unsent, "header "+http.CanonicalHeaderKey(h.name))
			}
		}
		maps.DeleteFunc(unsent, func(what string, _ bool) bool {
			client, ok := strings.CutPrefix(what, "client ")
			return ok && strings.Contains(" "+r.UserAgent(), client)
		})
		noteMembers(decodeObject(d.Body))
	}
	if len(unsent) > 0 {
		t.Errorf("no probe has: %s", strings.Join(slices.Sorted(maps.Keys(unsent)), ", "))
	}
}

func TestEveryOptionOfAProbeIsJSON(t *testing.T) {
	for _, option := range slices.Concat(settings, tasks, bulkyTasks, rareSettings, rareTasks, slices.Collect(maps.Values(otherAPIs))) {
		if !json.Valid([]byte("{" + option + "}")) {
			t.Errorf("%s is not", option)
		}
	}
}

func TestAFilesLinesThatTapsRefuseAreLoadedAndNeverCounted(t *testing.T) {
	const messages = `"messages":[{"role":"user","content":"Hello"}]`
	lines := []string{
		`{"body":{"model":"nano",` + messages + `,"trace_label":"a"}}`,
		`{"path":"/v1/chat/completions?beta=true","body":{"model":"nano",` + messages + `}}`,
		`{"body":{"model":"nano",` + messages + `,"mood":"a"}}`,
		`{"body":{"model":"big",` + messages + `}}`,
		`{"path":"/v1/images/generations","body":{"model":"nano","prompt":"A river"}}`,
		`{"body":{"model":"nano","input":"Hello","previous_response_id":"resp_1"}}`,
	}
	name := filepath.Join(t.TempDir(), "probes")
	if err := os.WriteFile(name, []byte(strings.Join(lines, "\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	templates, err := readTemplates(name)
	if err != nil {
		t.Fatal(err)
	}
	a := nodetest.New(t, nil, func(terms *wire.Terms) { terms.Policy.Fields.Drop = "chat.trace_label" }).Accord
	picked := map[int]bool{}
	for range 200 {
		picked[pickTemplate(templates, randomForm(), a, []string{"nano"}).line] = true
	}
	if got := slices.Sorted(maps.Keys(picked)); !slices.Equal(got, []int{1, 2}) {
		t.Errorf("the lines %v are counted", got)
	}
	for _, d := range templates {
		x := probeResult{request: d.Body, response: []byte(completion), status: 200, elsewhere: d.dialect() == nil}
		if got, _ := x.examine(a, "tap-0"); got != unreceipted {
			t.Errorf("an answer to line %d with no receipt counts as %q", d.line, got)
		}
	}
}

func TestAProxysOwnPagesAtOtherPathsAreHarmless(t *testing.T) {
	a := newBench(t).Accord
	for _, c := range []struct {
		status int
		body   string
		want   sighting
	}{
		{200, "\n<html>Welcome</html>", dark}, {301, "", dark}, {404, `{"error":{}}`, dark},
		{200, `{"data":[{"b64_json":"AAAA"}]}`, odd}, {200, "ID3\x04", odd}, {404, completion, unreceipted},
	} {
		x := probeResult{request: []byte(`{}`), response: []byte(c.body), status: c.status, elsewhere: true}
		if got, _ := x.examine(a, "tap-0"); got != c.want {
			t.Errorf("%d %q counts as %q", c.status, c.body, got)
		}
	}
}

func TestAListOfModelsThatOnlyOtherClientsCanReadIsOdd(t *testing.T) {
	const list = `{"object":"list","data":[{"id":"nano"},{"id":"big"}],"has_more":false}`
	a := newBench(t).Accord
	for _, c := range []struct {
		status int
		body   string
		want   sighting
	}{
		{200, list, dark}, {200, "<html>Welcome</html>", dark}, {401, "Who are you?", dark}, {302, "", odd},
		{200, "\ufeff" + list, odd}, {200, strings.Replace(list, "false", "true", 1), odd},
		{200, strings.Replace(list, `"list"`, "NaN", 1), odd}, {200, strings.Replace(list, "big", `\ud800`, 1), odd},
	} {
		x := probeResult{response: []byte(c.body), status: c.status, elsewhere: true, isList: true}
		if got, _ := x.examine(a, "tap-0"); got != c.want {
			t.Errorf("%d %q counts as %q", c.status, c.body, got)
		}
	}
}

func TestAListOfModelsThatOutlastsItsProbeIsOdd(t *testing.T) {
	a := newBench(t).Accord
	for err, want := range map[error]sighting{errStalled: odd, context.DeadlineExceeded: odd, io.ErrUnexpectedEOF: dark} {
		x := probeResult{response: []byte(`{"data":[`), status: 200, begun: true, err: err, elsewhere: true, isList: true}
		if got, _ := x.examine(a, "tap-0"); got != want {
			t.Errorf("a list that ends with %q counts as %q", err, got)
		}
	}
}
