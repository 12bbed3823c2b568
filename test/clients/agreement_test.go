package clients

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/lab/openaiclient"
	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/harness"
)

// This file has cases in which the packages that check receipts once disagreed with each other, or with the tap.

// errorAfter returns the event with which a tap would abort the job's stream after the recording.
func errorAfter(j job, r recording) string {
	d := openaiclient.DialectOf([]byte(j.Body))
	salt := must(evidence.ParseReceipt(strings.Fields(r.blocks[slices.IndexFunc(r.blocks, isComment)])[2])).Salt
	return string(d.NewEncoder(must(openai.Parse(d, []byte(j.Body), 100)), salt).Failure(nil, openai.ErrUnavailable))
}

func TestOnlyAnAnswerThatIsNotCompleteCanEndWithAnError(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	var jobs []job
	for api := range paths {
		j := ask(s.url, api, true, 1, "") // its last release has no text
		whole := record(j)
		last := whole.blocks[len(whole.blocks)-3]
		cut := whole.withoutReceipts()
		cut.blocks = cut.blocks[:slices.IndexFunc(cut.blocks, func(b string) bool {
			return strings.Contains(b, `"finish_reason":"length"`) || strings.HasPrefix(b, "event: response.output_text.done")
		})]
		first := whole.firstRelease()
		for _, r := range []recording{first.then(errorAfter(j, first)), cut.then(errorAfter(j, whole), last)} {
			jobs = append(jobs, ask(serve(t, r.ServeHTTP), api, true, 1, ""))
		}
	}
	withEachChecker(t, func(t *testing.T, run checker) {
		for i, o := range run(t, s.config, jobs...) {
			if want := []string{"", "invalid"}[i%2]; o.Failure != want {
				t.Errorf("%s: want the failure %q, got %+v", jobs[i].Body, want, o)
			}
		}
	})
}

func TestAnExchangeIsSavedBeforeTheProgramSeesThatItHasEnded(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	genuine := record(ask(s.url, "chat", true, 0, ""))
	j := ask(serve(t, func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		genuine.ServeHTTP(w, r)
		http.NewResponseController(w).Flush()
		time.Sleep(300 * time.Millisecond) // the body's end comes apart from its last event
	}), "chat", true, 0, "")
	j.Until = `"finish_reason":"stop"`
	withEachChecker(t, func(t *testing.T, run checker) {
		if o := run(t, s.config, j)[0]; o.Failure != "" || o.Exchange == nil {
			t.Errorf("got %+v", o)
		}
	})
}

func TestNoPackageRejectsTheTrueAnswerToAnOddRequest(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	nested := func(depth int) job {
		return ask(s.url, "chat", false, 0, `,"metadata":`+strings.Repeat("[", depth)+strings.Repeat("]", depth))
	}
	answered := []job{nested(256), ask(s.url, "chat", false, 0, `,"user":"`+strings.Repeat(`\n`, 4_000_000)+`"`)}
	for _, ids := range [][]string{{"msg_1", "rs_memo.msg_1"}, {"msg_1", "rs_memo.msg_1.SGk", "rs_memo.rs_memo.msg_1.SGk.SGk"}} {
		references := `{"type":"item_reference","id":"` + strings.Join(ids, `"},{"type":"item_reference","id":"`) + `"}`
		answered = append(answered, job{URL: s.url + paths["responses"], Body: `{"seed":0,"model":"nano","input":[` + references + `,{"role":"user","content":"Go on."}]}`})
	}
	longExponent := ask(s.url, "chat", false, 0, `,"temperature":0.`+strings.Repeat("0", 100_000)+"5e100000")
	refused := []job{nested(2000), longExponent, {URL: s.url + paths["responses"], Body: `{"seed":0,"model":"nano","input":[{"type":"item_reference","id":"msg_1"},` +
		`{"type":"item_reference","id":"rs_memo.rs_2.YQ"},{"type":"item_reference","id":"rs_memo.msg_1.YQ"},{"role":"user","content":"Go on."}]}`}}
	withEachChecker(t, func(t *testing.T, run checker) {
		for i, o := range run(t, s.config, slices.Concat(answered, refused)...) {
			if o.Failure != "" || (o.Exchange != nil) != (i < len(answered)) {
				t.Errorf("request %d gave %.200q, and %s", i, o.Read, o.Detail)
			}
		}
	})
}

