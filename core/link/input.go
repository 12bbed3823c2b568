package link

import "bytes"

// LastInput returns where the last message from a user or a tool begins in a canonical prompt, or -1. A chat that has none
// earns no credit, since chat templates drop other messages, and the nonce with them.
func LastInput(prompt []byte) int {
	const start = `{"role":"` // No string has this, since its quotes would be escaped.
	for at := len(prompt); ; {
		at = bytes.LastIndex(prompt[:at], []byte(start))
		if at <= 0 {
			return -1
		}
		if role, _, _ := bytes.Cut(prompt[at+len(start):], []byte(`"`)); string(role) == "user" || string(role) == "tool" {
			return at
		} else if prompt[at-1] == '[' { // That was the first message. Before it, a tool's schema could look like one.
			return -1
		}
	}
}

// Earns reports whether the answer to x can earn credit, under a profile that declares its work.
func (x *Exchange) Earns() bool {
	_, fresh := x.Nonce()
	if fresh && PlainPrompt(x.Prompt) { // It has no schema, and a search forwards is many times faster.
		return bytes.Contains(x.Prompt, []byte(`{"role":"user"`)) || bytes.Contains(x.Prompt, []byte(`{"role":"tool"`))
	}
	return fresh && LastInput(x.Prompt) >= 0
}
