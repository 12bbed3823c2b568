package config

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"sort"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
)

// settingName matches only what may be quoted as a key. A secret in base64 also looks like a key before its "=".
const settingName = `[A-Za-z_.-]{1,40}`

var (
	assignment = regexp.MustCompile(`^[\s\pZ]*(` + settingName + `)[\s\pZ]*=`)
	isSetting  = regexp.MustCompile(`^` + settingName + `$`).MatchString
)

// explain gives an error from decoding text into v its line, its key and its likely cause. It quotes no line, which
// may hold a secret.
func explain(path, text string, v any, err error) error {
	lines := strings.SplitAfter(text, "\n")
	var number int
	if at, ok := errors.AsType[*toml.DecodeError](err); ok {
		number, _ = at.Position()
		if key := strings.Join(at.Key(), "."); key == "model.digest" { // only version 1 had that, and it need not say so
			return versionError(path, "1")
		} else if strings.Contains(at.Error(), "TOML array") && strings.HasPrefix(key, "policy.fields.") {
			return fmt.Errorf(`%s:%d: %s: write the list as one text, as in "chat.a, chat.b"`, path, number, key)
		} else if isSetting(key) {
			return fmt.Errorf("%s:%d: %s: %w", path, number, key, cmp.Or[error](UnknownKey(err, v), at))
		}
	} else { // The decoder gives no place for a bare number that a type refuses, so find the first line with that error.
		number = sort.Search(len(lines), func(n int) bool {
			return fmt.Sprint(decode(strings.Join(lines[:n], ""), v)) == err.Error()
		})
	}
	line, cause := lines[min(number, len(lines))-1], "is this the right file? Accords, profiles and keys are TOML"
	key := assignment.FindStringSubmatch(line)
	switch {
	case !utf8.ValidString(line):
		cause = "the file is in an older encoding, so save it as UTF-8"
	case key == nil:
	case strings.ContainsAny(line, "“”„‘’«»"):
		cause = key[1] + ": put text in straight quotes, and not curly ones"
	case strings.ContainsAny(line, "\u00a0\u202f"):
		cause = key[1] + ": take out the no-break space"
	default:
		cause = key[1] + `: write a time or text in quotes, as in "60s", and a number as in 3000 or 0.2, ` +
			"with no comma, percent sign or leading zero"
	}
	return fmt.Errorf("%s:%d: %s: %w", path, number, cause, err)
}

// UnknownKey explains an error from decoding TOML into v, if the cause is a key that v has no field for. It lists the keys
// that are valid in that place, since the key is most likely misspelt. For any other error it returns nil.
func UnknownKey(err error, v any) error {
	unknown, ok := errors.AsType[*toml.StrictMissingError](err)
	if !ok {
		return nil
	}
	keys, types := tableOf(reflect.TypeOf(v))
	for _, key := range unknown.Errors[0].Key() {
		inner, known := types[key]
		if !known {
			break
		}
		keys, types = tableOf(inner)
	}
	return fmt.Errorf("there is no such key; the keys here are %s", strings.Join(keys, ", "))
}

// tableOf returns the TOML keys of a struct, or of a pointer to one or a slice of them, with the type of each.
func tableOf(t reflect.Type) (keys []string, types map[string]reflect.Type) {
	for t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice {
		t = t.Elem()
	}
	if t.Kind() != reflect.Struct {
		return nil, nil
	}
	types = map[string]reflect.Type{}
	for _, field := range reflect.VisibleFields(t) {
		if key, _, _ := strings.Cut(field.Tag.Get("toml"), ","); key != "" {
			keys, types[key] = append(keys, key), field.Type
		}
	}
	return keys, types
}
