package llama

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/lab/bench"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/lab/openaiclient"
	"github.com/tapseal/tapseal/receipt/bodies"
)

// A request is a streamed chat completion.
type request struct {
	members string        // of its JSON object
	seed    int32         // the adapter passes one of 31 bits on unchanged
	tokens  int           // that its answer must have
	due     time.Duration // since the start of an open-loop run
}

// sameSamplers is added to direct requests. It switches off top_k and min_p as the adapter does, so that the server
// samples the same tokens.
const sameSamplers = `,"samplers":["penalties","temperature","top_p"]`

// withLogprobs asks for log-probabilities as the adapter does.
const withLogprobs = `,"logprobs":true,"top_logprobs":1,"return_tokens_as_token_ids":true`

// A requestSource makes requests whose answers are of full length. Three quarters of a prompt's words are a system
// message, of which there are few, and some are far more common than others. The rest is new.
type requestSource struct {
	*rand.Rand
	tokens, words int
}

var topics = strings.Fields("river stone bridge harbour music garden window horse winter letter market island engine forest doctor bread")

func (s *requestSource) next() request {
	prompt := fmt.Sprintf("(%08x)%s Tell me about%s.", s.Uint32(), words(s.Rand, s.words/4), words(s.Rand, 1))
	messages := fmt.Sprintf(`{"role":"user","content":%q}`, prompt)
	if s.words > 0 {
		shared := rand.New(rand.NewPCG(uint64(s.ExpFloat64()), 0))
		messages = fmt.Sprintf(`{"role":"system","content":%q},%s`, words(shared, s.words-s.words/4), messages)
	}
	return request{tokens: s.tokens, members: fmt.Sprintf(`"model":%q,"messages":[%s],"max_tokens":%d,"ignore_eos":true,`+
		`"temperature":0.8,"top_p":1,"stream":true,"stream_options":{"include_usage":true}`,
		model, messages, s.tokens), seed: s.Int32()}
}

// words returns so many topics, each after a space.
func words(r *rand.Rand, n int) string {
	var text strings.Builder
	for range n {
		text.WriteString(" " + topics[r.IntN(len(topics))])
	}
	return text.String()
}

func (s *requestSource) take(n int) []request {
	requests := make([]request, n)
	for i := range requests {
		requests[i] = s.next()
	}
	return requests
}

// poisson returns requests that arrive at random, at the given average rate. The first is due at once.
func (s *requestSource) poisson(rate float64, duration time.Duration) (requests []request) {
	for due := time.Duration(0); due < duration; due += time.Duration(s.ExpFloat64() / rate * float64(time.Second)) {
		r := s.next()
		r.due = due
		requests = append(requests, r)
	}
	return requests
}

// An answer is what came back. Its times count from when the request was due, so a late client hides no delay.
type answer struct {
	text string
	// tokens is 0 if the server gave up on the answer, as it does when the model samples bytes that are not UTF-8.
	tokens            int
	first, gap, total time.Duration // gap is the longest pause between two parts of the text
}

// A client sends requests to one side.
type client struct {
	urls     []string // used in turn
	http     *http.Client
	extra    string           // more members of each request
	verifier *bodies.Verifier // nil unless the side is audited
	unseeded bool             // stock vLLM on processors dies of a seed when it splits a prompt
}

func newDirectClient(url, extra string) *client {
	return &client{urls: []string{url}, http: newHTTPClient(nil, 4*time.Second), extra: extra} // the server hangs up after 5 s
}

func newAuditedClient(c *bench.Cluster) (*client, error) {
	terms, err := config.LoadAccord(c.Dir.Accord())
	if err != nil {
		return nil, err
	}
	trust, err := cluster.ClientTLS(c.Dir)
	return &client{urls: c.Links, http: newHTTPClient(trust, time.Minute), verifier: bodies.NewVerifier(terms)}, err
}

func newHTTPClient(trust *tls.Config, maxIdle time.Duration) *http.Client {
	transport := &http.Transport{TLSClientConfig: trust, MaxIdleConnsPerHost: 1024, IdleConnTimeout: maxIdle, DisableCompression: true}
	return &http.Client{Transport: transport, Timeout: 5 * time.Minute}
}

