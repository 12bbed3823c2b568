package privacy

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/lab/openaiclient"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

const marker = "marker-7f3a9c1e-of-a-user"

// secrets maps byte strings that must stay hidden to what they are.
type secrets map[string]string

// add adds a secret as it is, in hex, and in base64 at each alignment.
func (s secrets) add(what string, secret []byte) {
	s[string(secret)] = what
	s[hex.EncodeToString(secret)] = what + " in hex"
	for skip := range 3 {
		whole := secret[skip:][:(len(secret)-skip)/3*3]
		s[base64.StdEncoding.EncodeToString(whole)] = what + " in base64"
		s[base64.URLEncoding.EncodeToString(whole)] = what + " in base64"
	}
}

// in returns the secrets that data holds.
func (s secrets) in(data []byte) map[string]bool {
	found := map[string]bool{}
	for secret, what := range s {
		if bytes.Contains(data, []byte(secret)) {
			found[what] = true
		}
	}
	return found
}

func (s secrets) wantNoneIn(t *testing.T, where string, data []byte) {
	t.Helper()
	if found := s.in(data); len(found) > 0 {
		t.Errorf("%s holds %v", where, found)
	}
}

// wantNoneKept fails the test if a secret is in any node's files or log, or in anything that the office can show
// or export.
func (s secrets) wantNoneKept(t *testing.T, c cluster, epochs uint64) {
	t.Helper()
	var pages []byte
	harness.Eventually(t, "the search of the console to reach a challenge", func() bool {
		pages = crawl(c.client(), c.As("office-0").Node().Public)
		return bytes.Contains(pages, onAChallengesPage)
	})
	s.wantNoneIn(t, "the console", pages)
	for where, data := range c.kept(epochs) {
		s.wantNoneIn(t, where, bytes.TrimRight(data, "\x00"))
	}
}

func get(client *http.Client, url string) []byte {
	response := must(client.Get(url))
	defer response.Body.Close()
	return must(io.ReadAll(response.Body))
}

// onAChallengesPage is a heading that the console shows with a challenge's votes.
var onAChallengesPage = []byte("Signed votes")

// crawl returns the first hundred pages that can be reached from the console's root, and more if it takes more to
// reach a challenge: a slow run leaves so many epochs and findings that they alone fill a hundred pages.
func crawl(client *http.Client, site string) (all []byte) {
	links := regexp.MustCompile(`href="(/[^"#]*)`)
	queue, seen := []string{"/"}, map[string]bool{"/": true}
	for i := 0; i < len(queue) && (i < 100 || !bytes.Contains(all, onAChallengesPage)); i++ {
		page := get(client, site+queue[i])
		all = append(all, page...)
		for _, match := range links.FindAllSubmatch(page, -1) {
			if path := string(match[1]); !seen[path] {
				queue, seen[path] = append(queue, path), true
			}
		}
	}
	return all
}

// question returns a request whose prompt is the marker. Any further JSON fields must each end in a comma.
func question(fields string) string {
	return `{"model":"nano","max_tokens":100,"ignore_eos":true,` + fields + `"messages":[{"role":"user","content":"` + marker + `"}]}`
}

// post sends a request whose headers carry the marker too. The caller closes the body.
func post(client *http.Client, url, body string) (*http.Response, error) {
	request := must(http.NewRequest(http.MethodPost, url, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+marker)
	request.Header.Set("User-Agent", marker)
	return client.Do(request)
}

// answer returns the text and the receipt of an unstreamed answer.
func answer(t *testing.T, client *http.Client, link, body string) (text []byte, receipt *wire.Receipt) {
	text, receipt, _ = answerAsSent(t, client, link, body)
	return text, receipt
}

// answerAsSent also returns the response's body.
func answerAsSent(t *testing.T, client *http.Client, link, body string) (text []byte, receipt *wire.Receipt,
	sent []byte) {
	harness.Eventually(t, "an answer", func() bool {
		response, err := post(client, link+"/v1/chat/completions", body)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		if response.StatusCode == http.StatusOK {
			sent = must(io.ReadAll(response.Body))
			text = must(openaiclient.ReadAnswer(sent)).Text
			receipt = must(evidence.ParseReceipt(response.Header.Get(openai.ReceiptHeader)))
		}
		return receipt != nil
	})
	return text, receipt, sent
}

// The office and the replicas get only hashes and verdicts (P5). The test puts a marker into prompts, headers and
// malformed requests, and brings about every kind of verdict. It then searches the nodes' decrypted traffic,
// files, debug logs and output for the marker, the answers and the salts.
func TestNoMarkerReachesTheOfficeOrAReplica(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		wantNoMarkerToLeak(t, simulated{bubble.Start(t, markerFlags()...), t})
	})
}

// Real processes add the tap's short HTTP path, their own logs, and the office's commands.
func TestNoMarkerLeaksFromRealProcesses(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	wantNoMarkerToLeak(t, processes{harness.Start(t, markerFlags()...)})
}

func markerFlags() (flags []string) {
	for _, role := range []string{"tap", "gateway", "vault", "replica", "office", "checker", "replayer"} {
		flags = append(flags, "--node-flag="+role+"=--log-level=debug")
	}
	// Between them, the cheats bring about every verdict and a dissent.
	return append(flags, "--vaults=3", "--samples=60", "--deadline=5s", "--pace=2000",
		"--cheat=other-model=0.3", "--cheat=forge=0.2", "--cheat=withhold=0.2", "--cheat=lying-checker=0.5")
}

