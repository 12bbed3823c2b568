package openai

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/wire"
)

// This file words the errors about a request's fields. They tell a typo from a limit of this server, and
// say what to do. They name the field by its path, as in messages[2].content, and never quote a value.

// fields describes the members that one kind of object may have.
type fields struct {
	known   []string         // those that its reader handles
	ignored []string         // those that cannot change the answer, whatever their value
	limits  map[string]limit // those that exist in some server's API, but are not supported here
}

// A limit describes an unsupported field.
type limit struct {
	neutral string // a value that changes nothing, in canonical JSON; accepted, since libraries send such defaults
	advice  string // a sentence without its full stop
}

// other reads the value of a member that is not one of f.known. It accepts the member only if dropping it
// cannot change the answer.
func (r *Reader) other(f *fields) {
	name := string(r.name)
	// Clients put these marks for a prefix cache on nearly any object.
	if name == "cache_control" || name == "prompt_cache_breakpoint" || slices.Contains(f.ignored, name) {
		if name == "verbosity" { // Only this one asks for another answer.
			r.changes.add("dropped=verbosity")
		}
		r.ignore()
		return
	}
	limit, ok := f.limits[name]
	if !ok {
		if !r.followRules() {
			r.rejectUnknown(slices.Concat(f.known, f.ignored, slices.Sorted(maps.Keys(f.limits))))
		}
		return
	}
	v := r.value()
	if r.err != nil {
		return
	}
	if len(v) <= 256 {
		v = v.Clone()
		if v.Canonicalize() == nil && string(v) == limit.neutral {
			return
		}
	}
	complaint := "is not supported"
	if limit.neutral != "" {
		complaint += ", except with the value " + limit.neutral
	}
	r.reject("unsupported_parameter", "", complaint+". "+limit.advice)
}

// unknown reads a member that has none of the names that its object's members have. It rejects that, unless the accord
// says to drop it.
func (r *Reader) unknown(names ...string) {
	if !r.followRules() {
		r.rejectUnknown(names)
	}
}

// followRules drops or refuses an unknown member if the accord names it, and reports whether it does.
func (r *Reader) followRules() bool {
	if r.ruled == nil {
		r.ruled = r.rules.For(r.api)
	}
	code, named := r.ruled[string(r.name)]
	if named {
		r.changes.add("dropped=" + string(r.name)) // The accord's names are safe in a header.
		r.ignore()
	}
	if code != "" {
		r.refuseField("is not supported. Send the request without it", code)
	}
	return named
}

func (r *Reader) rejectUnknown(names []string) {
	r.value()
	advice := "Remove it. An answer must be repeatable, so this server never ignores a field that might change it"
	if meant := nearest(r.name, names); meant != "" {
		advice = "Did you mean " + meant + "?"
	}
	r.reject("unknown_parameter", "", "is unknown. "+advice)
}

// OneOf reads a string that must be one of the choices.
func (r *Reader) OneOf(choices ...string) string {
	text := r.Text()
	for _, choice := range choices {
		if string(text) == choice {
			return choice
		}
	}
	complaint := "must be one of: " + strings.Join(choices, ", ")
	if meant := nearest(text, choices); meant != "" {
		complaint += ". Did you mean " + meant + "?"
	}
	r.Invalid(complaint)
	return ""
}

// objectType returns the type of the object that comes next, or fallback if it has none. It leaves the object
// unread, so that the caller can choose how to read it: the type may be the object's last member.
//
// It rejects any type but the supported ones. The error has the advice, unless the type looks like a typo.
func (r *Reader) objectType(fallback, advice string, supported ...string) string {
	return r.checkType(r.typeAhead(fallback), advice, supported...)
}

// typeAhead is objectType for an object of any type.
func (r *Reader) typeAhead(fallback string) string { return r.memberAhead("type", fallback) }

// memberAhead is typeAhead for any member that is a string.
func (r *Reader) memberAhead(member, fallback string) string {
	if r.peek() != '{' {
		r.value()
		r.Invalid("must be an object")
		return ""
	}
	ahead := r.ahead()
	defer ahead.discard() // r will meet any error itself
	for name := range ahead.Members() {
		if string(name) == member {
			return ahead.ShortString()
		}
		ahead.value()
	}
	return fallback
}

// checkType is objectType for a caller that has the result of typeAhead.
func (r *Reader) checkType(kind, advice string, supported ...string) string {
	if slices.Contains(supported, kind) {
		return kind
	}
	r.value()
	r.require(kind != "", "type")
	complaint := "must be one of: " + strings.Join(supported, ", ")
	switch meant := nearest([]byte(kind), supported); {
	case meant != "":
		r.reject("invalid_value", "type", complaint+". Did you mean "+meant+"?")
	case advice != "":
		r.reject("unsupported_value", "type", complaint+". "+advice)
	default:
		r.reject("invalid_value", "type", complaint)
	}
	return ""
}

