package soak

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/lab/openaiclient"
	"github.com/tapseal/tapseal/test/harness"
)

// gathered is what the clients and the checkers saw.
type gathered struct {
	mu       sync.Mutex
	sent     map[wire.Hash][]string // the labels of each request, by requestKey
	outcomes map[string]int
	answers  []harness.Answer     // each with its last receipt
	received map[wire.Salt][]byte // their text

	openings map[wire.Hash]*link.JointOpening // by the hash of their blob
	opened   map[wire.Hash]bool               // the requestKey of each that our clients sent
}

// requestKey is what makes answers distinct. Exchanges with the same prompt and limits count once, even if their
// seeds differ, and so does an exchange that is opened in several epochs.
func requestKey(q *link.Request) wire.Hash {
	return sha256.Sum256(fmt.Appendf(nil, "%d %g %t %t %s", q.MaxTokens, q.Temperature, q.IgnoreEOS, q.Stream, q.Prompt))
}

func (s *soak) noteRequest(r *request, body []byte) {
	q, _, err := openaiclient.ParseRequest(body, int(s.checker.Accord().Limits().MaxTokens))
	if err != nil {
		return // the tap will refuse it too
	}
	labels := []string{"kind: " + r.kind}
	if r.responses {
		labels = append(labels, "through the Responses API")
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sent[requestKey(&q)] = labels
}

func (s *soak) noteOutcome(outcome string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.outcomes[outcome]++
}

// noteAnswer checks an answer's last receipt, and keeps the answer.
func (s *soak) noteAnswer(answer harness.Answer) error {
	a, err := openaiclient.ReadAnswer(answer.Response)
	if err != nil {
		return err
	}
	if answer.Receipt == "" && len(a.Text) == 0 && a.ErrorCode != "" {
		return nil // nothing was released
	}
	receipt, err := s.verifier.CheckBodies(answer.Request, answer.Response, answer.Receipt)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answers, s.received[receipt.Salt] = append(s.answers, answer), a.Text
	return nil
}

// collectOpenings reads the openings with a checker's key, until ctx ends. The replicas delete an epoch's
// openings once it is judged, so it may miss a few. Those are then not counted.
func (s *soak) collectOpenings(ctx context.Context) {
	var epochs sync.WaitGroup
	defer epochs.Wait()
	for epoch := uint64(1); ctx.Err() == nil; {
		_, err := s.ledger.Await(ctx, func(st quorum.Status) bool { return st.Drawn >= epoch })
		if err == nil {
			drawn := epoch
			epochs.Go(func() { s.collectEpoch(ctx, drawn) })
			epoch++
		}
	}
}

func (s *soak) collectEpoch(ctx context.Context, epoch uint64) {
	seen, blobs := map[uint32]bool{}, map[wire.Hash]bool{}
	for settled := false; !settled && sleep.For(ctx, 20*time.Millisecond); {
		status, _ := s.ledger.Status(ctx)
		reveals, err := s.reveals(ctx, epoch, func(index uint32) bool { return !seen[index] })
		settled = err == nil && status.Settled >= epoch || errors.Is(err, quorum.ErrFrozen)
		var fetches errgroup.Group
		fetches.SetLimit(4)
		for _, reveal := range reveals {
			if !blobs[reveal.Blob] {
				fetches.Go(func() error { return s.collect(ctx, &reveal) })
			}
			seen[reveal.Index], blobs[reveal.Blob] = true, true
		}
		fetches.Wait()
	}
}

// reveals returns those of an epoch's reveals so far whose index is wanted.
func (s *soak) reveals(ctx context.Context, epoch uint64, wanted func(index uint32) bool) (reveals []wire.Reveal, _ error) {
	bundle, err := s.ledger.Bundle(ctx, epoch)
	if err != nil {
		return nil, err
	}
	for _, challenge := range bundle.Challenges {
		if challenge.Reveal != nil && wanted(challenge.Reveal.Index) {
			reveals = append(reveals, *challenge.Reveal)
		}
	}
	return reveals, nil
}

func (s *soak) collect(ctx context.Context, reveal *wire.Reveal) error {
	blob, err := s.ledger.Opening(ctx, reveal)
	if err != nil {
		return err
	}
	o, err := inference.DecryptOpening(s.checker.Accord(), s.checker.Secrets.Opening, reveal.Epoch, blob)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.openings[reveal.Blob] = o
	if s.sent[requestKey(&o.Exchange.Request)] != nil { // and so not a checker's probe
		s.opened[requestKey(&o.Exchange.Request)] = true
	}
	return nil
}

func (s *soak) distinctOpened() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.opened)
}

