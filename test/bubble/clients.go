package bubble

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/harness"
)

// An Answer is what one request got.
type Answer struct {
	harness.Answer
	Tap         string // the tap whose address it was sent to, if any
	Sent, Ended time.Time
}

// Request returns the body of a chat request for so many tokens of nano.
func Request(prompt string, tokens int, stream bool) string {
	return harness.Request(prompt, tokens, stream)
}

// Post sends a chat request to a tap, or to any URL. It may be called from any goroutine. An answer whose receipt
// is invalid fails the test.
func (c *Cluster) Post(to, body string) Answer { return c.post(c.t.Context(), to, "", body) }

// PostAs is like Post, with a bearer token.
func (c *Cluster) PostAs(key, to, body string) Answer { return c.post(c.t.Context(), to, key, body) }

func (c *Cluster) post(ctx context.Context, to, key, body string) Answer {
	a := Answer{Answer: harness.Answer{Request: []byte(body)}, Sent: time.Now()}
	if n, ok := lastEntry(c.Accord(), to); ok {
		a.Tap, to = to, n.Public
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, to+"/v1/chat/completions", strings.NewReader(body))
	if err != nil {
		c.t.Error(err)
		return a
	}
	request.Header.Set("Content-Type", "application/json")
	if key != "" {
		request.Header.Set("Authorization", "Bearer "+key)
	}
	if response, err := c.HTTP.Do(request); err == nil {
		a.Answer = harness.ReadAnswer(body, response)
	}
	a.Ended = time.Now()
	if a.Whole() && a.Receipt != "" {
		if _, err := c.checkReceipt(a); err != nil {
			c.t.Errorf("at %v, an answer from %s: %v", c.Elapsed(), to, err)
		}
	}
	return a
}

// checkReceipt checks, with no network, that an answer's receipt covers it.
func (c *Cluster) checkReceipt(a Answer) (*receipt.Result, error) {
	v, err := receipt.NewVerifier(context.Background(), receipt.Config{Accord: c.Accord()})
	if err != nil {
		return nil, err
	}
	return v.CheckUnderAnyKey(&receipt.Exchange{Request: a.Request, Response: a.Response, Receipt: a.Receipt})
}

// WaitAnswer repeats a request until it gets a whole answer.
func (c *Cluster) WaitAnswer(to, body string) (a Answer) {
	c.t.Helper()
	Eventually(c.t, "an answer from "+to, func() bool {
		a = c.Post(to, body)
		return a.Whole()
	})
	return a
}

// Chat sends n requests, eight at a time, over all links, every other one streamed. It fails the test unless each
// gets a whole answer.
func (c *Cluster) Chat(n int) []Answer {
	c.t.Helper()
	const clients = 8
	answers, taps := make([]Answer, n), c.Names("tap")
	var wg sync.WaitGroup
	for first := range clients {
		wg.Go(func() {
			for i := first; i < n; i += clients {
				answers[i] = c.Post(taps[i/2%len(taps)], Request(fmt.Sprint("Question ", i), 40+i%50, i%2 == 0))
			}
		})
	}
	wg.Wait()
	for i, a := range answers {
		if !a.Whole() {
			c.t.Fatalf("request %d got status %d and %q", i, a.Status, a.Response)
		}
	}
	return answers
}

// A Load says what [Cluster.StartLoad] sends. The zero value is ten short requests a second, over all links.
type Load struct {
	Rate    float64            // requests a second, whether or not earlier ones have ended
	To      []string           // taps or URLs, taken in turn; by default, the accord's taps at the time
	Body    func(n int) string // the n-th request; by default every other one is streamed
	Key     string             // the bearer token, if any
	Timeout time.Duration      // after which a client gives up; 30 s by default
	Each    func(Answer)       // if set, is given each answer as it ends, on any goroutine
}

// StartLoad sends requests in the background. The result stops it, waits for the requests under way, and returns
// every answer in the order in which they ended, refusals too. A whole answer without a valid receipt fails the test.
func (c *Cluster) StartLoad(l Load) (stop func() History) {
	if l.Body == nil {
		l.Body = func(n int) string { return Request(fmt.Sprint("Question ", n), 10+n%30, n%2 == 0) }
	}
	var (
		mu       sync.Mutex
		history  History
		requests sync.WaitGroup
	)
	send := func(n int, to string) {
		ctx, cancel := context.WithTimeout(c.t.Context(), cmp.Or(l.Timeout, 30*time.Second))
		defer cancel()
		a := c.post(ctx, to, l.Key, l.Body(n))
		if a.Whole() && a.Receipt == "" {
			c.t.Errorf("at %v, an answer from %s has no receipt", c.Elapsed(), to)
		}
		if l.Each != nil {
			l.Each(a)
		}
		mu.Lock()
		defer mu.Unlock()
		history = append(history, a)
	}
	sending, cancel := context.WithCancel(c.t.Context())
	requests.Go(func() {
		for n := 0; sending.Err() == nil; n++ {
			links := l.To
			if links == nil {
				links = c.Names("tap")
			}
			requests.Go(func() { send(n, links[n/2%len(links)]) })
			sleep.For(sending, time.Duration(float64(time.Second)/cmp.Or(l.Rate, 10)))
		}
	})
	stop = func() History {
		cancel()
		requests.Wait()
		return history
	}
	c.t.Cleanup(func() { stop() })
	return stop
}

// A History is the answers that a load got.
type History []Answer

// Whole returns the answers that came to their proper end.
func (h History) Whole() History {
	return slices.DeleteFunc(slices.Clone(h), func(a Answer) bool { return !a.Whole() })
}

// Failed returns the other answers.
func (h History) Failed() History { return slices.DeleteFunc(slices.Clone(h), Answer.Whole) }

// LongestGap returns the longest time without a whole answer, between the first request and the last answer.
func (h History) LongestGap() (longest time.Duration) {
	if len(h) == 0 {
		return 0
	}
	last := h[0].Sent
	for _, a := range h {
		longest = max(longest, a.Ended.Sub(last))
		if a.Whole() {
			last = a.Ended
		}
	}
	return longest
}
