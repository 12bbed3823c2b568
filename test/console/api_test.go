package console

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/mod/sumdb/note"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/test/harness"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// get repeats a request, with the bearer token, until its status is 200, and returns the body.
func get(t *testing.T, url, bearer string) (body []byte) {
	t.Helper()
	harness.Eventually(t, url, func() bool {
		r := must(http.NewRequest("GET", url, nil))
		r.Header.Set("Authorization", "Bearer "+bearer)
		response := must(http.DefaultClient.Do(r))
		defer response.Body.Close()
		body = must(io.ReadAll(response.Body))
		return response.StatusCode == http.StatusOK
	})
	return body
}

// verify runs "tapseal verify" on a download, and returns its exit status and its first word.
func verify(t *testing.T, c *harness.Cluster, evidence []byte) string {
	path := filepath.Join(t.TempDir(), "evidence")
	must(0, os.WriteFile(path, evidence, 0o600))
	result := harness.Run(t, "verify", "--accord", site.Dir(c.Dir).Accord(), path)
	word, _, _ := strings.Cut(result.Stdout, ":")
	return fmt.Sprint(result.Exit, " ", word)
}

// What the console's API reports must be true (P10). With a cheating operator and a lying checker, the test
// compares an epoch and its challenges with the command line's view, and the reports with the standing. It verifies the
// downloaded bundle and checkpoint offline, and checks every route and field against docs/inspect/api.md.
func TestTheAPIAgreesWithTheLedgerAndItsDocumentation(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--vaults=3", "--cheat=other-model=0.5", "--cheat=lying-checker", "--node-flag=office-0=--token="+token)
	c.Chat(40)
	end := endPeriod(c)
	var bad harness.Epoch
	for _, e := range c.Epochs() {
		if e.State == "closed" && e.Mismatch > 0 {
			bad = e
		}
	}
	api := func(format string, args ...any) []byte {
		return get(t, c.Console+"/api/v1"+fmt.Sprintf(format, args...), token)
	}
	harness.Eventually(t, "the console to show the epoch as the ledger does", func() bool {
		var shown harness.Epoch
		return json.Unmarshal(api("/epochs/%d", bad.Epoch), &shown) == nil && shown == bad
	})
	if counted := c.Metric("office-0", "console_failed_challenges"); !(counted >= float64(bad.Mismatch)) {
		t.Errorf("the alert's gauge is %v after %d mismatches", counted, bad.Mismatch)
	}
	for _, want := range c.Challenges(bad.Epoch) {
		var got struct{ By, Verdict, Reason string }
		must(0, json.Unmarshal(api("/epochs/%d/challenges/%d", bad.Epoch, want.Index), &got))
		if got.By != want.By || got.Verdict != want.Verdict || got.Reason != want.Reason {
			t.Errorf("the console shows %+v for %+v", got, want)
		}
	}
	if verify(t, c, api("/epochs/%d/bundle", bad.Epoch)) != "1 VIOLATION" {
		t.Error("the downloaded bundle does not verify")
	}
	if figures, _ := wantSameFigures(t, c, end); figures["standing"] != "not-compliant" {
		t.Errorf("the reports show %v", figures)
	}

	a := must(config.LoadAccord(site.Dir(c.Dir).Accord()))
	var verifiers []note.Verifier
	for _, name := range a.Replicas() {
		replica, _ := a.Own().Node(name)
		verifiers = append(verifiers, must(note.NewVerifier(must(evidence.VerifierKey(replica)))))
	}
	must(note.Open(get(t, c.Console+"/checkpoint", ""), note.VerifierList(verifiers...)))
	checkpoint := must(note.Open(get(t, fmt.Sprint(c.Console, "/checkpoints/", bad.Epoch), ""), note.VerifierList(verifiers...)))
	var bundle evidence.Bundle
	must(0, wire.Unmarshal(api("/epochs/%d/bundle", bad.Epoch), &bundle))
	if bundle.Published.Seal.Root().String() != bad.Root {
		t.Errorf("the bundle has another root than %s", bad.Root)
	}
	root := bundle.Published.Seal.LogRoot()
	if want := fmt.Sprintf("%s\n%d\n%s\n", a.Origin(), bad.Epoch, base64.StdEncoding.EncodeToString(root[:])); checkpoint.Text != want || len(checkpoint.Sigs) < a.Majority() {
		t.Errorf("the checkpoint is %q, with %d signatures", checkpoint.Text, len(checkpoint.Sigs))
	}

	// Every documented address answers, and every field of its answer is documented.
	docs := string(must(os.ReadFile("../../docs/inspect/api.md")))
	routes := regexp.MustCompile("(?m)^### `GET /api/v1(.*?)`").FindAllStringSubmatch(docs, -1)
	if len(routes) < 9 {
		t.Fatalf("docs/inspect/api.md lists %d addresses", len(routes))
	}
	for _, route := range routes {
		path := strings.NewReplacer("{epoch}", fmt.Sprint(bad.Epoch), "{index}", "0", "{id}", fmt.Sprint("dissented/checker-2/", bad.Epoch)).Replace(route[1])
		if body := api("%s", path); json.Valid(body) {
			for _, field := range regexp.MustCompile(`"(\w+)":`).FindAllSubmatch(body, -1) {
				if quoted := "`" + string(field[1]) + "`"; !strings.Contains(docs, quoted) {
					t.Errorf("%s has the undocumented field %s", route[1], quoted)
					docs += quoted
				}
			}
		}
	}
}

