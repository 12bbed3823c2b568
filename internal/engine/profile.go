package engine

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

// metadataPerToken is the bytes of running hash that each token commits. With two, an answer from other weights
// passes only once in 65,536 times, even if it is cut short after a single token.
const metadataPerToken = 2

// knownAnswerTokens is the length of a known answer. They are checked often, so they are short.
const knownAnswerTokens = 24

// plainPrompts are known answers that every profile has. The last is long enough to fill several of an attention
// kernel's blocks, and still fits a context of 1,024 tokens.
var plainPrompts = []string{
	`{"messages":[{"role":"user","content":"Tell me about river."}]}`,
	`{"messages":[{"role":"user","content":"Grüße, 世界 🌍"},{"role":"assistant","content":"Hello."},{"role":"user","content":"What is a harbour?"}]}`,
	`{"messages":[{"role":"system","content":"` + strings.Repeat("Answer in one sentence, and use plain words. ", 24) + `"},{"role":"user","content":"What is a bridge?"}]}`,
}

// featurePrompts has a prompt for each feature that a server may lack. The feature is accepted if the server
// answers the prompt, which then becomes a known answer. Tools and images must also reach the model: see reach.go.
var featurePrompts = map[wire.Feature]string{
	wire.Tools: `{"tools":[{"type":"function","function":{"name":"get_weather","parameters":{"type":"object","properties":{"city":{"type":"string"}},"required":["city"]}}}],` +
		`"messages":[{"role":"user","content":"What is the weather in Oslo?"}]}`,
	wire.ResponseFormat: `{"response_format":{"type":"json_schema","json_schema":{"name":"entry","schema":{"type":"object","properties":{"word":{"type":"string"}},"required":["word"]}}},` +
		`"messages":[{"role":"user","content":"Tell me about stone."}]}`,
	wire.ReasoningEffort: `{"reasoning_effort":"low","messages":[{"role":"user","content":"What is a number?"}]}`,
	wire.EnableThinking:  `{"chat_template_kwargs":{"enable_thinking":false},"messages":[{"role":"user","content":"What is a word?"}]}`,
	wire.Images: `{"messages":[{"role":"user","content":[{"type":"text","text":"What is this?"},{"type":"image_url","image_url":{"url":` +
		`"data:image/png;base64,` + greyPNG + `"}}]}]}`,
}

// longKnownPrompt returns a prompt that reaches past the tiles into which attention divides its sums on GPUs, or as far as the context
// allows. Those have 2,048 or 4,096 tokens, and no server reports them. It returns "" for a context of about one tile or less.
//
// Letters and digits alternate, since tokenizers never join the two. So each byte is a token, which keeps the accord small.
func longKnownPrompt(context uint32) string {
	const smallestTile, largestTile, spare, forTemplate = 2048, 4096, 128, 512
	tokens := min(largestTile+spare, int(context)-forTemplate)
	if tokens < smallestTile+spare {
		return ""
	}
	var text []byte
	for random := sha256.Sum256(nil); len(text) < tokens; random = sha256.Sum256(random[:]) {
		text = append(text, 'a'+random[0]%26, '0'+random[1]%10)
	}
	return `{"messages":[{"role":"user","content":"` + string(text) + ` What is this?"}]}`
}

// continuedPrompt shows whether a last message from the assistant is continued, which can depend on a flag.
const continuedPrompt = `{"messages":[{"role":"user","content":"What is a lake?"},{"role":"assistant","content":"A lake is"}]}`

// reasonedPrompt shows whether the model reads its reasoning of earlier turns, which can depend on a flag.
const reasonedPrompt = `{"messages":[{"role":"user","content":"What is a pond?"},` +
	`{"role":"assistant","content":"A small lake.","reasoning_content":"It has water, and is small."},{"role":"user","content":"And a sea?"}]}`

// mostStopsPrompt has as many stop strings as a tap admits. As a known answer, it keeps out a server that takes fewer.
const mostStopsPrompt = `{"stop":["#0","#1","#2","#3","#4","#5","#6","#7","#8","#9","#a","#b","#c","#d","#e","#f"],` +
	`"messages":[{"role":"user","content":"What is an end?"}]}`

// greyPNG is a grey square of 32 by 32 pixels.
const greyPNG = "iVBORw0KGgoAAAANSUhEUgAAACAAAAAgCAAAAABWESUoAAAAFklEQVR42mNoIAAYRhWMKhhVMFIVAABCAAAfN5c2AAAAAABJRU5ErkJggg=="

