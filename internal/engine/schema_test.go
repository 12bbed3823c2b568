package engine

import (
	"fmt"
	"testing"
)

// doubling returns a schema of which llama.cpp makes 2^n copies.
func doubling(n int) string {
	schema := `{"$ref":"#/$defs/0","$defs":{`
	for i := range n {
		schema += fmt.Sprintf(`"%d":{"properties":{"a":{"allOf":[{"$ref":"#/$defs/%d"}]},"b":{"allOf":[{"$ref":"#/$defs/%[2]d"}]}}},`, i, i+1)
	}
	return schema + fmt.Sprintf(`"%d":{}}}`, n)
}

func TestSchemasThatHangLlamaCppDoNotReachIt(t *testing.T) {
	for schema, hangs := range map[string]bool{
		`{"anyOf":[{"type":"array","items":{"$ref":"#"}},{"type":"array","items":{"$ref":"#"},"minItems":2}]}`:                    true,
		`{"$defs":{"a":{"oneOf":[{"$ref":"#/$defs/b"},{"$ref":"#/$defs/b"}]},"b":{"properties":{"x":{"$ref":"#/$defs/a"}}}}}`:     true,
		`{"type":["array","array"],"items":{"$ref":"#"}}`:                                                                         true,
		`{"anyOf":[{"type":"array","items":{"$ref":"#"}},{"type":"object","additionalProperties":{"$ref":"#"}},{"type":"null"}]}`: false,
		`{"type":"array","items":{"anyOf":[{"type":"object"},{"type":"object"},{"$ref":"#/nowhere/0"}]}}`:                         false,
		`{"type":"string","minLength":5,"maxLength":2}`:                                                                           true,
		`{"type":"string","minLength":5,"maxLength":4294967298}`:                                                                  true,
		`{"type":"string","minLength":5,"maxLength":true}`:                                                                        true,
		`{"type":"array","items":{},"minItems":5,"maxItems":2}`:                                                                   true,
		`{"anyOf":[{"properties":{"a":{"pattern":"^a{3,1}$"}}}]}`:                                                                 true,
		`{"allOf":[{"$ref":"#/$defs/a"}],"$defs":{"a":{"$ref":"#/$defs/b"},"b":{"$ref":"#/$defs/a"}}}`:                            true,
		`{"allOf":[{"$ref":"#/$defs/a"}],"$defs":{"a":{"$ref":"#/$defs/b"},"b":{"type":"null"}}}`:                                 false,
		`{"pattern":"^a{ +3x, 1}$"}`:    true,
		`{"pattern":"^a{5,\u000b2}$"}`:  true,
		`{"pattern":"^\\{1 a{5{,2{}$"}`: true,
		`{"allOf":[{"anyOf":[{"$ref":"#/b"}]}],"b":{"properties":{"$defs":{"allOf":[{"$ref":"#/b"}]}}}}`: true,
		`{"allOf":[{"$ref":"#/$defs/a"}],"$defs":{"a":{"properties":{"next":{"$ref":"#/$defs/a"}}}}}`:    false,
		`{"$ref":"#/a","a":{"properties":{"n":{"allOf":{"k":{"$ref":"#/a"}}}}}}`:                         true,
		`{"$ref":"#/a","a":{"properties":{"n":{"allOf":[{"anyOf":{"k":{"$ref":"#/a"}}}]}}}}`:             true,
		`{"$ref":"#/a","a":{"properties":{"n":{"anyOf":{"$defs":{"allOf":[{"$ref":"#/a"}]}}}}}}`:         true,
		doubling(40): true,
		doubling(8):  false,
		`{"type":"string","minLength":2,"maxLength":2,"pattern":"^a{1,3}b{4,}$"}`: false,
		`{"properties":{"minLength":{},"maxLength":{},"pattern":{}}}`:             false,
	} {
		for _, member := range []string{
			`"tools":[{"type":"function","function":{"name":"f","parameters":` + schema + `}}]`,
			`"response_format":{"type":"json_schema","json_schema":{"name":"f","schema":` + schema + `}}`,
		} {
			x := exchange(true)
			x.Prompt = []byte(`{` + member + `,` + string(x.Prompt[1:]))
			_, err := dialects[LlamaCpp].request(x, "m", 1, 16)
			if hangs && !IsRejection(err) || !hangs && err != nil {
				t.Errorf("%s: got %v", member, err)
			}
		}
	}
}