func TestALineThatReadersCouldUnderstandDifferentlyIsRefused(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	line := must(json.Marshal(checkInGo(t, s.config, ask(s.url, "chat", false, 0, ""))[0].Exchange))
	for more, ok := range map[string]bool{`"note":1,"Note":2`: true, `"response":"QQ=="`: false, `"Response":"QQ=="`: false, `"reſponse":"QQ=="`: false} {
		altered := slices.Concat([]byte("{"+more+","), line[1:])
		if err := json.Unmarshal(altered, new(receipt.Exchange)); (err == nil) != ok {
			t.Errorf("Go, with %s: %v", more, err)
		}
		if strings.HasPrefix(more, `"response"`) {
			continue // the package in JavaScript is given an object, which cannot have a name twice
		}
		driver := javaScriptDriver(t)
		const input = `{"console":%q,"accordId":%q,"jobs":[{"exchange":%s}]}`
		driver.Stdin = strings.NewReader(fmt.Sprintf(input, s.config.Console, s.config.AccordID, altered))
		if output := must(driver.Output()); bytes.Contains(output, []byte(`"failure":"invalid"`)) == ok {
			t.Errorf("JavaScript, with %s: %s", more, output)
		}
	}
}

func TestAReceiptOfAnAccordThatHasEndedIsNotCalledAForgery(t *testing.T) {
	t.Parallel()
	s, stranger := newScriptedTap(t), newScriptedTap(t)
	plain := checkInGo(t, s.config, ask(s.url, "chat", false, 0, ""))[0].Exchange
	forged := checkInGo(t, stranger.config, ask(stranger.url, "chat", false, 0, ""))[0].Exchange
	withAccord, forgedWithAccord := *plain, *forged
	withAccord.Accord, forgedWithAccord.Accord = evidence.MarshalAccord(s.Accord), evidence.MarshalAccord(s.Accord)
	terms := *s.Accord.Latest()
	terms.Nonce[0]++
	config := receipt.Config{Console: serve(t, func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(map[string]any{"accord": evidence.MarshalAccord(must(wire.NewAccord(terms))), "predecessor": s.Accord.ID()})
	}), AccordID: must(wire.NewAccord(terms)).ID().String()}
	withEachProver(t, func(t *testing.T, run checker) {
		for i, o := range run(t, config, job{Exchange: plain}, job{Exchange: &withAccord}, job{Exchange: forged}, job{Exchange: &forgedWithAccord}) {
			if want := []string{"earlier-accord", "invalid"}[i/2]; o.Failure != want {
				t.Errorf("exchange %d: want %q, got %+v", i, want, o)
			}
		}
	})
	if !testing.Short() {
		harness.Binary(t)
		wantVerify(t, 1, "unproven invalid", "--console", config.Console, writeLines(t, plain, &withAccord, forged))
	}

	// The successor's own file names its predecessor too.
	successor, loss := must(wire.NewAccord(terms)), &wire.Loss{Predecessor: s.Accord.ID()}
	loss.Office, loss.Operator = loss.Sign(successor, s.Secrets["office-0"].SigningKey()), loss.Sign(successor, s.Secrets[accord.OperatorName].SigningKey())
	for i, o := range checkInGo(t, receipt.Config{Accord: must(successor.WithLoss(loss))}, job{Exchange: plain}, job{Exchange: forged}) {
		if want := []string{"earlier-accord", "invalid"}[i]; o.Failure != want {
			t.Errorf("with the accord's file, exchange %d: want %q, got %+v", i, want, o)
		}
	}
}