// Describe makes the profile of the model that a server runs, as far as the server can tell it. SGLang tells its
// flags, vLLM its parallel sizes, and none its hardware. The plugin for vLLM tells the hash of its weights. Other weights are hashed only if
// they are one file on this machine.
func (s *Server) Describe(ctx context.Context, name string) (*wire.Model, error) {
	if _, err := s.Models(ctx, name); err != nil {
		return nil, err
	}
	st, err := s.status(ctx, name)
	if err != nil {
		return nil, fmt.Errorf("is an engine running at %s? %w", s, err)
	}
	if st.engine == "" || st.context == 0 {
		return nil, fmt.Errorf("%s/v1/models is not that of %s, %s or %s, with the size of its context", s, firstLlamaCpp, firstVLLM, firstSGLang)
	}
	m := &wire.Model{Name: name, Profile: wire.Profile{Engine: st.engine, Context: st.context, MetadataPerToken: metadataPerToken}}
	if err := s.addBuild(ctx, &st, dialects[m.Engine]); err != nil {
		return nil, err
	}
	m.Build, m.Flags = st.build, statedFlags(m.Engine, st.flags)
	if st.template != "" {
		m.Template = sha256.Sum256([]byte(st.template))
	}
	if st.parent != "" {
		m.Build += ", with a LoRA adapter on " + st.parent
	}
	if st.checksum != "" {
		m.Build += checksumStart + st.checksum
	}
	m.Weights = st.weights
	if s.local && st.weightsPath != "" {
		m.Weights, _ = HashFile(st.weightsPath) // the server may be in a container, or have a folder of weights
		m.Tokenizer = m.Weights
	}
	err = s.addChats(ctx, m)
	if len(m.KnownAnswers) == 0 && lacksTask(err) {
		m.Accepts = []wire.Feature{wire.NoChat}
	} else if err != nil {
		return nil, err
	}
	if err := s.addVectorTasks(ctx, m); err != nil {
		return nil, err
	}
	if len(m.KnownAnswers) == 0 {
		return nil, err
	}
	if m.Engine == VLLM && !slices.Contains(m.Accepts, wire.NoChat) {
		if err := s.addVLLM(ctx, m); err != nil {
			return nil, err
		}
	}
	if m.Engine == LlamaCpp && (m.Dimensions() > 0 || slices.Contains(m.Accepts, wire.Rerank)) {
		limit, err := s.replayer(m).maxInput(ctx)
		if err != nil {
			return nil, fmt.Errorf("trying a long input on the engine at %s: %w", s, Explain(err))
		}
		m.Accepts = append(m.Accepts, limit)
	}
	return m, nil
}

// addChats adds the features and known answers of a model that generates text.
func (s *Server) addChats(ctx context.Context, m *wire.Model) error {
	for _, prompt := range plainPrompts {
		if err := s.addKnownAnswer(ctx, m, wire.KnownAnswer{Prompt: prompt}); errors.Is(err, inference.ErrWrongAnswer) {
			return fmt.Errorf("no node would use the engine at %s: %w", s, err)
		} else if err != nil {
			return fmt.Errorf("the engine at %s cannot answer a plain request (if its chat template calls strftime_now, see docs/engines.md): %w", s, Explain(err))
		}
	}
	m.Accepts = slices.Clone(wire.Features)
	for _, f := range wire.Features {
		if featurePrompts[f] == "" {
			continue
		}
		err := s.checkReaches(ctx, m, featurePrompts[f])
		if err == nil {
			err = s.addKnownAnswer(ctx, m, wire.KnownAnswer{Prompt: featurePrompts[f]})
		}
		if IsRejection(err) {
			m.Accepts = slices.DeleteFunc(m.Accepts, func(other wire.Feature) bool { return other == f })
		} else if err != nil {
			return fmt.Errorf("trying %s on the engine at %s: %w", f, s, Explain(err))
		}
	}
	for _, err := range []error{
		s.addResult(ctx, m), s.addKnownAnswer(ctx, m, wire.KnownAnswer{Prompt: continuedPrompt}),
		s.addKnownAnswer(ctx, m, wire.KnownAnswer{Prompt: reasonedPrompt}), s.addLateSystem(ctx, m),
	} {
		if err != nil && !IsRejection(err) {
			return fmt.Errorf("trying a rare kind of message on the engine at %s: %w", s, Explain(err))
		}
	}
	if dialects[m.Engine].usualStops > 0 {
		if err := s.addKnownAnswer(ctx, m, wire.KnownAnswer{Prompt: mostStopsPrompt}); IsRejection(err) {
			return fmt.Errorf("no node would use the engine at %s: %w: %s", s, inference.ErrWrongAnswer, fewStops)
		} else if err != nil {
			return fmt.Errorf("trying stop strings on the engine at %s: %w", s, Explain(err))
		}
	}
	if prompt := longKnownPrompt(m.Context); prompt != "" {
		if err := s.addKnownAnswer(ctx, m, wire.KnownAnswer{Prompt: prompt}); err != nil {
			return fmt.Errorf("trying a long prompt on the engine at %s: %w", s, Explain(err))
		}
	}
	return s.addTextTasks(ctx, m)
}

// HashFile returns the SHA-256 of a regular file.
func HashFile(path string) (wire.Hash, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return wire.Hash{}, fmt.Errorf("%s is not a regular file", path)
	}
	f, err := os.Open(path)
	if err != nil {
		return wire.Hash{}, err
	}
	defer f.Close()
	h := sha256.New()
	if _, err := io.Copy(h, f); err != nil {
		return wire.Hash{}, err
	}
	return wire.Hash(h.Sum(nil)), nil
}

// addKnownAnswer has the server answer the prompt of k, and adds that to the model's known answers. It tries a few
// seeds, because an engine may reject what its own model happens to sample.
func (s *Server) addKnownAnswer(ctx context.Context, m *wire.Model, k wire.KnownAnswer) (err error) {
	k.MaxTokens, k.Temperature = knownAnswerTokens, 0.8
	var counter coverage
	for k.Seed = range uint32(4) {
		counter = coverage{Replayer: s.Replayer(m)}
		k.Answer, err = inference.HashKnownAnswer(ctx, &counter, m.Name, &k)
		if !IsRejection(err) {
			break
		}
	}
	if err != nil {
		return err
	}
	if counter.reported(m) == 0 {
		return &refusal{reason: wire.Rejected, what: "the engine reports no log-probabilities, so a small change of its weights would not show"}
	}
	m.KnownAnswers = append(m.KnownAnswers, k)
	return nil
}
