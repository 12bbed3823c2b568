package link

import (
	"bytes"
	"slices"

	"github.com/go-json-experiment/json"
)

// A Task says what a request wants, if that is not one plain answer to a chat. It is the first member of the prompt,
// under the name "task". Package inference reads it back.
//
// With a task, [Request.MaxTokens] only bounds the size of the whole answer, with all its choices and numbers.
type Task struct {
	Kind TaskKind `json:"kind,omitzero"`

	// These are for the kinds that generate text.
	N         uint32             `json:"n,omitzero"`          // the choices for each input, if there are several
	MaxTokens uint32             `json:"max_tokens,omitzero"` // of each choice
	MinTokens uint32             `json:"min_tokens,omitzero"` // the model may not end a choice sooner
	Logprobs  *uint8             `json:"logprobs,omitzero"`   // report each token, and so many of the likeliest
	Room      uint32             `json:"room,omitzero"`       // a choice ends as [wire.Length] once it has generated so many bytes
	Echo      bool               `json:"echo,omitzero"`       // a completion begins with its input
	LogitBias map[uint32]float32 `json:"logit_bias,omitzero"` // by the token's id
	Regex     string             `json:"regex,omitzero"`      // the content must match it
	NotesStop bool               `json:"notes_stop,omitzero"` // an answer that meets a stop string has a [StopNote]

	Dimensions uint32 `json:"dimensions,omitzero"` // cut each embedding to this size, and scale it to a length of 1
}

// A TaskKind says what the model is to do. The zero value is to answer the prompt's messages.
type TaskKind string

// All but Count have the member "inputs" in place of "messages". Each input is a string, or an array of token ids.
const (
	Count    TaskKind = "count"    // count the prompt's tokens; the answer has no text
	Complete TaskKind = "complete" // continue each input, with no chat template, towards any member "suffix"
	Embed    TaskKind = "embed"    // the answer has one event of [Floats] for each input
	Rerank   TaskKind = "rerank"   // the same, each with one score of how well the input fits the member "query"
)

// TaskStart is how a prompt with a task begins.
const TaskStart = `{"task":`

// HasTask reports whether a prompt has a [Task].
func HasTask(prompt []byte) bool { return bytes.HasPrefix(prompt, []byte(TaskStart)) }

// onlyNotesStop reports whether a prompt's task has NotesStop, MaxTokens and nothing else.
func onlyNotesStop(prompt []byte) bool {
	rest, ok := bytes.CutPrefix(prompt, []byte(TaskStart+`{"max_tokens":`))
	return ok && bytes.HasPrefix(bytes.TrimLeft(rest, "0123456789"), []byte(`,"notes_stop":true}`))
}

// Embeds reports whether a prompt asks for embeddings. Those may come in several pieces, though they are not streamed.
func Embeds(prompt []byte) bool { return bytes.HasPrefix(prompt, []byte(TaskStart+`{"kind":"embed"`)) }

// Prompt returns the prompt that has the task, and then the members of another.
func (t *Task) Prompt(rest []byte) []byte {
	task, _ := json.Marshal(t, json.Deterministic(true)) // cannot fail: the regex is UTF-8, and the biases are finite
	return slices.Concat([]byte(TaskStart), task, []byte(","), rest[len("{"):])
}
