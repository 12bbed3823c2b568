package config

import (
	"errors"
	"fmt"
	"reflect"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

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
