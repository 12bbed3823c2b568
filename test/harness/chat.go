package harness

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// An Answer is what one request got. Its JSON is a line of a history, as
// "tapseal receipt verify" reads it.
type Answer struct {
	Request  []byte `json:"request"`
	Response []byte `json:"response"` // less receipt comments
	Receipt  string `json:"receipt"`  // the last one
	Status   int    `json:"status"`   // 0 if there was no HTTP response
}

// Whole reports whether the answer came to its proper end.
func (a Answer) Whole() bool {
	streamed := bytes.HasPrefix(a.Response, []byte(": keep-alive\n\n")) || bytes.HasPrefix(a.Response, []byte("data: "))
	return a.Status == http.StatusOK && (!streamed || bytes.HasSuffix(a.Response, []byte("data: [DONE]\n\n")))
}

// Request returns the body of a chat request for so many tokens of nano.
func Request(prompt string, tokens int, stream bool) string {
	content, _ := json.Marshal(prompt)
	return fmt.Sprintf(`{"model":"nano","messages":[{"role":"user","content":%s}],"max_tokens":%d,"ignore_eos":true,"stream":%t}`,
		content, tokens, stream)
}

var client = &http.Client{Timeout: Timeout, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// Post sends a chat request to a link. It may be called from any goroutine.
func Post(link, body string) Answer {
	response, err := client.Post(link+"/v1/chat/completions", "application/json", strings.NewReader(body))
	if err != nil {
		return Answer{Request: []byte(body)}
	}
	return ReadAnswer(body, response)
}

// ReadAnswer reads and closes the response to a request with the given body.
func ReadAnswer(body string, response *http.Response) Answer {
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body) // a truncated stream is still an answer
	answer := Answer{Request: []byte(body), Status: response.StatusCode, Receipt: response.Header.Get("Tapseal-Receipt")}
	for _, event := range bytes.SplitAfter(text, []byte("\n\n")) {
		if receipt, ok := bytes.CutPrefix(event, []byte(": tapseal-receipt ")); ok {
			answer.Receipt = string(bytes.TrimSpace(receipt))
		} else if !bytes.HasPrefix(event, []byte(": tapseal-interim ")) {
			answer.Response = append(answer.Response, event...)
		}
	}
	return answer
}

// WaitAnswer repeats a request until it gets a whole answer.
func WaitAnswer(t testing.TB, link, body string) (answer Answer) {
	t.Helper()
	Eventually(t, "an answer from "+link, func() bool {
		answer = Post(link, body)
		return answer.Whole()
	})
	return answer
}

// Chat sends n requests, eight at a time, over all links, every other one
// streamed. It fails the test unless each gets a whole answer.
func (c *Cluster) Chat(n int) []Answer {
	c.t.Helper()
	const clients = 8
	answers := make([]Answer, n)
	var wg sync.WaitGroup
	for first := range clients {
		wg.Go(func() {
			for i := first; i < n; i += clients {
				answers[i] = Post(c.Links[i/2%len(c.Links)], Request(fmt.Sprint("Question ", i), 40+i%50, i%2 == 0))
			}
		})
	}
	wg.Wait()
	for i, answer := range answers {
		if !answer.Whole() {
			c.t.Fatalf("request %d got status %d and %q", i, answer.Status, answer.Response)
		}
	}
	return answers
}

// History writes the answers to a new file for Receipts, and returns its path.
func (c *Cluster) History(answers ...Answer) string {
	c.t.Helper()
	var lines bytes.Buffer
	for _, answer := range answers {
		c.check(json.NewEncoder(&lines).Encode(answer))
	}
	path := filepath.Join(c.t.TempDir(), "history.jsonl")
	c.check(os.WriteFile(path, lines.Bytes(), 0o644))
	return path
}
