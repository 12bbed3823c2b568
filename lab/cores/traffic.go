package cores

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
)

// model is the name under which the cluster declares the engine's model.
const model = "measured"

// A client sends streamed requests for 64 tokens, to an engine or a tap. No two prompts are the same.
type client struct {
	url    string
	seeded bool
	http   *http.Client
}

func newClient(url string, seeded bool) client {
	return client{url, seeded, &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256, IdleConnTimeout: 4 * time.Second}}} // the engine hangs up after 5 s
}

// A timing has the times to an answer's first token and to its end. They count from when the request was due, so a
// late client hides no delay.
type timing struct{ first, whole time.Duration }

func (c client) ask(ctx context.Context, due time.Time) (t timing, _ error) {
	seed := ""
	if c.seeded {
		seed = `"seed":1,`
	}
	body := fmt.Sprintf(`{"model":%q,%s"messages":[{"role":"user","content":"(%08d) Tell me about river."}],"max_tokens":64,"ignore_eos":true,"temperature":0.7,"stream":true}`,
		model, seed, rand.N(100_000_000))
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url+"/v1/chat/completions", strings.NewReader(body))
	if err != nil {
		return t, err
	}
	post.Header.Set("Content-Type", "application/json")
	post.Header["Idempotency-Key"] = nil // not sent; it lets Go retry if the server had closed an idle connection
	response, err := c.http.Do(post)
	if err != nil {
		return t, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		message, _ := io.ReadAll(response.Body) // the status alone says enough
		return t, fmt.Errorf("%s answers with status %d: %s", post.URL, response.StatusCode, message)
	}
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		if t.first == 0 && bytes.Contains(lines.Bytes(), []byte(`"content":"`)) {
			t.first = time.Since(due)
		}
	}
	t.whole = time.Since(due)
	return t, lines.Err()
}

// arrivals returns the times at which requests come, at random and at an average rate. The same seed gives the same times.
func arrivals(seed uint64, rate float64, within time.Duration) (times []time.Duration) {
	random := rand.New(rand.NewPCG(seed, 0))
	for due := random.ExpFloat64() / rate; due < within.Seconds(); due += random.ExpFloat64() / rate {
		times = append(times, time.Duration(due*float64(time.Second)))
	}
	return times
}

// evenArrivals is like arrivals, with equal gaps.
func evenArrivals(rate float64, within time.Duration) (times []time.Duration) {
	for due := 0.0; due < within.Seconds(); due += 1 / rate {
		times = append(times, time.Duration(due*float64(time.Second)))
	}
	return times
}

// pace sends each request when it is due, whether or not the earlier ones have been answered, until ctx ends. It leaves
// a request out if skip says so. It returns the timings of the answers, and the last error.
func (c client) pace(ctx context.Context, times []time.Duration, skip func() bool) (timings []timing, failure error) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	began := time.Now()
	for _, offset := range times {
		due := began.Add(offset)
		if !sleep.For(ctx, time.Until(due)) {
			break
		} else if skip() {
			continue
		}
		asking.Go(func() {
			t, err := c.ask(ctx, due)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failure = err
			} else {
				timings = append(timings, t)
			}
		})
	}
	asking.Wait()
	return timings, failure
}
