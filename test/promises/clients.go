//go:build linux

package promises

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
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
	slots := make(chan struct{}, maxOpen)
	if !r.small {
		open.Go(func() { r.agentLoad(ctx, &open) })
		open.Go(func() { r.steadyLoad(ctx, &open) })
	}
	open.Go(func() { r.otherLoad(ctx, &open) })
	if r.Heavy {
		r.heavyLoad(ctx, &open)
	}
	rng, features := rand.New(rand.NewPCG(r.Seed, 0)), rand.New(rand.NewPCG(r.Seed, 1<<40))
	burst, until := 1.0, time.Now()
	for due := time.Now(); sleep(ctx, time.Until(due)); due = due.Add(time.Duration(rng.ExpFloat64() / (r.Rate * burst) * float64(time.Second))) {
		if due.After(until) {
			burst, until = []float64{0.2, 0.5, 0.7, 1, 2.6}[rng.IntN(5)], due.Add(time.Second)
		}
		x := newExchange(rng, features)
		if r.quiet.Load() {
			continue
		}
		select {
		case slots <- struct{}{}:
			open.Go(func() {
				r.send(ctx, x)
				<-slots
			})
		default:
			r.count("requests not sent, since too many were open", 1)
		}
	}
}

// An exchange is what one client sent and got.
type exchange struct {
	link                        int
	path                        string
	body                        []byte
	maxTokens                   int
	key                         string // added to the usual one
	leases                      string // from the response's header
	leased                      bool   // they have been checked
	stream, everyRelease, bad   bool
	showsUsage, mayBeUndeclared bool
	steady                      bool          // it is repeatable
	resumable                   bool          // it may move to another gateway after some text
	timeout                     time.Duration // when the client hangs up

	mayHaveMoved func() bool // see moves.go

	sent      time.Time
	status    int
	request   []byte // in canonical form
	got       verify.Response
	receipt   string // the last
	receipted int    // how much of the text it covers
	release   verify.Release
	signed    verify.Signed
	salt      verify.Hash
	ending    verify.Ending
	response  []byte // without comments; a stream's is kept only until it ends
}

func newExchange(rng, features *rand.Rand) *exchange {
	x := &exchange{path: verify.ChatPath, link: []int{0, 0, 0, 0, 0, 0, 0, 1, 1, 2}[rng.IntN(10)], stream: rng.IntN(5) > 0, timeout: 40 * time.Second}
	x.everyRelease = x.stream && rng.IntN(5) > 0
	logNormal := func(median, most float64) int { return int(min(most, 1+median*math.Exp(1.1*rng.NormFloat64()))) }
	prompt := []byte(marker)
	for range logNormal(60, 3000) {
		prompt = fmt.Appendf(prompt, " %x", rng.IntN(1<<(4*(1+rng.IntN(4)))))
	}
	x.maxTokens = logNormal(25, 1500)
	q := map[string]any{
		"model": "nano", "stream": x.stream, "max_tokens": x.maxTokens, "ignore_eos": rng.IntN(4) > 0,
		"messages": []map[string]any{{"role": "system", "content": "Be brief."}, {"role": "user", "content": string(prompt)}},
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
		x.bad, q["logit_bias"] = true, map[string]int{marker: 5} // it would change the answer, so it must not be ignored
	case 2, 3:
		x.timeout = time.Duration(rng.IntN(400)) * time.Millisecond
	}
	x.addFeatures(q, features)
	x.body, _ = json.Marshal(q)
	return x
}

// anyLink is the link of an exchange whose address may lead to any tap.
const anyLink = -1

func (x *exchange) tap() string {
	if x.link == anyLink {
		return "some tap"
	}
	return fmt.Sprint("tap-", x.link)
}

func (x *exchange) String() string {
	return fmt.Sprintf("the request sent to %s at %s", x.tap(), stamp(x.sent))
}

func (r *run) send(ctx context.Context, x *exchange) {
	if r.sendTo(ctx, r.clients[rand.N(len(r.clients))], r.rig.Links[x.link], x) {
		r.served[x.link].set(x.sent)
	}
}