// countMatches verifies the bundles of epochs 1 to last, and fails the test for any vote that is not a match. It
// returns how many distinct answers matched, by label. The label "all" has every one.
func (s *soak) countMatches(last uint64) map[string]int {
	matched, challenges := map[wire.Hash]*link.JointOpening{}, 0 // the longest opening for each requestKey
	for epoch := uint64(1); epoch <= last; epoch++ {
		bundle, err := s.ledger.Bundle(s.t.Context(), epoch)
		if err == nil {
			err = bundle.Verify(s.checker.Accord())
		}
		if err != nil {
			s.t.Errorf("the bundle of epoch %d: %v", epoch, err)
			continue
		}
		challenges += len(bundle.Challenges)
		reported := map[wire.Hash]bool{}
		for i, ch := range bundle.Challenges {
			o := s.openings[ch.Reveal.Blob]
			if ch.Verdict() != evidence.Replayed || slices.ContainsFunc(ch.Votes, func(v evidence.Vote) bool { return v.Reason != evidence.Replayed }) {
				if !reported[ch.Reveal.Blob] {
					s.t.Errorf("epoch %d, challenge %d is not a match by every vote: %v\n%s", epoch, i, ch.Verdict(), describe(o))
				}
				reported[ch.Reveal.Blob] = true
			} else if o != nil {
				s.compareWithClient(o)
				key := requestKey(&o.Exchange.Request)
				if s.opened[key] && (matched[key] == nil || reach(matched[key]).Within(reach(o))) {
					matched[key] = o
				}
			}
		}
	}
	s.t.Logf("%d epochs had %d challenges", last, challenges)
	counts := map[string]int{}
	for _, o := range matched {
		for _, label := range s.labels(o) {
			counts[label]++
		}
	}
	return counts
}

// reach returns how much of its answer an opening is about.
func reach(o *link.JointOpening) link.Extent { return o.Prefixes[len(o.Prefixes)-1].Extent }

// compareWithClient checks that what was replayed is what the client got, for each prefix that it got whole.
func (s *soak) compareWithClient(o *link.JointOpening) {
	got := link.JointOpening{Exchange: o.Exchange, Answer: o.Answer, Prefixes: o.Prefixes}
	got.Answer.Text = s.received[o.Exchange.TextSalt]
	for i, hash := range got.Posted(s.checker.Accord()).TextHashes {
		if int(o.Prefixes[i].Text) <= len(got.Answer.Text) && hash != o.TextHashes[i] {
			s.t.Errorf("a client got %q, but the checkers were shown another hash for\n%s", got.Answer.Text, describe(o))
		}
	}
}

// labels says what was asked for, and what the opening shows to have really happened.
func (s *soak) labels(o *link.JointOpening) []string {
	labels := append([]string{"all", fmt.Sprint("ending: ", o.Answer.Finish)}, s.sent[requestKey(&o.Exchange.Request)]...)
	text := s.received[o.Exchange.TextSalt]
	text = text[:min(len(text), int(reach(o).Text))]
	for label, applies := range map[string]bool{
		"streamed":                     o.Exchange.Stream,
		"answer calls a tool":          callsTool(text),
		"answer is not ASCII":          bytes.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf && r != utf8.RuneError }),
		"answer fills the context":     int(o.Answer.Usage.Prompt+o.Answer.Usage.Completion) >= *contextSize,
		"prompt over half the context": int(o.Answer.Usage.Prompt) > *contextSize/2,
	} {
		if applies {
			labels = append(labels, label)
		}
	}
	return labels
}

func describe(o *link.JointOpening) string {
	if o == nil {
		return "(the opening was not collected)"
	}
	x := &o.Exchange
	return fmt.Sprintf("max_tokens %d, temperature %g, top_p %g, top_k %d, min_p %g, penalties %g, %g and %g, seed %d, ignore_eos %t, stream %t\n%.1500s\n%v, %+v, %d bytes of metadata and %d of text",
		x.MaxTokens, x.Temperature, x.TopP, x.TopK, x.MinP, x.FrequencyPenalty, x.PresencePenalty, x.RepetitionPenalty,
		inference.SamplingSeed(x), x.IgnoreEOS, x.Stream, x.Prompt,
		o.Answer.Finish, o.Answer.Usage, len(o.Answer.Metadata), reach(o).Text)
}

func table(counts map[string]int) string {
	var b strings.Builder
	for _, label := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&b, "\n%7d  %s", counts[label], label)
	}
	return b.String()
}

func callsTool(text []byte) bool {
	for event := range new(link.Decoder).Events(text) {
		if event.Kind == link.ToolCall {
			return true
		}
	}
	return false
}
