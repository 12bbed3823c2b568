package link

import "testing"

func TestOnlyAChatWithAUsersOrAToolsMessageEarns(t *testing.T) {
	const system = `{"role":"system","content":"{\"role\":\"user\"}"}`
	for prompt, want := range map[string]bool{
		`{"messages":[{"role":"user","content":"a"},` + system + `]}`:            true,
		`{"messages":[` + system + `,{"role":"tool","content":"a"}]}`:            true,
		`{"messages":[` + system + `,` + system + `]}`:                           false,
		`{"tools":[{"parameters":{"role":"user"}}],"messages":[` + system + `]}`: false,
	} {
		if x := (Exchange{Request: Request{Temperature: 1, Prompt: []byte(prompt)}}); x.Earns() != want {
			t.Errorf("%s: want %t", prompt, want)
		}
	}
}