// sendTo sends a request, checks what comes back, and reports whether that was a whole answer.
func (r *run) sendTo(ctx context.Context, client *http.Client, link string, x *exchange) bool {
	r.exchanging.Add(1)
	defer r.exchanging.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, x.timeout)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, "POST", link+x.path, bytes.NewReader(x.body))
	request.Header.Set("Authorization", "Bearer "+marker+x.key)
	if x.everyRelease {
		request.Header.Set("Tapseal-Receipts", "every-release")
	}
	x.request, _ = r.accord.Request(x.path, x.body)
	x.got = verify.NewResponse(x.path, x.body)
	x.sent, x.mayHaveMoved = time.Now(), r.watchMoves(x)
	ending := "unanswered"
	if response, err := client.Do(request); err == nil {
		ending = r.receive(x, response)
		r.count("responses over "+request.URL.Scheme+" and "+response.Proto, 1)
		response.Body.Close()
	}
	r.count("exchanges", 1)
	r.count("exchanges "+ending, 1)
	r.count("bytes released", len(x.got.Bytes))
	r.secrets.add(x.got.Bytes)
	fmt.Fprintln(r.exchanges, stamp(x.sent), stamp(time.Now()), x.tap(), x.path, ending,
		"sent", len(x.body), "got", len(x.got.Bytes), "receipted", x.receipted, x.release.Lane, x.release.Index)
	if ending == "whole" {
		r.checkWhole(x)
	}
	if ending != "whole" && ending != "rejected" && x.timeout > time.Second {
		r.failed.set(x.sent)
	}
	if x.steady && !r.repeats.agree(x.body, answer{text: x.got.Bytes, ending: x.ending}) {
		r.violate("resumed", "%v got %d bytes, which are not those of the same request before", x, len(x.got.Bytes))
	}
	if x.ending.Complete() { // Any other call may yet move, until its tap sees that the client has gone.
		moved := x.mayHaveMoved()
		x.mayHaveMoved = func() bool { return moved }
		if moved {
			r.count("whole answers that may have moved", 1)
		}
	}
	if x.receipt != "" {
		r.answers.add(x)
	}
	if x.receipt != "" && !x.stream {
		r.history.keep(x)
	}
	return ending == "whole"
}

// receive reads a response, and says how it ended.
func (r *run) receive(x *exchange, response *http.Response) string {
	x.status, x.leases = response.StatusCode, response.Header.Get("Tapseal-Lease")
	if response.StatusCode == http.StatusOK && x.stream && !x.bad {
		return r.receiveStream(x, bufio.NewReader(response.Body))
	}
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return "broken"
	}
	status := response.StatusCode
	refusal := status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests && response.Header.Get("Retry-After") != ""
	switch {
	case !r.gotData(x, body):
	case status == http.StatusOK && !x.bad && !x.got.Failed:
		x.response = body
		r.gotReceipt(x, response.Header.Get("Tapseal-Receipt"))
		return "whole"
	case x.got.Failed && refusal:
		return "refused"
	case x.got.Failed && x.bad && (status == http.StatusBadRequest || status == http.StatusNotFound),
		x.got.Failed && x.mayBeUndeclared && status == http.StatusNotFound:
		return "rejected"
	}
	r.violate("answers", "%v got status %d and %.200q", x, status, body)
	return "malformed"
}

func (r *run) receiveStream(x *exchange, body *bufio.Reader) string {
	defer func() { x.response = nil }()
	for afterComment := false; ; {
		line, err := body.ReadString('\n')
		if err == io.EOF {
			r.violate("answers", "%v got a stream that ended with neither its final event nor an error", x)
		}
		if err != nil {
			return "broken"
		}
		if line[0] != ':' && !afterComment {
			x.response = append(x.response, line...)
		}
		afterComment, line = line[0] == ':', strings.TrimSpace(line)
		if receipt, ok := strings.CutPrefix(line, ": tapseal-receipt "); ok {
			r.gotReceipt(x, receipt)
		}
		data, ok := strings.CutPrefix(line, "data: ")
		if !ok {
			continue
		}
		done := data == "[DONE]"
		if !done {
			r.gotData(x, []byte(data))
			done = x.got.Done
		}
		if (done || x.got.Failed && x.everyRelease) && x.receipted < len(x.got.Bytes) || done && x.receipt == "" {
			r.violate("receipts", "%v got %d bytes, and receipts for %d", x, len(x.got.Bytes), x.receipted)
		}
		if x.got.Failed && x.ending.Complete() {
			r.violate("receipts", "%v got an error, and a receipt for a complete answer", x)
		}
		if done || x.got.Failed {
			io.Copy(io.Discard, body)
			return map[bool]string{true: "whole", false: "cut"}[done]
		}
	}
}

