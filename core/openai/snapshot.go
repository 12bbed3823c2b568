package openai

// A Snapshot is an [Encoder]'s state between two pieces. A tap encodes a piece before it knows that the vaults have it, and
// goes back to the snapshot if they never do.
//
// It is a shallow copy. That is enough because an encoder only appends to what it shares with one, apart from a
// response's last item. The zero value is ready, and one that is used again allocates nothing.
type Snapshot struct {
	chat      *ChatEncoder
	messages  *messagesEncoder
	responses *responsesSnapshot
	embedding *embeddingEncoder
	offset    int // of a completion
}

type responsesSnapshot struct {
	ResponsesEncoder
	lastItem item
}

func made[T any](p **T) *T {
	if *p == nil {
		*p = new(T)
	}
	return *p
}

// Take makes s the present state of e.
func (s *Snapshot) Take(e Encoder) {
	switch e := e.(type) {
	case *ChatEncoder:
		*made(&s.chat) = *e
	case *completionEncoder:
		*made(&s.chat), s.offset = *e.ChatEncoder, e.offset
	case *messagesEncoder:
		*made(&s.messages) = *e
	case *ResponsesEncoder:
		made(&s.responses).ResponsesEncoder = *e
		if len(e.items) > 0 {
			s.responses.lastItem = *e.current()
		}
	case *embeddingEncoder:
		*made(&s.embedding) = *e
	case *rerankEncoder: // It never changes.
	default:
		panic("an encoder has no snapshot")
	}
}

// Restore returns e to the state that Take found in it.
func (s *Snapshot) Restore(e Encoder) {
	switch e := e.(type) {
	case *ChatEncoder:
		*e = *s.chat
	case *completionEncoder:
		*e.ChatEncoder, e.offset = *s.chat, s.offset
	case *messagesEncoder:
		*e = *s.messages
	case *ResponsesEncoder:
		*e = s.responses.ResponsesEncoder
		if len(e.items) > 0 {
			*e.current() = s.responses.lastItem
		}
	case *embeddingEncoder:
		*e = *s.embedding
	}
}