// successorWithNewKey returns the means to ask the console of an accord that has other keys, and names the given predecessor.
func successorWithNewKey(t *testing.T, predecessor wire.Hash, earlier ...wire.Hash) receipt.Config {
	successor := newScriptedTap(t).Accord
	served := map[string]any{"accord": evidence.MarshalAccord(successor), "predecessor": predecessor, "earlier": earlier}
	console := serve(t, func(w http.ResponseWriter, _ *http.Request) { json.NewEncoder(w).Encode(served) })
	return receipt.Config{Console: console, AccordID: successor.ID().String()}
}

func TestAnEndedAccordsReceiptIsNotCalledAForgeryAlthoughItsKeyHadBeenReplaced(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	got := checkInGo(t, s.config, ask(s.url, "chat", false, 0, ""), ask(s.url, "responses", true, 0, ""))
	altered := *got[0].Exchange
	altered.Response = bytes.Replace(altered.Response, []byte("First"), []byte("Other"), 1)
	withEachProver(t, func(t *testing.T, run checker) {
		for i, o := range run(t, successorWithNewKey(t, s.Accord.ID()), job{Exchange: got[0].Exchange}, job{Exchange: got[1].Exchange}, job{Exchange: &altered}) {
			if want := []string{"earlier-accord", "invalid"}[i/2]; o.Failure != want {
				t.Errorf("exchange %d: want %q, got %+v", i, want, o)
			}
		}
	})
}

func TestAReceiptFromTwoAccordsBackIsNotCalledAForgery(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	e := checkInGo(t, s.config, ask(s.url, "chat", false, 0, ""))[0].Exchange
	withEachProver(t, func(t *testing.T, run checker) {
		third := successorWithNewKey(t, wire.Hash{1}, s.Accord.ID())
		o := run(t, third, job{Exchange: e})[0]
		if o.Failure != "earlier-accord" || !strings.Contains(o.Detail, s.config.AccordID) {
			t.Errorf("got %+v", o)
		}
	})
}

func TestOfflineALineOfAnotherAccordIsNeitherPassedNorCalledAForgery(t *testing.T) {
	t.Parallel()
	s, other := newScriptedTap(t), newScriptedTap(t)
	e := checkInGo(t, other.config, ask(other.url, "chat", false, 0, ""))[0].Exchange
	e.Accord = evidence.MarshalAccord(other.Accord)
	wantVerify(t, 1, "unproven", "--accord", s.config.AccordID, writeLines(t, e))
	wantVerify(t, 1, "invalid", "--console", s.config.Console, writeLines(t, e))
	e.Response = bytes.Replace(e.Response, []byte("First"), []byte("Other"), 1)
	wantVerify(t, 1, "invalid", "--accord", s.config.AccordID, writeLines(t, e))
}

// The accord that an earlier line brings may be older than the key that signed a later one.
func TestOfflineAReceiptUnderAnUnknownKeyIsNotCalledAForgery(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	first := checkInGo(t, s.config, ask(s.url, "chat", false, 0, ""))[0].Exchange
	r := must(evidence.ParseReceipt(first.Receipt))
	s.Secrets["tap-0"] = config.Secrets{Signing: accord.NewSecret()}
	s.Sign(&r.Release, "tap-0")
	later := *first
	first.Accord, later.Receipt = evidence.MarshalAccord(s.Accord), string(r.Append(nil))
	if exit, got := verify(t, "--accord", s.config.AccordID, writeLines(t, first, &later)); exit != 1 || !strings.HasPrefix(got, "unproven") || strings.HasPrefix(got, "unproven invalid") {
		t.Errorf("got %d and %q", exit, got)
	}
	wantVerify(t, 1, "invalid", "--console", serve(t, func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(map[string]any{"accord": first.Accord})
	}), writeLines(t, &later))
}