// Invalid rejects the value that was just read.
func (r *Reader) Invalid(complaint string) { r.reject("invalid_value", "", complaint) }

// unsupportedValue rejects the value that was just read, which other servers may accept.
func (r *Reader) unsupportedValue(complaint string) { r.reject("unsupported_value", "", complaint) }

// refuseField rejects the member that was just read, with the [Error.Detail] by which a library knows to go on without it.
func (r *Reader) refuseField(complaint, detail string) {
	if r.err == nil {
		r.reject("unsupported_parameter", "", complaint)
		r.err.Detail = detail
	}
}

// require rejects the object that was just read for lack of a member, unless present is true.
func (r *Reader) require(present bool, member string) {
	if !present {
		r.reject("missing_required_parameter", member, "is required, and may not be empty")
	}
}

// forbid rejects a member of the object that was just read, if misplaced is true.
func (r *Reader) forbid(misplaced bool, member, complaint string) {
	if misplaced {
		r.reject("invalid_value", member, complaint)
	}
}

// reject records an error about the value that was just read, or about the given member of that value.
func (r *Reader) reject(code, member, complaint string) {
	if r.err != nil {
		return
	}
	path, whole := r.path()
	if member != "" {
		path = strings.TrimPrefix(path+"."+member, ".")
	}
	subject := "The field " + path
	switch {
	case path == "" && whole:
		subject = "The request"
	case path == "":
		subject = "A field"
	case !whole:
		subject = "A field of " + path
	}
	if !strings.HasSuffix(complaint, "?") {
		complaint += "."
	}
	r.err = &Error{Status: 400, Code: code, Param: path, Message: subject + " " + complaint}
}

// uses notes that the value that was just read needs a feature, so that [Request.CheckFeatures] can name the first such.
func (r *Reader) uses(f wire.Feature) {
	if r.firstUse == nil {
		r.firstUse = map[wire.Feature]string{}
	}
	if r.firstUse[f] == "" {
		r.firstUse[f], _ = r.path()
	}
}

// path returns where in the document the reader is. It stops early, at any name that is not a short
// identifier, so that an error cannot echo a user's text.
func (r *Reader) path() (path string, whole bool) {
	depth := 0
	for step := range r.decoder.StackPointer().Tokens() {
		depth++
		if depth > maxPath {
			return path, false
		}
		if kind, _ := r.decoder.StackIndex(depth); kind == '[' {
			path += fmt.Sprintf("[%s]", step)
			continue
		}
		if step == "" || len(step) > maxIdentifier || strings.Trim(step, "abcdefghijklmnopqrstuvwxyz_") != "" {
			return path, false
		}
		path = strings.TrimPrefix(path+"."+step, ".")
	}
	return path, true
}

// maxPath is the most steps in a path. Only a client's own objects are deeper.
const maxPath = 10

// maxIdentifier is the length of the longest word that is taken for an attempt at the name of a field.
const maxIdentifier = 32

// nearest returns the name of which word is most likely a misspelling, or "" if none is close.
func nearest(word []byte, names []string) (best string) {
	if len(word) > maxIdentifier {
		return ""
	}
	plain := func(s string) string { return strings.ReplaceAll(strings.ToLower(s), "_", "") } // maxTokens is max_tokens
	typed := plain(string(word))
	least := min(len(typed)/3, 2) + 1
	for _, name := range names {
		if d := editDistance(typed, plain(name)); d < least {
			best, least = name, d
		}
	}
	return best
}

// editDistance returns how many bytes must be inserted, deleted, replaced or swapped with their neighbour to
// turn a into b.
func editDistance(a, b string) int {
	d := make([][]int, len(a)+1) // d[i][j] is the distance from a[:i] to b[:j]
	for i := range d {
		d[i] = make([]int, len(b)+1)
		for j := range d[i] {
			switch {
			case i == 0 || j == 0:
				d[i][j] = i + j
			case a[i-1] == b[j-1]:
				d[i][j] = d[i-1][j-1]
			case i > 1 && j > 1 && a[i-1] == b[j-2] && a[i-2] == b[j-1]:
				d[i][j] = 1 + min(d[i-2][j-2], d[i-1][j], d[i][j-1])
			default:
				d[i][j] = 1 + min(d[i-1][j-1], d[i-1][j], d[i][j-1])
			}
		}
	}
	return d[len(a)][len(b)]
}
