package clients

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/harness"
)

// This file lets one test drive each of the packages that check receipts: those in Go, JavaScript and Python.

// A job either sends a request through the wrapped transport, or checks a saved exchange.
type job struct {
	URL       string `json:"url,omitempty"`
	Body      string `json:"body,omitempty"` // without one, the request is a GET
	Agent     string `json:"agent,omitempty"`
	FirstOnly bool   `json:"firstOnly,omitempty"` // hang up after the first bytes
	Until     string `json:"until,omitempty"`     // hang up once this text has been read

	ClockAhead int `json:"clockAhead,omitempty"` // in seconds; only Python and JavaScript heed it

	Exchange *receipt.Exchange `json:"exchange,omitempty"`
	Prove    bool              `json:"prove,omitempty"` // also ask the console
}

type outcome struct {
	Read     string // all that the application got to see
	Failure  string // "missing", "invalid", "truncated", "earlier-accord", "expired-early", "unproven", "out-of-date", "other", or empty
	Detail   string
	Exchange *receipt.Exchange // as it was verified, or proved
	Status   receipt.State
	Epoch    uint64

	Milliseconds float64 // that the job took
}

// A checker makes one verifier, and runs the jobs with it in order.
type checker func(t *testing.T, c receipt.Config, jobs ...job) []outcome

// withEachChecker runs a test once for each client that can send requests.
func withEachChecker(t *testing.T, test func(*testing.T, checker)) {
	withEachProver(t, test)
	t.Run("Python", func(t *testing.T) { test(t, checkInPython("sync")) })
	t.Run("asynchronous Python", func(t *testing.T) { test(t, checkInPython("async")) })
}

// withEachProver runs a test once for each package that also checks saved exchanges, and proofs.
func withEachProver(t *testing.T, test func(*testing.T, checker)) {
	t.Run("Go", func(t *testing.T) { test(t, checkInGo) })
	t.Run("JavaScript", func(t *testing.T) { test(t, checkInJavaScript) })
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func checkInGo(t *testing.T, c receipt.Config, jobs ...job) []outcome {
	verifier, err := receipt.NewVerifier(t.Context(), c)
	check(t, err)
	outcomes := make([]outcome, len(jobs))
	for i, j := range jobs {
		began := time.Now()
		err := j.run(t.Context(), verifier, &outcomes[i])
		outcomes[i].Milliseconds = time.Since(began).Seconds() * 1000
		if err != nil {
			outcomes[i].Failure, outcomes[i].Detail = failureOf(err), err.Error()
		}
	}
	return outcomes
}

func failureOf(err error) string {
	if errors.Is(err, receipt.ErrUnproven) {
		return "unproven"
	} else if errors.Is(err, receipt.ErrOutOfDate) && errors.Is(err, receipt.ErrInvalid) {
		return "out-of-date"
	}
	for name, kind := range map[string]error{"missing": receipt.ErrMissing, "invalid": receipt.ErrInvalid, "truncated": io.ErrUnexpectedEOF, "earlier-accord": receipt.ErrEarlierAccord, "expired-early": receipt.ErrExpiredEarly} {
		if errors.Is(err, kind) {
			return name
		}
	}
	return "other"
}

func (j job) run(ctx context.Context, v *receipt.Verifier, o *outcome) error {
	if j.URL != "" {
		return j.send(ctx, v, o)
	}
	if j.Prove {
		o.Exchange = new(*j.Exchange)
		status, err := v.Prove(ctx, o.Exchange)
		o.Status, o.Epoch = status.State, status.Epoch
		return err
	}
	result, err := v.Check(j.Exchange)
	if err == nil && result.Proof != nil {
		o.Epoch = result.Proof.Epoch
	}
	return err
}

func (j job) send(ctx context.Context, v *receipt.Verifier, o *outcome) error {
	request := must(http.NewRequestWithContext(ctx, http.MethodPost, j.URL, strings.NewReader(j.Body)))
	if j.Body == "" {
		request.Method = http.MethodGet
	}
	request.Header.Set("User-Agent", cmp.Or(j.Agent, "test"))
	client := http.Client{Timeout: harness.Timeout, Transport: &receipt.Transport{Verifier: v, Verified: func(e *receipt.Exchange) { o.Exchange = e }}}
	response, err := client.Do(request)
	if err != nil {
		return fmt.Errorf("the call itself failed, so a library would send the prompt again: %v", err)
	}
	defer response.Body.Close()
	var body io.Reader = response.Body
	if j.FirstOnly {
		body = io.LimitReader(body, 6)
	}
	for buffer := make([]byte, 1<<16); j.Until != ""; {
		n, err := body.Read(buffer)
		o.Read += string(buffer[:n])
		if strings.Contains(o.Read, j.Until) {
			return nil
		} else if err != nil {
			return err
		}
	}
	read, err := io.ReadAll(body)
	o.Read = string(read)
	return err
}

// findNode returns the machine's Node.js, if it is new enough for our package.
func findNode(t *testing.T) string {
	node := harness.Tool(t, "node")
	if exec.Command(node, "-e", `process.exit(parseInt(process.versions.node) >= 20 ? 0 : 1)`).Run() != nil {
		return harness.Tool(t, "node, version 20 or later") // which skips the test, or fails it under CI
	}
	return node
}

func javaScriptDriver(t *testing.T) *exec.Cmd {
	return exec.CommandContext(t.Context(), findNode(t), "../../js/test/driver.js")
}

// withJobs gives a driver its input, and returns it.
func withJobs(driver *exec.Cmd, c receipt.Config, jobs []job) *exec.Cmd {
	input := struct {
		Console  string `json:"console,omitempty"`
		AccordID string `json:"accordId,omitempty"`
		Jobs     []job  `json:"jobs"`
		Legacy   bool   `json:"legacy"`
	}{c.Console, c.AccordID, jobs, c.CoversLegacy != nil}
	driver.Stdin = bytes.NewReader(must(json.Marshal(input)))
	return driver
}

func checkInJavaScript(t *testing.T, c receipt.Config, jobs ...job) []outcome {
	return runDriver(t, javaScriptDriver(t), c, jobs)
}

func runDriver(t *testing.T, driver *exec.Cmd, c receipt.Config, jobs []job) (outcomes []outcome) {
	driver.Stderr = t.Output()
	output, err := withJobs(driver, c, jobs).Output()
	check(t, err)
	check(t, json.Unmarshal(output, &outcomes))
	if len(outcomes) != len(jobs) {
		t.Fatalf("%d outcomes of %d jobs", len(outcomes), len(jobs))
	}
	return outcomes
}

func TestTheJavaScriptPackageAgreesWithTheGoldenVectors(t *testing.T) {
	t.Parallel()
	output, err := exec.Command(findNode(t), "--test", "--test-reporter=tap", "../../js/test/vectors.test.js").CombinedOutput()
	if err != nil || !bytes.Contains(output, []byte("\nok 1 - each receipt")) {
		t.Fatalf("%v\n%s", err, output)
	}
}
