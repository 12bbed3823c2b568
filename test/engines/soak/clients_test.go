package soak

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/tapseal/tapseal/lab/openaiclient"
	"github.com/tapseal/tapseal/test/harness"
)

var (
	httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}
	errorCode  = regexp.MustCompile(`"code":"(\w+)"`)
)

// send sends a request, reads as much of the answer as its client wants, and checks what came.
func (s *soak) send(link string, r *request) {
	path, body := r.encode()
	s.noteRequest(r, body)
	timeout := harness.Timeout
	if r.hangUp < 0 {
		timeout = time.Duration(r.IntN(100)) * time.Millisecond
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	post, _ := http.NewRequestWithContext(ctx, http.MethodPost, link+path, bytes.NewReader(body))
	post.Header.Set("Tapseal-Receipts", "every-release")
	response, err := httpClient.Do(post)
	if r.hangUp < 0 {
		<-ctx.Done()
		s.noteOutcome("hung up unread")
		return
	} else if err != nil {
		s.t.Errorf("%s: %v\n%.1000s", r.kind, err, body)
		return
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(response.Body)
		s.checkRefusal(link, r, body, response.StatusCode, text)
		return
	}
	answer := harness.Answer{Request: body, Status: response.StatusCode, Receipt: response.Header.Get("Tapseal-Receipt")}
	outcome := "whole"
	if r.fields["stream"] == true {
		outcome, err = s.readStream(r, response.Body, &answer)
	} else {
		answer.Response, err = io.ReadAll(response.Body)
	}
	if err == nil {
		err = s.noteAnswer(answer)
	}
	if err != nil {
		s.t.Errorf("%s: %v\n%.1000s\n%.3000s", r.kind, err, body, answer.Response)
	}
	s.noteOutcome(outcome)
}

// readStream fills in an answer, and checks each receipt against the stream up to it.
func (s *soak) readStream(r *request, stream io.Reader, answer *harness.Answer) (outcome string, err error) {
	lines := bufio.NewReader(stream)
	for events := 0; ; events++ {
		var event []byte
		for !bytes.HasSuffix(event, []byte("\n\n")) {
			line, err := lines.ReadBytes('\n')
			event = append(event, line...)
			if err == io.EOF && len(event) == 0 {
				return streamOutcome(answer.Response)
			} else if err != nil {
				return "", err
			}
		}
		receipt, isReceipt := bytes.CutPrefix(event, []byte(": tapseal-receipt "))
		if !isReceipt {
			answer.Response = append(answer.Response, event...)
			continue
		}
		answer.Receipt = string(bytes.TrimSpace(receipt))
		if r.hangUp > 0 && events >= r.hangUp {
			return "hung up", nil
		}
		_, err := s.verifier.CheckBodies(answer.Request, answer.Response, answer.Receipt)
		if err != nil {
			return "", fmt.Errorf("the receipt after %d events: %w", events, err)
		}
		if r.slow {
			time.Sleep(20 * time.Millisecond)
		}
	}
}

func streamOutcome(stream []byte) (string, error) {
	a, err := openaiclient.ReadAnswer(stream)
	switch {
	case err != nil:
		return "", err
	case a.ErrorCode != "":
		return "error event " + a.ErrorCode, nil
	case !a.Done:
		return "", fmt.Errorf("the stream has no last event")
	}
	return "whole", nil
}

// checkRefusal fails the test unless a refusal is one that these requests can deserve.
func (s *soak) checkRefusal(link string, r *request, body []byte, status int, text []byte) {
	outcome := fmt.Sprint(status)
	if code := errorCode.FindSubmatch(text); code != nil {
		outcome += " " + string(code[1])
	}
	s.noteOutcome(outcome)
	switch {
	case outcome == "400 context_length_exceeded", outcome == "400 rejected_by_engine":
	case outcome == "400 invalid_value" && r.kind == "odd tool":
	case outcome == "429 overloaded" && s.faults: // No engine is away for longer than its restart time, so none is the operator's fault.
		time.Sleep(200 * time.Millisecond)
	case outcome == "429 overloaded" && r.fields["seed"] == nil && !r.retried:
		r.retried = true // The engine may have failed on what the tap's seed made it write.
		s.send(link, r)
	case outcome == "503 model_not_attested" && s.faults && s.unreplayable():
		time.Sleep(200 * time.Millisecond)
	default:
		s.t.Errorf("%s: status %d, %s\n%.1000s", r.kind, status, text, body)
		time.Sleep(time.Second)
	}
}

// unreplayable reports whether taps are right to refuse the model now, because two replayers have been without an engine for
// the policy's Overdue. The faults are far shorter than that, but on a starved machine they can run into each other.
func (s *soak) unreplayable() bool {
	abstaining := 0
	for i := range 3 {
		log, _ := os.ReadFile(s.cluster.Node(fmt.Sprint("replayer-", i)).Log)
		if abstainedFor(log, s.checker.Accord().Latest().Policy.Overdue.Duration, time.Now()) {
			abstaining++
		}
	}
	return abstaining >= 2
}

// abstainedFor reports whether a replayer's log shows it abstaining for so long, up to now or until a moment ago.
func abstainedFor(log []byte, length time.Duration, now time.Time) bool {
	const toReachTheTaps = 5 * time.Second
	var since time.Time
	for line := range bytes.Lines(log) {
		var entry struct {
			Time       time.Time
			Msg, Model string
		}
		switch {
		case json.Unmarshal(line, &entry) != nil || entry.Model != model:
		case strings.HasPrefix(entry.Msg, "abstaining") && since.IsZero():
			since = entry.Time
		case entry.Msg == "replaying" && !since.IsZero():
			if entry.Time.Sub(since) >= length && now.Sub(entry.Time) < toReachTheTaps {
				return true
			}
			since = time.Time{}
		}
	}
	return !since.IsZero() && now.Sub(since) >= length
}
