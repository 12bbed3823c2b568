package verify

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
)

// A value is any JSON value. Unlike the standard library's, it keeps the order of an object's members and the
// spelling of numbers. Nil stands for a member that is absent.
type value struct {
	token json.Token // a json.Delim for an object or an array
	names []string   // of an object's members
	items []*value   // an array's elements, or an object's values
}

func parseJSON(text []byte) (*value, error) {
	d := json.NewDecoder(bytes.NewReader(text))
	d.UseNumber()
	return readValue(d)
}

func readValue(d *json.Decoder) (*value, error) {
	token, err := d.Token()
	v := &value{token: token}
	if _, nested := token.(json.Delim); !nested {
		return v, err
	}
	for d.More() {
		if token == json.Delim('{') {
			name, _ := d.Token() // an error here comes back again for the value
			v.names = append(v.names, fmt.Sprint(name))
		}
		item, err := readValue(d)
		if err != nil {
			return nil, err
		}
		v.items = append(v.items, item)
	}
	_, err = d.Token()
	return v, err
}

// get returns an object's member, or nil if it is absent or null.
func (v *value) get(name string) *value {
	if v == nil {
		return nil
	}
	for i := range v.names {
		if v.names[i] == name && v.items[i].token != nil {
			return v.items[i]
		}
	}
	return nil
}

// as returns the value if it has the given type, and otherwise that type's zero.
func as[T string | bool | json.Number | json.Delim](v *value) (t T) {
	if v != nil {
		t, _ = v.token.(T)
	}
	return t
}

// text returns an object's member that is a string, or "".
func (v *value) text(name string) string { return as[string](v.get(name)) }

func (v *value) isString() bool {
	if v == nil {
		return false
	}
	_, ok := v.token.(string)
	return ok
}

// list returns an array's elements.
func (v *value) list() []*value {
	if as[json.Delim](v) != '[' {
		return nil
	}
	return v.items
}

// String returns the value in the form that the document calls V, or "" if it is absent.
func (v *value) String() string {
	if v == nil {
		return ""
	}
	var items []string
	for i, item := range v.items {
		items = append(items, item.String())
		if v.names != nil {
			items[i] = quote(v.names[i]) + ":" + items[i]
		}
	}
	switch {
	case v.token == nil:
		return "null"
	case v.isString():
		return quote(as[string](v))
	case v.token == json.Delim('{'):
		return "{" + strings.Join(items, ",") + "}"
	case v.token == json.Delim('['):
		return "[" + strings.Join(items, ",") + "]"
	}
	return fmt.Sprint(v.token)
}

// quote returns a string in the form that the document calls S.
func quote(s string) string {
	b := append(make([]byte, 0, len(s)+2), '"')
	for _, c := range []byte(s) {
		switch short := strings.IndexByte("\"\\\b\f\n\r\t", c); {
		case short >= 0:
			b = append(b, '\\', `"\bfnrt`[short])
		case c < 0x20:
			b = fmt.Appendf(b, `\u%04x`, c)
		default:
			b = append(b, c)
		}
	}
	return string(append(b, '"'))
}

// object writes an object from names and encoded values in turn. It leaves out each member whose value is "".
func object(pairs ...string) string {
	var members []string
	for i := 0; i < len(pairs); i += 2 {
		if pairs[i+1] != "" {
			members = append(members, quote(pairs[i])+":"+pairs[i+1])
		}
	}
	return "{" + strings.Join(members, ",") + "}"
}

// array writes an array of encoded values. It returns "" if there are none.
func array(items []string) string {
	if len(items) == 0 {
		return ""
	}
	return "[" + strings.Join(items, ",") + "]"
}

// unlessEmpty quotes a string that is left out if it is empty.
func unlessEmpty(s string) string {
	if s == "" {
		return ""
	}
	return quote(s)
}
