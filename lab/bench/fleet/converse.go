package fleet

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/lab/bench"
	"github.com/tapseal/tapseal/lab/openaiclient"
)

var vocabulary = strings.Fields("river stone bridge music garden window horse winter letter market island engine " +
	"forest doctor bread water land small large person animal plant part body move make the of and near")

func text(r *rand.Rand, words int) string {
	var b strings.Builder
	for range words {
		b.WriteString(vocabulary[r.IntN(len(vocabulary))] + " ")
	}
	return b.String()
}

type message struct {
	Role    string `json:"role"`
	Content string `json:"content"`
}

// converse runs one round's conversations on a side. The seeds choose the messages' sizes and their words.
func (c Config) converse(ctx context.Context, s *side, sizeSeed, wordSeed uint64) (result, error) {
	system, began := text(rand.New(rand.NewPCG(wordSeed, 0)), c.System), time.Now()
	var sent, generated atomic.Uint32
	clients, ctx := errgroup.WithContext(ctx)
	for client := range c.Clients {
		clients.Go(func() error {
			own := uint64(client + 1)
			sizes, words := rand.New(rand.NewPCG(sizeSeed, own)), rand.New(rand.NewPCG(wordSeed, own))
			messages := []message{{"system", system}}
			for range c.Calls {
				topic := text(words, c.Words/2+sizes.IntN(c.Words+1))
				messages = append(messages, message{"user", topic + "\nWrite a long story with those words."})
				answer, err := s.ask(ctx, client, messages, c.Tokens)
				if err != nil {
					return fmt.Errorf("%w: a call on the %s side: %w", bench.ErrUnsound, s.name, err)
				}
				messages = append(messages, message{"assistant", answer.Content})
				sent.Add(answer.Usage.Prompt)
				generated.Add(answer.Usage.Completion)
			}
			return nil
		})
	}
	err := clients.Wait()
	return result{sent: float64(sent.Load()), generated: float64(generated.Load()), took: time.Since(began)}, err
}

type answer struct {
	Content string
	Usage   struct {
		Prompt     uint32 `json:"prompt_tokens"`
		Completion uint32 `json:"completion_tokens"`
	}
}

// ask makes one streamed call, and checks the length of its answer and, if it is audited, its receipt.
func (s *side) ask(ctx context.Context, client int, messages []message, tokens int) (a answer, _ error) {
	body, _ := json.Marshal(map[string]any{ // It sets each sampler for which an engine has a default of its own.
		"model": s.model, "messages": messages, "max_tokens": tokens, "ignore_eos": true,
		"temperature": 0.7, "top_p": 0.9, "top_k": 40, "min_p": 0,
		"stream": true, "stream_options": map[string]bool{"include_usage": true},
	})
	url := s.url(client) + "/v1/chat/completions"
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return a, err
	}
	post.Header.Set("Content-Type", "application/json")
	post.Header.Set("Authorization", "Bearer customer") // Only one tenant's conversations share a cached system prompt.
	response, err := s.http.Do(post)
	if err != nil {
		return a, err
	}
	defer response.Body.Close()
	stream, err := io.ReadAll(response.Body)
	if err != nil {
		return a, err
	}
	for line := range bytes.Lines(stream) {
		chunk := struct {
			*answer
			Choices []struct{ Delta struct{ Content string } }
		}{answer: &a}
		if json.Unmarshal(bytes.TrimPrefix(line, []byte("data:")), &chunk) == nil && len(chunk.Choices) > 0 {
			a.Content += chunk.Choices[0].Delta.Content
		}
	}
	if int(a.Usage.Completion) != tokens {
		return a, fmt.Errorf("its status is %d, and it ends in %q", response.StatusCode, stream[max(len(stream)-300, 0):])
	}
	if s.verifier == nil {
		return a, nil
	}
	shown, err := openaiclient.ReadAnswer(stream)
	if err == nil {
		_, err = s.verifier.CheckBodies(body, stream, shown.Receipt)
	}
	return a, err
}