// A user whose receipt is not in its lane can prove concealment (P1, P6), without showing the office any text
// (P5). The test complains about an honest receipt, a forged one and one signed with a stolen tap's key. Only the
// last may lead to a finding, a call of the webhook and evidence that verifies.
func TestAUsersComplaintBecomesAFindingThatCallsTheWebhook(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var called []string
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var f struct{ Kind, ID string }
		json.NewDecoder(r.Body).Decode(&f)
		mu.Lock()
		defer mu.Unlock()
		if f.Kind == "concealment" {
			called = append(called, f.ID)
		}
	}))
	t.Cleanup(hook.Close)
	c := harness.Start(t, "--vaults=3", "--node-flag=office-0=--token="+token, "--node-flag=office-0=--webhook="+hook.URL)
	receipt := must(evidence.ParseReceipt(c.Chat(1)[0].Receipt))

	// The complaint goes through a relay that sees what the office does.
	var release atomic.Value // of the complaint under way
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var sent map[string][]byte
		body := must(io.ReadAll(r.Body))
		json.Unmarshal(body, &sent)
		if len(sent) != 1 || string(sent["release"]) != release.Load() {
			t.Errorf("the office is sent more than the release: %s", body)
		}
		response := must(http.Post(c.Console+r.URL.Path, "application/json", strings.NewReader(string(body))))
		defer response.Body.Close()
		w.WriteHeader(response.StatusCode)
		io.Copy(w, response.Body)
	}))
	defer relay.Close()
	complain := func() harness.Result {
		release.Store(string(wire.Marshal(&receipt.Release)))
		return harness.Run(t, "receipt", "complain", "--json", "--console", relay.URL, string(receipt.Append(nil)))
	}
	harness.Eventually(t, "an honest receipt to be sealed", func() bool {
		result := complain()
		if result.Exit != 0 {
			t.Fatalf("an honest receipt gave %+v", result)
		}
		return strings.Contains(result.Stdout, `"sealed"`)
	})
	receipt.Release.Root[0]++
	if result := complain(); result.Exit != 2 || !strings.Contains(result.Stderr, "No tap of this accord signed") {
		t.Errorf("a forged receipt gave %+v", result)
	}
	for _, f := range c.Findings() {
		if f.Kind == "concealment" {
			t.Fatalf("an honest tap was accused: %+v", f)
		}
	}

	dir := site.Dir(c.Dir)
	wire.Sign(must(config.LoadAccord(dir.Accord())), &receipt.Release, "tap-0", must(config.LoadSecrets(dir.Key("tap-0"))).SigningKey())
	if result := complain(); result.Exit != 1 || !strings.Contains(result.Stdout, `"missing"`) {
		t.Fatalf("a receipt by a stolen key gave %+v", result)
	}
	var id string
	harness.Eventually(t, "the webhook", func() bool {
		mu.Lock()
		defer mu.Unlock()
		id = strings.Join(called, " ")
		return id != ""
	})
	get(t, c.Console+"/findings/"+id, token)
	evidence := get(t, c.Console+"/api/v1/evidence/"+id, token)
	if verify(t, c, evidence) != "1 VIOLATION" {
		t.Error("the downloaded finding does not verify")
	}
	evidence[len(evidence)/2]++
	if verify(t, c, evidence) != "1 UNSOUND" {
		t.Error("a changed finding verifies")
	}
}
