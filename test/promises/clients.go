//go:build linux

package promises

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/tapseal/tapseal/test/promises/verify"
)

// load sends bursty traffic, most of it to the first link, until ctx ends. It then hangs up.
func (r *run) load(ctx context.Context) {
	var open sync.WaitGroup
	defer open.Wait()
	maxOpen := min(max(1500, int(5*r.Rate)), 20_000) // a client that would exceed it does not send
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: max(256, int(r.Rate))}}
	slots := make(chan struct{}, maxOpen)
	if r.Heavy {
		r.heavyLoad(ctx, &open)
	}
	rng := rand.New(rand.NewPCG(r.Seed, 0))
	burst, until := 1.0, time.Now()
	for due := time.Now(); sleep(ctx, time.Until(due)); due = due.Add(time.Duration(rng.ExpFloat64() / (r.Rate * burst) * float64(time.Second))) {
		if due.After(until) {
			burst, until = []float64{0.2, 0.5, 0.7, 1, 2.6}[rng.IntN(5)], due.Add(time.Second)
		}
		x := newExchange(rng)
		if r.quiet.Load() {
			continue
		}
		select {
		case slots <- struct{}{}:
			open.Go(func() {
				r.send(ctx, client, x)
				<-slots
			})
		default:
			r.count("requests not sent, since too many were open", 1)
		}
	}
}

// An exchange is what one client sent and got.
type exchange struct {
	link                      int
	body                      []byte
	stream, everyRelease, bad bool
	timeout                   time.Duration // when the client hangs up

	sent      time.Time
	request   []byte // in canonical form
	text      []byte
	receipt   string // the last
	receipted int    // how much of the text it covers
	release   verify.Release
	salt      verify.Hash
	response  []byte // unless it is a stream
}

func newExchange(rng *rand.Rand) *exchange {
	x := &exchange{link: []int{0, 0, 0, 0, 0, 0, 0, 1, 1, 2}[rng.IntN(10)], stream: rng.IntN(5) > 0, timeout: 40 * time.Second}
	x.everyRelease = x.stream && rng.IntN(5) > 0
	logNormal := func(median, most float64) int { return int(min(most, 1+median*math.Exp(1.1*rng.NormFloat64()))) }
	prompt := []byte(marker)
	for range logNormal(60, 3000) {
		prompt = fmt.Appendf(prompt, " %x", rng.IntN(1<<(4*(1+rng.IntN(4)))))
	}
	q := map[string]any{
		"model": "nano", "stream": x.stream, "max_tokens": logNormal(25, 1500), "ignore_eos": rng.IntN(4) > 0,
		"messages": []map[string]string{{"role": "system", "content": "Be brief."}, {"role": "user", "content": string(prompt)}},
	}
	if rng.IntN(3) == 0 {
		q["seed"], q["temperature"] = rng.Int64()-math.MaxInt64/2, rng.Float64()*1.5
	}
	switch rng.IntN(100) {
	case 0:
		x.bad, q["temperature"] = true, marker
	case 1:
		x.bad, q["model"] = true, marker
	case 4:
		x.bad, q["stop"] = true, marker // it would change the answer, so it must not be ignored
	case 2, 3:
		x.timeout = time.Duration(rng.IntN(400)) * time.Millisecond
	}
	x.body, _ = json.Marshal(q)
	return x
}

func (x *exchange) tap() string { return fmt.Sprint("tap-", x.link) }

func (x *exchange) String() string {
	return fmt.Sprintf("the request sent to %s at %s", x.tap(), stamp(x.sent))
}

func (r *run) send(ctx context.Context, client *http.Client, x *exchange) {
	ctx, cancel := context.WithTimeout(ctx, x.timeout)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, "POST", r.rig.Links[x.link]+"/v1/chat/completions", bytes.NewReader(x.body))
	request.Header.Set("Authorization", "Bearer "+marker)
	if x.everyRelease {
		request.Header.Set("Tapseal-Receipts", "every-release")
	}
	x.request, _ = r.accord.Request(x.body)
	x.sent = time.Now()
	ending := "unanswered"
	if response, err := client.Do(request); err == nil {
		ending = r.receive(x, response)
		response.Body.Close()
	}
	r.count("exchanges", 1)
	r.count("exchanges "+ending, 1)
	r.count("bytes released", len(x.text))
	r.secrets.add(x.text)
	fmt.Fprintln(r.exchanges, stamp(x.sent), stamp(time.Now()), x.tap(), ending, "sent", len(x.body), "got", len(x.text), "receipted", x.receipted, x.release.Lane, x.release.Index)
	if ending == "whole" {
		r.served[x.link].set(x.sent)
	}
	if ending != "whole" && ending != "rejected" && x.timeout > time.Second {
		r.failed.set(x.sent)
	}
	if x.receipt != "" {
		r.answers.add(x)
	}
	if x.receipt != "" && !x.stream {
		r.history.keep(x)
	}
}

