package console

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"regexp"
	"slices"
	"strings"
)

// This file exports any list in the API as CSV. The parameter "csv" names the list by its JSON field, as in
// /api/v1/findings?csv=findings. The columns come from the same struct tags as the JSON does, so the two cannot drift apart.

// exporting reports whether the query asks for CSV, which has all of a list and not just one page.
func (q *query) exporting() bool {
	return q.Method != http.MethodPost && strings.HasPrefix(q.URL.Path, apiPrefix) && q.URL.Query().Has("csv")
}

// exportable returns a view that gives what v does, or one of its lists as CSV if the query asks for that.
func exportable(v view) view {
	return func(q *query) (any, error) {
		value, err := v(q)
		if err != nil || !q.exporting() {
			return value, err
		}
		return csvFile(value, q.URL.Query().Get("csv"))
	}
}

// csvFile returns the list at a path in a view's value. The path is JSON field names, joined by dots. If it leads through one
// list to another, as "links.gaps" does, each row also has the columns of the element that it is in.
func csvFile(value any, path string) (any, error) {
	header, rows, ok := tabulate(reflect.ValueOf(value), strings.Split(path, "."))
	if !ok {
		return nil, badRequest("csv must name a list in this answer, such as findings or links.gaps.")
	}
	out := bytes.NewBufferString("\ufeff") // without this mark, Excel does not take the file for UTF-8
	w := csv.NewWriter(out)
	w.UseCRLF = true
	err := w.WriteAll(append([][]string{header}, rows...))
	return file{"text/csv; charset=utf-8", path + ".csv", out.Bytes()}, err
}

// tabulate follows a path from a struct to a list. The header depends only on types, so an empty list has one too.
func tabulate(v reflect.Value, path []string) (header []string, rows [][]string, ok bool) {
	all := jsonFields(v)
	i := slices.IndexFunc(all, func(f jsonField) bool { return f.name == path[0] })
	if i < 0 {
		return nil, nil, false
	}
	list, rest := all[i].value, path[1:]
	if list.Type() == reflect.TypeFor[[]byte]() { // JSON has it as one string
		return nil, nil, false
	}
	if list.Kind() != reflect.Slice {
		if len(rest) == 0 {
			return nil, nil, false
		}
		return tabulate(list, rest)
	}
	sample := reflect.Zero(list.Type().Elem())
	header, _ = cells(sample, choose(isRecord(sample.Type()), "", path[0]))
	if len(rest) > 0 {
		inner, _, ok := tabulate(sample, rest)
		if !ok {
			return nil, nil, false
		}
		for _, name := range inner {
			header = append(header, rest[0]+"."+name)
		}
	}
	for _, element := range list.Seq2() {
		_, row := cells(element, "")
		inner := [][]string{nil}
		if len(rest) > 0 {
			_, inner, _ = tabulate(element, rest)
		}
		for _, more := range inner {
			rows = append(rows, slices.Concat(row, more))
		}
	}
	return header, rows, true
}

type jsonField struct {
	name  string
	value reflect.Value
	empty bool // JSON leaves it out, or it is behind a nil pointer
}

// jsonFields returns the fields that JSON would have for a struct or a pointer to one, with those of embedded structs.
func jsonFields(v reflect.Value) (fields []jsonField) {
	if !v.IsValid() || !isRecord(v.Type()) {
		return nil
	}
	missing := v.Kind() == reflect.Pointer && v.IsNil()
	if missing {
		v = reflect.Zero(v.Type().Elem())
	}
	v = reflect.Indirect(v)
	for i := range v.NumField() {
		f := v.Type().Field(i)
		name, options, _ := strings.Cut(f.Tag.Get("json"), ",")
		switch {
		case !f.IsExported() || name == "-":
		case f.Anonymous && name == "":
			fields = append(fields, jsonFields(v.Field(i))...)
		default:
			fields = append(fields, jsonField{cmp.Or(name, f.Name), v.Field(i), strings.Contains(options, "omitzero") && v.Field(i).IsZero()})
		}
	}
	for i := range fields {
		fields[i].empty = fields[i].empty || missing
	}
	return fields
}

// isRecord reports whether JSON has a type as an object of its fields.
func isRecord(t reflect.Type) bool {
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	_, isText := reflect.PointerTo(t).MethodByName("MarshalText")
	return t.Kind() == reflect.Struct && !isText
}

// cells flattens a value into named cells. Fields of nested objects get dotted names. Lists inside it are left out, since
// they can be exported by themselves.
func cells(v reflect.Value, name string) (names, texts []string) {
	if v.Kind() == reflect.Slice || v.Kind() == reflect.Map {
		return nil, nil
	}
	if !isRecord(v.Type()) {
		return []string{name}, []string{cell(v.Interface())}
	}
	for _, f := range jsonFields(v) {
		innerNames, innerTexts := cells(f.value, strings.TrimPrefix(name+"."+f.name, "."))
		if f.empty {
			clear(innerTexts)
		}
		names, texts = append(names, innerNames...), append(texts, innerTexts...)
	}
	return names, texts
}

// cell writes a value as JSON does, but with no quotes, and with nothing for null.
func cell(value any) string {
	encoded, err := json.Marshal(value)
	if err != nil { // such as NaN
		return fmt.Sprint(value)
	}
	var text string
	if json.Unmarshal(encoded, &text) == nil {
		return defuse(text)
	}
	return string(encoded)
}

// formula matches the start of what a spreadsheet could run. Some split rows at semicolons or tabs, whatever the quoting, so
// a cell can begin after any separator. Some take full-width signs for the usual ones.
var formula = regexp.MustCompile(`(^|[,;\t\r\n])([\s\p{Z}"]*[-=+@－＝＋＠])`)

// defuse puts an apostrophe before each possible formula, which makes spreadsheets show it as text. Other parties
// choose some of the text in the console's lists, such as the names of nodes and the errors of witnesses.
func defuse(text string) string {
	for formula.MatchString(text) { // one match can hold several separators
		text = formula.ReplaceAllString(text, "$1'$2")
	}
	return text
}
