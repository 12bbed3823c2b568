package engine

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

// This file compares a server's answer to a prompt that it has cached with its answer to one that it has not. The operator's
// servers find most of a conversation in their caches and a checker's finds nothing, so any difference would be a mismatch.

// A cacheScope is a replayer whose requests share the server's cache only with each other. So it meets each prompt cold once.
type cacheScope struct {
	inference.Replayer
	salt   []byte
	cached atomic.Uint32 // how many tokens of the latest prompt the server says that it had
}

func newCacheScope(r inference.Replayer) *cacheScope {
	return &cacheScope{Replayer: r, salt: []byte(rand.Text())}
}

func (s *cacheScope) Replay(ctx context.Context, x *link.Exchange, metadata []byte, emit func(*link.Piece) bool) (wire.Hash, error) {
	salted := *x
	salted.Cache.Salt = s.salt
	return s.Replayer.Replay(ctx, &salted, metadata, func(p *link.Piece) bool {
		s.cached.Store(p.Cached)
		return emit(p)
	})
}

// longestChat returns the index of the known answer that a cache serves best, or -1 if the model has no chat.
func longestChat(m *wire.Model) int {
	longest := -1
	for i, k := range m.KnownAnswers {
		// A salted one has the tap's line, which may come first.
		if !k.Salted && !link.HasTask([]byte(k.Prompt)) && (longest < 0 || len(k.Prompt) > len(m.KnownAnswers[longest].Prompt)) {
			longest = i
		}
	}
	return longest
}

// checkCached asks again for the longest known answer, which the scope must have had once.
func (s *cacheScope) checkCached(ctx context.Context, m *wire.Model) error {
	i := longestChat(m)
	if i < 0 {
		return nil
	}
	err := inference.CheckKnownAnswer(ctx, s, m, i)
	if errors.Is(err, inference.ErrWrongAnswer) {
		return fmt.Errorf("%w; it was right until it had that prompt in its cache", err)
	}
	return err
}

// Cautions returns what an operator should know before it relies on a server, though its answers may well replay.
func (s *Server) Cautions(ctx context.Context, m *wire.Model) (cautions []string) {
	if m.Engine == VLLM && sumsTopPByBatch(m.Build) && !slices.Contains(m.Accepts, wire.TopP) {
		cautions = append(cautions, "Clients will not be able to send top_p, since it depends on the batch in this release of vLLM. "+
			"Tapseal's plugin mends that: see docs/engines.md.")
	}
	scope := newCacheScope(s.Replayer(m))
	if longestChat(m) >= 0 && scope.checkCached(ctx, m) == nil && scope.checkCached(ctx, m) == nil && scope.cached.Load() == 0 {
		cautions = append(cautions, fmt.Sprintf("The engine at %s was sent one prompt twice, and reports no cached token. "+
			"Its prefix cache may be off, so that each turn of a conversation is read again from its start. %s", s, cacheAdvice[dialects[m.Engine].owner]))
	}
	return cautions
}

// cacheAdvice says why each engine may report no cached token.
var cacheAdvice = map[string]string{
	"vllm": "VLLM_BATCH_INVARIANT=1 turns it off with FlashInfer or Triton MLA, so choose another --attention-backend. " +
		"Or the engine lacks --enable-prompt-tokens-details, and only does not say.",
	"sglang": "--enable-deterministic-inference turns it off with FlashInfer and for DeepSeek's sparse attention, so choose another --attention-backend. " +
		"Or the engine lacks --enable-cache-report, and only does not say.",
	"llamacpp": "Only the build of lab/engine/install.sh is given a cache.",
}
