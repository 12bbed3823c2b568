package openai

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// This file has the two dialects whose answers are only numbers. Neither is ever streamed.

// Embeddings is the dialect of /v1/embeddings.
type Embeddings struct{}

var embeddingFields = fields{
	known:   []string{"model", "input", "encoding_format", "dimensions"},
	ignored: hints,
	limits:  map[string]limit{"truncate_prompt_tokens": {"", "Shorten the inputs yourself"}},
}

func (Embeddings) readRequest(r *Reader, q *Request) {
	q.Task.Kind = link.Embed
	for name := range r.Members() {
		switch string(name) {
		case "model":
			q.Model = r.ShortString()
		case "input":
			q.readInputs(r, maxInputs)
		case "encoding_format":
			q.base64 = r.OneOf("float", "base64") == "base64"
		case "dimensions":
			q.Task.Dimensions = uint32(r.Int(1, maxTokenID))
		default:
			r.other(&embeddingFields)
		}
	}
	r.require(q.inputs > 0, "input")
}

func (Embeddings) NewEncoder(q *Request, salt wire.Salt) Encoder {
	return &embeddingEncoder{head: vectorHead("embd", q, salt), base64: q.base64}
}

type embeddingEncoder struct {
	ChatEncoder // for the methods that only a stream needs
	head        []byte
	base64      bool
	written     int // vectors
}

func (e *embeddingEncoder) Part(b []byte, p link.Piece) []byte {
	if e.head != nil {
		b, e.head = append(append(b, e.head...), `"data":[`...), nil
	}
	for _, note := range vectorsIn(p) {
		if e.written > 0 {
			b = append(b, ',')
		}
		b = fmt.Appendf(b, `{"object":"embedding","index":%d,"embedding":`, e.written)
		if e.base64 {
			b = Quoted(note.Text).append(b)
		} else {
			b = appendList(b, note.Floats(), appendFloat)
		}
		b, e.written = append(b, '}'), e.written+1
	}
	return b
}

func (e *embeddingEncoder) Whole(b []byte, p link.Piece) []byte {
	return appendVectorUsage(append(e.Part(b, p), ']'), p.Usage)
}

// Rerank is the dialect of /v1/rerank, as Cohere, Jina, vLLM and llama.cpp have it in common.
type Rerank struct{}

var rerankFields = fields{
	known:   []string{"model", "query", "documents", "top_n", "return_documents"},
	ignored: hints,
	limits:  embeddingFields.limits,
}

func (Rerank) readRequest(r *Reader, q *Request) {
	q.Task.Kind = link.Rerank
	returnDocuments := false
	for name := range r.Members() {
		switch string(name) {
		case "model":
			q.Model = r.ShortString()
		case "query":
			q.prompt.query = r.Text()
		case "documents":
			for range r.Elements() {
				q.documents = append(q.documents, readDocument(r))
				q.prompt.messages = q.documents[len(q.documents)-1].append(q.nextInput(r, maxInputs))
			}
		case "top_n":
			q.topN = int(r.Int(0, maxTokenID))
		case "return_documents":
			returnDocuments = r.bool()
		default:
			r.other(&rerankFields)
		}
	}
	r.require(len(q.prompt.query) > 0, "query")
	r.require(q.inputs > 0, "documents")
	if !returnDocuments {
		q.documents = nil
	}
}

// readDocument reads a string, or an object that has one as its text.
func readDocument(r *Reader) (text Quoted) {
	if r.peek() != '{' {
		return r.Text()
	}
	for name := range r.Members() {
		if string(name) != "text" {
			r.unknown("text")
			continue
		}
		text = r.Text()
	}
	r.require(text != nil, "text")
	return text
}

func (Rerank) NewEncoder(q *Request, salt wire.Salt) Encoder {
	documents, topN := q.documents, cmp.Or(q.topN, maxInputs)
	for i := range documents {
		documents[i] = bytes.Clone(documents[i])
	}
	list := func(b []byte, notes []link.Event) []byte {
		order, scores := make([]int, len(notes)), make([]float32, len(notes))
		for i, note := range notes {
			order[i], scores[i] = i, note.Floats()[0]
		}
		slices.SortStableFunc(order, func(i, j int) int { return cmp.Compare(scores[j], scores[i]) })
		b = append(b, `"results":[`...)
		for _, i := range order[:min(topN, len(order))] {
			b = appendFloat(scores[i], fmt.Appendf(separate(b), `{"index":%d,"relevance_score":`, i))
			if i < len(documents) {
				b = append(documents[i].append(append(b, `,"document":{"text":`...)), '}')
			}
			b = append(b, '}')
		}
		return append(b, ']')
	}
	return &rerankEncoder{head: vectorHead("rerank", q, salt), list: list}
}

type rerankEncoder struct {
	ChatEncoder // for the methods that only a stream needs
	head        []byte
	list        func(b []byte, notes []link.Event) []byte // appends the member that has the results
}

func (e *rerankEncoder) Whole(b []byte, p link.Piece) []byte {
	return appendVectorUsage(e.list(append(b, e.head...), vectorsIn(p)), p.Usage)
}

// vectorHead returns the start of a response in either dialect.
func vectorHead(prefix string, q *Request, salt wire.Salt) []byte {
	b := fmt.Appendf(nil, `{"id":"%s-%s","object":"list","model":`, prefix, IDOf(salt))
	return append(AppendString(b, q.Model), ',')
}

func vectorsIn(p link.Piece) []link.Event {
	notes := slices.Collect((&link.Decoder{WithNotes: true}).Events(p.Text))
	return slices.DeleteFunc(notes, func(event link.Event) bool { return event.Kind != link.Floats })
}

func appendVectorUsage(b []byte, u wire.Usage) []byte {
	return fmt.Appendf(b, `,"usage":{"prompt_tokens":%d,"total_tokens":%[1]d}}`, u.Prompt)
}