// gotData takes a whole answer, one event of a stream, or an error. It reports whether a tap could have written it.
func (r *run) gotData(x *exchange, data []byte) bool {
	first := len(x.got.Bytes) == 0
	err := x.got.Read(data)
	if err != nil {
		r.violate("answers", "%v got %.200q: %v", x, data, err)
	}
	if first && len(x.got.Bytes) > 0 {
		if useless, noMajority := r.absences.useless(x.sent, time.Now(), x.tap()); noMajority {
			r.violate("P1", "%v got text, though none of %v can have stored it", x, useless)
		}
	}
	return err == nil
}

func (r *run) gotReceipt(x *exchange, text string) {
	receipt, err := r.accord.Receipt(text, x.path, x.body, x.response)
	if err != nil || receipt.Lane.Tap != x.tap() && x.link != anyLink {
		r.violate("receipts", "%v got a receipt of lane %v, and: %v", x, receipt.Lane, err)
		return
	}
	if x.everyRelease && !x.leased {
		x.leased = true
		r.checkLeases(x, r.accord.LeaseDates(x.leases, receipt.Signed))
	}
	if err := errors.Join(x.got.Agrees(receipt.Ending), x.got.HasSalt(receipt.Salt)); err != nil {
		r.violate("receipts", "%v: %v", x, err)
	}
	if r.accord.Scheduled() && !r.checkScheduled(x, &receipt) {
		return
	}
	fresh := receipt.Size(len(x.got.Bytes) - x.receipted)
	// Only a client that gets a receipt for every piece can tell how much text was in the last.
	onePiece := !x.stream && x.path != verify.EmbeddingsPath
	size := pieceSize{bytes: receipt.Size(0), exact: x.everyRelease || onePiece, text: len(x.got.Bytes)}
	if size.exact {
		size.bytes, size.exact = fresh, !x.mayHaveMoved() // A second gateway's piece may repeat some text.
	}
	r.count("receipts", 1)
	x.receipt, x.receipted, x.release, x.salt, x.ending = text, len(x.got.Bytes), receipt.Release, receipt.Salt, receipt.Ending
	x.signed = receipt.Signed
	if r.accord.Scheduled() {
		r.history.releasedAtTick(receipt, fresh)
	} else {
		r.history.released(receipt, size)
	}
	r.history.delivered(delivery{receipt.Lane, receipt.Index, x.sent, time.Now()})
}

// checkWhole checks the ending of an answer that came without an error, and counts the kinds of event in it.
func (r *run) checkWhole(x *exchange) {
	finish, usage := x.got.Shown()
	err, u := x.got.Agrees(x.ending), x.ending.Usage
	if err != nil || !finish || usage != x.showsUsage || !x.ending.Complete() {
		r.violate("receipts", "%v has the ending %v. It showed a finish reason (%t), and token counts (%t): %v", x, x.ending, finish, usage, err)
	}
	reachedLimit := int(u.Completion) == x.maxTokens
	if u.Prompt == 0 || u.Reasoning > u.Completion || int(u.Completion) > x.maxTokens || x.ending.Finish == verify.Length && !reachedLimit {
		r.violate("receipts", "%v asked for %d tokens, and has the ending %v", x, x.maxTokens, x.ending)
	}
	r.count("whole answers from "+x.path, 1)
	for kind, marker := range map[string]byte{"reasoning": 0xf9, "a tool call": 0xfa} {
		if bytes.IndexByte(x.got.Bytes, marker) >= 0 {
			r.count("whole answers with "+kind, 1)
		}
	}
}
