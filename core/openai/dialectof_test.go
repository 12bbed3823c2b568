package openai

// DialectOf says under which dialect a test parses a body.
func DialectOf(request []byte) Dialect {
	r := NewReader(request)
	defer r.discard()
	for name := range r.Members() {
		switch string(name) {
		case "messages":
			return Chat{}
		case "input":
			return Responses{}
		}
		r.value()
	}
	return Chat{}
}
