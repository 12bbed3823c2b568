package engine

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

// This file has what vLLM needs on GPUs, beyond its own batch-invariant mode. See journal/gpu-recipe.md.
//
// That mode does not cover the sampler. Up to release 0.35, a request with a top_p goes to one kernel in a batch of up to 64,
// and to another in a larger batch, and the two keep different tokens. A request that also has a top_k always goes to the
// second. So every request with a top_p is given a top_k that leaves out only the least likely token of the vocabulary. The
// remedy travels in the request, so no server can lack it.

// withTopK returns x with such a top_k, if it needs one and the profile states its vocabulary.
func withTopK(x *link.Exchange, p *wire.Profile) *link.Exchange {
	if x.TopP >= 1 {
		return x
	}
	size := uint32(p.VocabularySize())
	if size == 0 || 0 < x.TopK && x.TopK < size { // vLLM reads a top_k of the whole vocabulary as none
		return x
	}
	filtered := *x
	filtered.TopK = size - 1
	return &filtered
}

// What a profile of an earlier dialect sends cannot change, since its past answers must replay. So a gateway rejects the requests
// that would need the remedy. Taps refuse them first, unless the model's name has a sound profile before that one.
const errNoRemedy = brokenRule("under this profile, top_p depends on the batch; declare the model again")

// LacksRemedyForTopP reports whether a profile accepts top_p, and must reject some requests that have it.
func LacksRemedyForTopP(p *wire.Profile) bool {
	return slices.Contains(p.Accepts, wire.TopP) && p.SamplesByBatch(1, 0.5, 0)
}

const (
	// beyondVocabulary asks for a token that no model has. vLLM's refusal gives the size of the vocabulary.
	beyondVocabulary = `{"task":{"max_tokens":1,"logit_bias":{"16777216":1}},` + probeChat
	// smallVocabulary is taken for the size if a router hides that refusal. Too low a size only leaves out more of the least
	// likely tokens.
	smallVocabulary = wire.SmallVocabulary
)

var vocabularySize = regexp.MustCompile(`Vocabulary size: ([1-9]\d{1,6})\b`)

// addVLLM adds what a vLLM shows of itself only in its answers: its parallel sizes, and its vocabulary.
func (s *Server) addVLLM(ctx context.Context, m *wire.Model) error {
	r := s.replayer(m)
	r.parallelSizes = &m.Flags
	if err := inference.CheckKnownAnswer(ctx, r, m, 0); err != nil && !errors.Is(err, inference.ErrWrongAnswer) { // which is for Vet to report
		return fmt.Errorf("the engine at %s: %w", s, Explain(err))
	}
	if !slices.Contains(m.Accepts, wire.TopP) {
		return nil
	}
	if sumsTopPByBatch(m.Build) {
		m.Accepts = slices.DeleteFunc(m.Accepts, func(f wire.Feature) bool { return f == wire.TopP })
		return nil
	}
	size := strconv.Itoa(smallVocabulary)
	_, err := inference.HashKnownAnswer(ctx, s.Replayer(m), m.Name, &wire.KnownAnswer{Prompt: beyondVocabulary, MaxTokens: taskRoom})
	if err != nil && !lacksTask(err) {
		return fmt.Errorf("asking the engine at %s for its vocabulary: %w", s, Explain(err))
	}
	if refused, ok := errors.AsType[*refusal](err); ok {
		if told := vocabularySize.FindStringSubmatch(refused.detail); told != nil {
			size = told[1]
		}
	}
	m.Accepts = append(m.Accepts, wire.Vocabulary+wire.Feature(size))
	return nil
}

// sumsTopPByBatch reports whether a build is vLLM 0.36 or later for GPUs, without the plugin's sampler. Its own adds up a row's probabilities in as
// many parts as the batch leaves room for, with or without a top_k. That changes too few tokens for any check to find, but
// enough for an audit that never ends.
func sumsTopPByBatch(build string) bool {
	var major, minor int
	version, _, _ := strings.Cut(build, ",")
	_, err := fmt.Sscanf(version, "%d.%d", &major, &minor)
	return err == nil && (major > 0 || minor >= 36) && !strings.Contains(version, "+cpu") && !strings.Contains(version, "tapseal")
}

// fingerprint matches the end of vLLM's system_fingerprint, such as "vllm-0.32.0-tp4-dp2-ep-0123abcd".
var fingerprint = regexp.MustCompile(`^vllm-.+?(?:-tp(\d+))?(?:-pp(\d+))?(?:-dp(\d+))?(-ep)?-(?:[0-9a-f]{8}|nohash)$`)

// parallelSizes returns the flags that a fingerprint shows and that change an answer's bits, or "" if it is not vLLM's own.
//
// It leaves out the fingerprint's hash. That covers the size of the batch and the path of the weights, in which a checker's
// server rightly differs from the operator's.
func parallelSizes(systemFingerprint string) string {
	parts := fingerprint.FindStringSubmatch(systemFingerprint)
	if parts == nil {
		return ""
	}
	tensor, pipeline, data, experts := parts[1], parts[2], parts[3], parts[4] != ""
	if tensor == "" {
		tensor = "1"
	}
	flags := "--tensor-parallel-size=" + tensor
	if pipeline != "" {
		flags += " --pipeline-parallel-size=" + pipeline
	}
	if experts && data != "" { // Otherwise each of those is a whole engine, unless the known answers show that it is not.
		flags += " --data-parallel-size=" + data
	}
	if experts {
		flags += " --enable-expert-parallel"
	}
	return flags
}

// checkFingerprint returns an [inference.ErrWrongAnswer] if an answer came from a server that divides the model in another way
// than its profile says. A profile that was made from a server with no fingerprint says nothing.
func (t *target) checkFingerprint(systemFingerprint jsontext.Value) error {
	text, _ := jsontext.AppendUnquote(nil, systemFingerprint) // Anything but a string says nothing.
	sizes := parallelSizes(string(text))
	if t.parallelSizes != nil {
		*t.parallelSizes = sizes
	} else if sizes != "" && statesFlags(&t.model.Profile) && DescribeBuild(sizes, t.model.Flags) != t.model.Flags {
		return fmt.Errorf("%w: its flags are %q, and those of %s are %q", inference.ErrWrongAnswer, sizes, t.model.Name, t.model.Flags)
	}
	return nil
}

// statedSizes matches flags that begin with what [parallelSizes] returns, and not with a person's words.
var statedSizes = regexp.MustCompile(`^--tensor-parallel-size=\d+( --pipeline-parallel-size=\d+)?( --data-parallel-size=\d+)?( --enable-expert-parallel)?(,|$)`)