// saturate keeps the given number of requests under way, until all are answered.
func (c *client) saturate(ctx context.Context, requests []request, clients int) ([]answer, error) {
	answers := make([]answer, len(requests))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(clients)
	for i := range requests {
		group.Go(func() error { return c.ask(ctx, i, requests[i], time.Now(), &answers[i]) })
	}
	return answers, group.Wait()
}

// pace sends each request when it is due, whether or not the earlier ones have been answered.
func (c *client) pace(ctx context.Context, requests []request) ([]answer, error) {
	answers := make([]answer, len(requests))
	group, ctx := errgroup.WithContext(ctx)
	start := time.Now()
	for i, r := range requests {
		due := start.Add(r.due)
		sleep.For(ctx, time.Until(due))
		group.Go(func() error { return c.ask(ctx, i, r, due, &answers[i]) })
	}
	return answers, group.Wait()
}

// ask sends the request with the given number, and checks the length of its answer and, if audited, its receipt.
func (c *client) ask(ctx context.Context, number int, r request, due time.Time, a *answer) error {
	if !c.unseeded {
		r.members += fmt.Sprint(`,"seed":`, r.seed)
	}
	body := "{" + r.members + c.extra + "}"
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, c.urls[number%len(c.urls)]+"/v1/chat/completions", strings.NewReader(body))
	if err != nil {
		return err
	}
	post.Header.Set("Content-Type", "application/json")
	// Only one tenant's requests share a cached system prompt.
	post.Header.Set("Authorization", "Bearer customer")
	post.Header["Idempotency-Key"] = nil // not sent; it lets Go retry if the server had closed an idle connection
	response, err := c.http.Do(post)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(response.Body)                      // the status alone says enough
		if bytes.Contains(message, []byte(`"rejected_by_engine"`)) { // the server gave up before any text
			a.total = time.Since(due)
			return nil
		}
		return fmt.Errorf("%w: %s answers with status %d: %s", bench.ErrUnsound, post.URL, response.StatusCode, message)
	}

	var stream bytes.Buffer
	err = a.read(io.TeeReader(response.Body, &stream), due)
	if errors.Is(err, errGaveUp) {
		return nil
	} else if err == nil && a.tokens != r.tokens {
		err = fmt.Errorf("it has %d tokens, not %d", a.tokens, r.tokens)
	} else if err == nil && c.verifier != nil {
		err = c.checkReceipt(body, stream.Bytes())
	}
	if err != nil {
		return fmt.Errorf("%w: an answer from %s: %w", bench.ErrUnsound, post.URL, err)
	}
	return nil
}

func (c *client) checkReceipt(request string, stream []byte) error {
	shown, err := openaiclient.ReadAnswer(stream)
	if err == nil {
		_, err = c.verifier.CheckBodies([]byte(request), stream, shown.Receipt)
	}
	return err
}

var errGaveUp = errors.New("the stream ends with an error event")

// read reads a stream to its end, in the same way for both sides.
func (a *answer) read(stream io.Reader, due time.Time) error {
	var latest time.Duration
	lines := bufio.NewScanner(stream)
	for lines.Scan() {
		now := time.Since(due)
		data, ok := bytes.CutPrefix(lines.Bytes(), []byte("data: "))
		if !ok {
			continue
		}
		a.total = now
		if string(data) == "[DONE]" {
			continue
		}
		var chunk struct {
			Choices []struct{ Delta struct{ Content string } }
			Usage   struct {
				Tokens int `json:"completion_tokens"`
			}
			Error any
		}
		if err := json.Unmarshal(data, &chunk); err != nil {
			return err
		}
		if chunk.Error != nil {
			a.tokens = 0
			return errGaveUp
		}
		a.tokens = max(a.tokens, chunk.Usage.Tokens)
		if len(chunk.Choices) == 0 || chunk.Choices[0].Delta.Content == "" {
			continue
		}
		if a.text == "" {
			a.first = now
		} else {
			a.gap = max(a.gap, now-latest)
		}
		a.text, latest = a.text+chunk.Choices[0].Delta.Content, now
	}
	return lines.Err()
}