// A chunk is a whole answer, one event of a stream, or an error.
type chunk struct {
	Choices []struct{ Message, Delta struct{ Content string } }
	Error   *struct{ Message string }
}

// receive reads a response, and says how it ended.
func (r *run) receive(x *exchange, response *http.Response) string {
	if response.StatusCode == http.StatusOK && x.stream && !x.bad {
		return r.receiveStream(x, bufio.NewReader(response.Body))
	}
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return "broken"
	}
	var c chunk
	status := response.StatusCode
	refusal := status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests && response.Header.Get("Retry-After") != ""
	switch {
	case json.Unmarshal(body, &c) != nil:
	case status == http.StatusOK && !x.bad && len(c.Choices) == 1:
		x.response = body
		r.gotText(x, c.Choices[0].Message.Content)
		r.gotReceipt(x, response.Header.Get("Tapseal-Receipt"))
		return "whole"
	case c.Error != nil && c.Choices == nil && refusal:
		return "refused"
	case c.Error != nil && c.Choices == nil && x.bad && (status == http.StatusBadRequest || status == http.StatusNotFound):
		return "rejected"
	}
	r.violate("answers", "%v got status %d and %.200q", x, status, body)
	return "malformed"
}

func (r *run) receiveStream(x *exchange, body *bufio.Reader) string {
	for {
		line, err := body.ReadString('\n')
		if err == io.EOF {
			r.violate("answers", "%v got a stream that ended with neither [DONE] nor an error", x)
		}
		if err != nil {
			return "broken"
		}
		line = strings.TrimSpace(line)
		if receipt, ok := strings.CutPrefix(line, ": tapseal-receipt "); ok {
			r.gotReceipt(x, receipt)
		}
		data, ok := strings.CutPrefix(line, "data: ")
		if !ok {
			continue
		}
		var c chunk
		done := data == "[DONE]"
		if !done && json.Unmarshal([]byte(data), &c) != nil {
			r.violate("answers", "%v got the event %.200q", x, data)
		}
		for _, choice := range c.Choices {
			r.gotText(x, choice.Delta.Content)
		}
		if (done || c.Error != nil && x.everyRelease) && x.receipted < len(x.text) || done && x.receipt == "" {
			r.violate("receipts", "%v got %d bytes, and receipts for %d", x, len(x.text), x.receipted)
		}
		if done || c.Error != nil {
			io.Copy(io.Discard, body)
			return map[bool]string{true: "whole", false: "cut"}[done]
		}
	}
}

func (r *run) gotText(x *exchange, text string) {
	if len(x.text) == 0 && text != "" {
		if useless, noMajority := r.absences.useless(x.sent, time.Now(), x.tap()); noMajority {
			r.violate("P1", "%v got text, though none of %v can have stored it", x, useless)
		}
	}
	x.text = append(x.text, text...)
}

func (r *run) gotReceipt(x *exchange, text string) {
	receipt, err := r.accord.Receipt(text, x.request, x.text)
	if err != nil || receipt.Lane.Tap != x.tap() {
		r.violate("receipts", "%v got a receipt of lane %v, and: %v", x, receipt.Lane, err)
		return
	}
	if news := len(x.text) - x.receipted; (x.everyRelease || !x.stream) && int(receipt.Size) != news {
		r.violate("P6", "%v got %d bytes in a piece that is recorded as %d", x, news, receipt.Size)
	}
	r.count("receipts", 1)
	x.receipt, x.receipted, x.release, x.salt = text, len(x.text), receipt.Release, receipt.Salt
	r.history.released(receipt)
}