func TestAnUnknownKeyIsAForgeryOnlyIfTheOfficeHasEveryAmendment(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	e := checkInGo(t, s.config, ask(s.url, "chat", false, 0, ""))[0].Exchange
	r := must(evidence.ParseReceipt(e.Receipt))
	s.Secrets["tap-0"] = config.Secrets{Signing: accord.NewSecret()}
	s.Sign(&r.Release, "tap-0")
	e.Receipt = string(r.Append(nil))
	for stale, want := range map[bool][2]string{false: {"invalid", "invalid"}, true: {"unproven", "other"}} {
		console := serve(t, func(w http.ResponseWriter, _ *http.Request) {
			json.NewEncoder(w).Encode(map[string]any{"accord": evidence.MarshalAccord(s.Accord), "stale": stale})
		})
		wantVerify(t, 1, want[0], "--console", console, writeLines(t, e))
		withEachProver(t, func(t *testing.T, run checker) {
			config := receipt.Config{Console: console, AccordID: s.config.AccordID}
			if o := run(t, config, job{Exchange: e, Prove: true})[0]; o.Failure != want[1] {
				t.Errorf("with stale %t, got %+v", stale, o)
			}
		})
	}
}

func TestALineThatIsStillBeingWrittenIsNotCalledAForgery(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	path := writeLines(t, checkInGo(t, s.config, ask(s.url, "chat", false, 0, ""))[0].Exchange)
	line := must(os.ReadFile(path))
	half := line[:len(line)/2]
	for ending, want := range map[string]string{"": "unproven", "\n": "invalid"} {
		check(t, os.WriteFile(path, slices.Concat(half, []byte(ending)), 0o600))
		wantVerify(t, 1, want, "--console", s.config.Console, path)
	}
}

func TestWithNoReleaseScheduleTheOfficeAloneProvesNothing(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	e := checkInGo(t, s.config, ask(s.url, "chat", false, 0, ""))[0].Exchange
	r := must(evidence.ParseReceipt(e.Receipt))
	r.Release.MaskIndex(wire.Hash{1})
	s.Sign(&r.Release, "tap-0")
	word := &evidence.Inclusion{Release: r.Release, Epoch: 999}
	s.Sign(word, "office-0")
	e.Receipt, e.Proof = string(r.Append(nil)), wire.Marshal(word)
	withEachProver(t, func(t *testing.T, run checker) {
		if o := run(t, s.config, job{Exchange: e})[0]; o.Failure != "invalid" || !strings.Contains(o.Detail, "no release schedule") {
			t.Errorf("got %+v", o)
		}
	})
}

// A copy of a tap's key can sign a receipt for a record that is long gone, which the office can only call expired.
func TestAnAnswerThatHasJustComeCannotHaveExpired(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	config := receipt.Config{Console: serve(t, func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(map[string]any{"accord": evidence.MarshalAccord(s.Accord), "receipts": []receipt.Status{{State: receipt.Expired}}})
	}), AccordID: s.config.AccordID}
	var fresh []*receipt.Exchange
	withEachChecker(t, func(t *testing.T, run checker) {
		for _, o := range run(t, s.config, ask(s.url, "chat", false, 0, ""), ask(s.url, "chat", true, 0, "")) {
			fresh = append(fresh, o.Exchange)
		}
	})
	window := s.Accord.Latest().Policy.ReceiptWindow.Duration
	recent, old, undated := *fresh[0], *fresh[0], *fresh[0]
	recent.Sent, old.Sent, undated.Sent = time.Now().Add(-window*3/4), time.Now().Add(-window), time.Time{}
	withEachProver(t, func(t *testing.T, run checker) {
		var jobs []job
		for _, e := range append([]*receipt.Exchange{&old, &undated, &recent}, fresh...) {
			jobs = append(jobs, job{Exchange: e, Prove: true})
		}
		for i, o := range run(t, config, jobs...) {
			if i < 2 && o.Status != receipt.Expired || i >= 2 && (o.Status != "" || o.Failure != "expired-early") {
				t.Errorf("a request that was sent at %v gives %q, %q: %s", jobs[i].Exchange.Sent, o.Status, o.Failure, o.Detail)
			}
		}
	})
	wantVerify(t, 0, "expired", "--console", config.Console, writeLines(t, &old, &undated))
	wantVerify(t, 1, "unproven", "--console", config.Console, writeLines(t, fresh[0]))

	var e receipt.Exchange
	if err := json.Unmarshal([]byte(`{"sent":1.5,"receipt":"r"}`), &e); err != nil || e.Receipt != "r" {
		t.Errorf("a line with a member of its own by that name gives %+v, %v", e, err)
	}
}