func wantNoMarkerToLeak(t *testing.T, c cluster) {
	client, url := c.client(), c.As("tap-0").Node().Public
	wire := newWiretap(t, c, "replica-0", "replica-1", "replica-2", "replica-3", "gateway-0", "gateway-1")

	s := secrets{}
	s.add("the marker", []byte(marker))
	unsalted := sha256.Sum256([]byte(marker))
	s.add("the prompt's hash", unsalted[:])
	askTen := func() {
		for range 10 {
			text, receipt := answer(t, client, url, question(""))
			s.add("an answer", text[:40])
			s.add("a salt", receipt.Salt[:])
		}
	}
	askTen()

	// Requests that go wrong, and a stream that its client abandons.
	const chat = "/v1/chat/completions"
	for _, r := range []struct{ path, body string }{
		{chat, `{"messages":[` + marker},
		{chat, question(`"` + marker + `":1,`)},
		{chat, question(`"temperature":"` + marker + `",`)},
		{chat, strings.Replace(question(""), "nano", marker, 1)},
		{chat, strings.Replace(question(""), `"user"`, `"`+marker+`"`, 1)},
		{chat, question(`"user":"` + strings.Repeat(marker, 33<<20/len(marker)) + `",`)},
		{"/" + marker + "?" + marker, question("")},
		{chat, strings.Replace(question(`"stream":true,`), "100", "30000", 1)},
	} {
		if response, err := post(client, url+r.path, r.body); err == nil {
			response.Body.Close()
		}
	}
	// One stream is aborted by a gateway's death, and another by the tap's.
	for _, victim := range []string{"gateway-0", "tap-0"} {
		answer(t, client, url, question(""))
		response := must(post(client, url+chat, strings.Replace(question(`"stream":true,`), "100", "30000", 1)))
		c.Kill(victim)
		response.Body.Close()
	}
	c.Restart("tap-0")
	answer(t, client, url, question(""))
	// The cheats strike by chance, so a few answers may not be enough for every verdict.
	var sum bubble.Sum
	harness.Eventually(t, "every verdict, and a finding in the ledger", func() bool {
		var found bool
		sum, found = c.settle()
		if sum.Match > 0 && sum.Mismatch > 0 && sum.RevealMissed > 0 && found {
			return true
		}
		askTen()
		return false
	})

	// The office listens only for its console and calls only replicas, so this is all that either received.
	for _, route := range [][2]string{{"tap", "replica"}, {"checker", "replica"}, {"replica", "replica"}, {"replica", "office"}} {
		if len(wire.heard(route[0], route[1])) < 1000 {
			t.Errorf("the wiretap missed what %ss sent to %ss", route[0], route[1])
		}
	}
	if sent := len(wire.heard("vault", "replica")) + len(wire.heard("gateway", "replica")); sent > 0 {
		t.Errorf("the operator's nodes sent the replicas %d bytes (P8)", sent)
	}
	s.wantNoneIn(t, "what the replicas received", wire.heard("", "replica"))
	s.wantNoneIn(t, "what the office received", wire.heard("", "office"))
	s.wantNoneKept(t, c, sum.Epoch)

	// The same search finds them where they belong.
	found := s.in(append(wire.heard("tap", "gateway"), wire.heard("gateway", "tap")...))
	if !found["the marker"] || !found["a salt"] {
		t.Errorf("on the link itself, the search found only %v", found)
	}
}

// An operator that has stolen a tap's key posts openings that hold a prompt and cannot be parsed, in the
// hope that an error message will carry the prompt to the office as a reason.
func TestAParseErrorDoesNotQuoteThePromptToTheOffice(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--cheat=withhold", "--deadline=10m", "--policy=probe=1000h",
			"--node-flag=checker=--log-level=debug", "--node-flag=replica=--log-level=debug")
		wire := newWiretap(t, simulated{c, t}, "replica-0", "replica-1", "replica-2", "replica-3")
		answer(t, c.HTTP, c.Node("tap-0").Public, question(""))
		epoch := drawnEpoch(t, c)

		tap := wire.selves["tap-0"]
		client := ledger.New(tap)
		for i, sample := range must(client.Challenges(t.Context(), epoch)).Samples {
			o := &link.Opening{Exchange: link.Exchange{Request: link.Request{Model: marker, Prompt: []byte(marker)}}}
			o.Answer.Text = []byte(marker)
			switch i % 3 {
			case 0:
				o.Exchange.Temperature = 9 // it does not decode
			case 1:
				o.Answer.Text = append(o.Answer.Text, 0xff) // it decodes, but is malformed
			case 2:
				o.Answer.Metadata = []byte(marker) // it is well formed, and opens nothing
			}
			if refused := must(client.Reveal(t.Context(), epoch, quorum.Opening{Index: sample.Index, Blob: must(link.Join(map[uint32]*link.Opening{sample.Index: o}).Encrypt(tap.Accord(), epoch))})); refused[0] != nil {
				t.Fatal(refused[0])
			}
		}
		c.WaitClosed(epoch)
		for _, ch := range c.Bundle(epoch).Challenges {
			if ch.Verdict().String() != "bad-opening" {
				t.Errorf("challenge %+v", ch)
			}
		}
		s := secrets{}
		s.add("the marker", []byte(marker))
		s.wantNoneIn(t, "the replicas' traffic", wire.heard("", ""))
		s.wantNoneKept(t, simulated{c, t}, epoch)
	})
}

// drawnEpoch waits for the first epoch that has challenges.
func drawnEpoch(t *testing.T, c *bubble.Cluster) (epoch uint64) {
	bubble.Eventually(t, "a draw", func() bool {
		for _, e := range c.Epochs() {
			epoch = e.Epoch
			if e.Drawn && e.Verdicts().Challenges > 0 {
				return true
			}
		}
		return false
	})
	return epoch
}
