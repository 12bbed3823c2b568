package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

// This file finds out which tasks a server can do, for its profile.

// taskRoom is the [link.Request.MaxTokens] of a task's known answer. It holds the probe's vectors at any usual size.
const taskRoom = 8192

const probeChat = `"messages":[{"role":"user","content":"What is a hill?"}]}`

// taskProbes has a prompt for each group of features, with the engines whose way of asking for them we know. They are
// accepted if the server answers the prompt, which then becomes a known answer.
var taskProbes = []struct {
	features []wire.Feature
	owners   []string
	prompt   string
}{
	{[]wire.Feature{wire.Logprobs, wire.LogitBias}, []string{"llamacpp", "vllm"},
		`{"task":{"max_tokens":8,"logprobs":20,"logit_bias":{"300":5}},` + probeChat},
	{[]wire.Feature{wire.CountTokens}, []string{"llamacpp", "vllm"}, `{"task":{"kind":"count"},` + probeChat},
	{[]wire.Feature{wire.Completions}, []string{"llamacpp", "vllm"},
		`{"task":{"kind":"complete","max_tokens":8},"inputs":["A hill is"]}`},
	{[]wire.Feature{wire.PromptLogprobs, wire.MinTokens}, []string{"vllm"},
		`{"task":{"kind":"complete","max_tokens":2,"min_tokens":2,"logprobs":1,"echo":true},"inputs":["A hill is"]}`},
	{[]wire.Feature{wire.Suffix}, []string{"vllm"},
		`{"task":{"kind":"complete","max_tokens":8},"suffix":" land.","inputs":["A hill is"]}`},
	{[]wire.Feature{wire.Regex}, []string{"vllm"}, `{"task":{"max_tokens":8,"regex":"A [a-z ]+"},` + probeChat},
}

// addTextTasks adds the features and known answers of those of taskProbes that the server answers.
func (s *Server) addTextTasks(ctx context.Context, m *wire.Model) error {
	m.Accepts = append(m.Accepts, wire.SeveralChoices) // which the engine never sees
	for _, probe := range taskProbes {
		if !slices.Contains(probe.owners, dialects[m.Engine].owner) {
			continue
		}
		var err error
		if slices.Contains(probe.features, wire.CountTokens) {
			err = s.checkCounts(ctx, m)
		}
		if err == nil {
			err = s.addTaskAnswer(ctx, m, probe.prompt)
		}
		if err == nil {
			m.Accepts = append(m.Accepts, probe.features...)
		} else if !lacksTask(err) {
			return fmt.Errorf("trying %s on the engine at %s: %w", probe.features, s, Explain(err))
		}
	}
	return nil
}

// lacksTask reports whether a server has responded to a task, but not with an answer. Routers do so in many ways.
func lacksTask(err error) bool {
	_, unreachable := errors.AsType[*net.OpError](err)
	if reason := refusalIn(err); reason != wire.Open {
		return reason == wire.Rejected || reason == wire.Forbidden // as status 404 is read
	}
	return err != nil && !unreachable && !slices.ContainsFunc(
		[]error{errTimeout, context.Canceled, context.DeadlineExceeded, inference.ErrWrongAnswer},
		func(other error) bool { return errors.Is(err, other) })
}

// DropMissingTasks takes out of another server's profile those tasks of text that this one lacks, as a router may.
func (s *Server) DropMissingTasks(ctx context.Context, m *wire.Model) {
	if inference.CheckKnownAnswer(ctx, s.Replayer(m), m, 0) != nil {
		return
	}
	if i := slices.Index(m.Accepts, wire.CheckedNonce); i >= 0 && s.cannotRender(ctx, m) {
		m.Accepts = slices.Delete(m.Accepts, i, i+1)
	}
	for _, probe := range taskProbes {
		i := slices.IndexFunc(m.KnownAnswers, func(k wire.KnownAnswer) bool { return k.Prompt == probe.prompt })
		if i >= 0 && lacksTask(inference.CheckKnownAnswer(ctx, s.Replayer(m), m, i)) {
			m.KnownAnswers = slices.Delete(m.KnownAnswers, i, i+1)
			m.Accepts = slices.DeleteFunc(m.Accepts, func(f wire.Feature) bool { return slices.Contains(probe.features, f) })
		}
	}
}

func (s *Server) addTaskAnswer(ctx context.Context, m *wire.Model, prompt string) (err error) {
	k := wire.KnownAnswer{Prompt: prompt, MaxTokens: taskRoom}
	k.Answer, err = inference.HashKnownAnswer(ctx, s.Replayer(m), m.Name, &k)
	if err == nil {
		m.KnownAnswers = append(m.KnownAnswers, k)
	}
	return err
}

// ErrVariantFloats means that a server's embeddings or scores would not replay.
var ErrVariantFloats = errors.New("its vectors or scores depend on what else is in the batch, so honest answers " +
	"would not replay; restart it with one slot, or without embeddings: see docs/engines.md")

// addVectorTasks adds the features and known answers for reranking and embedding, if the server does those.
func (s *Server) addVectorTasks(ctx context.Context, m *wire.Model) error {
	owner := dialects[m.Engine].owner
	if owner == "sglang" { // which we have not been able to try
		return nil
	}
	size, err := s.addVectorAnswer(ctx, m, `{"task":{"kind":"rerank"},"query":"What is a hill?",`)
	if size > 0 {
		m.Accepts = append(m.Accepts, wire.Rerank)
	}
	if err != nil || size > 0 && owner == "llamacpp" { // Its reranker's "embeddings" mean nothing.
		return err
	}
	size, err = s.addVectorAnswer(ctx, m, `{"task":{"kind":"embed"},`)
	if size > 0 {
		m.Accepts = append(m.Accepts, wire.Embeddings+wire.Feature(fmt.Sprint(size)))
	}
	return err
}

// addVectorAnswer adds a known answer whose prompt has the given start. It returns the size of its vectors, or 0 if the
// server lacks the task. The answer has many inputs, so any other server that batches them differently fails it.
func (s *Server) addVectorAnswer(ctx context.Context, m *wire.Model, start string) (size int, err error) {
	inputs := make([]string, 12)
	for i := range inputs {
		inputs[i] = fmt.Sprintf(`"%d. %sA hill."`, i, strings.Repeat("It is land that rises. ", i*5%len(inputs)))
	}
	prompt := func(inputs ...string) string { return start + `"inputs":[` + strings.Join(inputs, ",") + "]}" }
	ask := func(into *link.Piece, inputs ...string) error {
		x := &link.Exchange{Request: link.Request{Model: m.Name, MaxTokens: taskRoom, Prompt: []byte(prompt(inputs...))}}
		_, err := s.Replayer(m).Replay(ctx, x, nil, func(p *link.Piece) bool { into.Extend(p); return true })
		return err
	}
	var alone, together link.Piece
	for i := 0; i < len(inputs) && err == nil; i++ {
		err = ask(&alone, inputs[i])
	}
	if lacksTask(err) && alone.Size() == 0 {
		return 0, nil
	} else if err == nil {
		err = ask(&together, inputs...)
	}
	if err == nil && !bytes.Equal(alone.Text, together.Text) {
		err = ErrVariantFloats
	}
	if err != nil {
		return 0, fmt.Errorf("the engine at %s: %w", s, Explain(err))
	}
	for note := range (&link.Decoder{WithNotes: true}).Events(alone.Text) {
		size = len(note.Floats())
	}
	return size, s.addTaskAnswer(ctx, m, prompt(inputs...))
}
