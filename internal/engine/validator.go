package engine

import (
	"errors"
	"math/big"
	"net/url"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// This file and keywords.go apply a JSON Schema in bounded time and memory, which the libraries cannot: a small schema
// can ask for any amount of either.

// These are the limits for one answer.
const (
	maxChecked  = 1 << 20 // bytes in a schema
	maxSteps    = 5 << 20 // each takes tens of nanoseconds, and keeps a byte or two
	maxNesting  = 2048    // schemas that are being applied within each other
	maxMatching = time.Second

	stepsToRemember = 32 // a result
	bytesPerStep    = 16
)

// A validator checks one answer. Its methods panic with errTooDear at a limit.
type validator struct {
	stepsLeft, nesting int
	timeLeft           time.Duration
	patterns           map[string]matcher // nil for what is no pattern

	strict  bool
	root    any
	named   map[string]any // its parts that have an $id or an $anchor
	results map[application]bool
}

// An application is a reference, and a value or the address of one.
type application struct {
	ref   string
	value any
}

var errTooDear = errors.New("the answer takes too much work to check")

func newValidator() *validator {
	return &validator{stepsLeft: maxSteps, timeLeft: maxMatching, patterns: map[string]matcher{}}
}

// allows reports whether some texts obey a schema. If that takes too much work, they pass unless it is strict.
func (v *validator) allows(schema jsontext.Value, strict bool, texts ...string) (ok bool) {
	defer func() {
		if recover() != nil {
			ok = !strict
		}
	}()
	v.strict, v.root, v.named, v.results = strict, nil, nil, map[application]bool{}
	if len(schema) > maxChecked || v.decode(schema, &v.root) != nil {
		return true
	}
	values := make([]any, len(texts)) // all are kept, so that their addresses differ
	for i, text := range texts {
		if v.decode([]byte(text), &values[i]) != nil || !v.fits(v.root, values[i]) {
			return false
		}
	}
	return true
}

func (v *validator) spend(steps int) {
	v.stepsLeft -= steps
	if v.stepsLeft < 0 || v.nesting > maxNesting || v.timeLeft <= 0 {
		panic(errTooDear)
	}
}

// A number is exact. Equal ones are equal in Go too.
type number struct{ fraction string }

// cheapNumber matches the numbers that take little time to turn into fractions.
var cheapNumber = regexp.MustCompile(`^[-\d.]{1,400}([eE][-+]?\d{1,3})?$`)

func (v *validator) decode(text []byte, into *any) error {
	exact := json.UnmarshalFromFunc(func(d *jsontext.Decoder, into *any) error {
		v.spend(stepsToRemember / 2)
		if d.PeekKind() != '0' {
			return errors.ErrUnsupported
		}
		digits, err := d.ReadValue()
		if err != nil {
			return err
		} else if !cheapNumber.Match(digits) {
			panic(errTooDear)
		}
		r, _ := new(big.Rat).SetString(string(digits))
		n := number{r.RatString()}
		v.spend(len(n.fraction))
		*into = n
		return nil
	})
	return json.Unmarshal(text, into, lenient, json.WithUnmarshalers(exact))
}

// rational returns the value of a number, or nil for anything else.
func (v *validator) rational(value any) *big.Rat {
	n, _ := value.(number)
	v.spend(4 * len(n.fraction))
	r, _ := new(big.Rat).SetString(n.fraction)
	return r
}

// sizeOf returns about how many steps it takes to read a value.
func sizeOf(value any) int {
	text, _ := value.(string)
	size := 1 + len(text)/bytesPerStep
	eachChild(value, func(name string, child any) { size += len(name)/bytesPerStep + sizeOf(child) })
	return size
}

func eachChild(value any, f func(name string, child any)) {
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			f("", item)
		}
	case map[string]any:
		for name, member := range value {
			f(name, member)
		}
	}
}

// fitsReferred applies a reference to each value only once, so that unions of references take no exponential time.
func (v *validator) fitsReferred(ref string, value any) bool {
	key := application{ref, value}
	if r := reflect.ValueOf(value); r.Kind() == reflect.Map || r.Kind() == reflect.Slice {
		key.value = r // which compares by address
	}
	v.spend(len(ref) / bytesPerStep)
	if _, known := v.results[key]; !known {
		v.spend(stepsToRemember + len(ref))
		v.results[key] = true // in case it goes in a circle
		v.results[key] = v.fits(v.referred(ref), value)
	}
	return v.results[key]
}

// referred returns the part of the schema that a reference names, or nil.
func (v *validator) referred(ref string) any {
	if v.named == nil {
		v.named = map[string]any{}
		v.index("", v.root)
		v.named[""], v.named["#"] = v.root, v.root
	}
	if plain, err := url.PathUnescape(ref); err == nil {
		ref = plain
	}
	name, pointer, found := strings.Cut(ref, "#/")
	part := v.named[name]
	if !found {
		return part
	}
	for token := range jsontext.Pointer("/" + pointer).Tokens() {
		members, _ := part.(map[string]any)
		items, _ := part.([]any)
		part = members[token]
		if i, err := strconv.Atoi(token); err == nil && 0 <= i && i < len(items) {
			part = items[i]
		}
	}
	return part
}

func (v *validator) index(_ string, part any) {
	members, _ := part.(map[string]any)
	if id, ok := members["$id"].(string); ok {
		v.named[id] = part
	}
	if anchor, ok := members["$anchor"].(string); ok {
		v.named["#"+anchor] = part
	}
	eachChild(part, v.index)
}
