package clients

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// This file tests what a user, who has no key and no token, can check on a running cluster.

const withToken = "--node-flag=office-0=--token=a-token-that-no-user-has"

// asUser returns a user's settings for a cluster. Its console is behind a proxy that fails the test if the office is sent
// anything but releases.
func asUser(t *testing.T, c *harness.Cluster) receipt.Config {
	proxy := harness.Retrying(c.Console)
	console := serve(t, func(w http.ResponseWriter, r *http.Request) {
		body := must(io.ReadAll(r.Body))
		if query := r.URL.RawQuery; query != "" && query != "partial" ||
			r.Header.Get("Authorization") != "" || len(body) > 0 && !onlyReleases(body) {
			t.Errorf("the office was sent %s %s", r.URL, body)
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		proxy.ServeHTTP(w, r)
	})
	harness.Eventually(t, "the console", func() bool { status, _ := harness.Get(c.Console + "/api/v1/accord"); return status == http.StatusOK })
	return receipt.Config{Console: console, AccordID: must(config.LoadAccord(site.Dir(c.Dir).Accord())).ID().String()}
}

func onlyReleases(body []byte) bool {
	var lookup struct {
		Releases [][]byte
		Prove    bool
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	return decoder.Decode(&lookup) == nil && !slices.ContainsFunc(lookup.Releases, func(r []byte) bool { return wire.Unmarshal(r, new(wire.Release)) != nil })
}

// saveAnswers asks a link through each API, streamed and not, and returns the verified exchanges.
func saveAnswers(t *testing.T, run checker, user receipt.Config, link string) (saved []*receipt.Exchange) {
	var jobs []job
	link = serve(t, harness.Retrying(link).ServeHTTP)
	for api := range paths {
		limit := map[string]string{"chat": `,"max_tokens":30`, "responses": `,"max_output_tokens":30`}[api]
		jobs = append(jobs, ask(link, api, false, 1<<62+1, limit), ask(link, api, true, -1, limit))
	}
	for _, o := range run(t, user, jobs...) {
		if o.Failure != "" || o.Exchange == nil {
			t.Fatalf("an honest link gave %+v", o)
		}
		saved = append(saved, o.Exchange)
	}
	return saved
}

func writeLines(t *testing.T, exchanges ...*receipt.Exchange) string {
	var lines bytes.Buffer
	for _, e := range exchanges {
		check(t, json.NewEncoder(&lines).Encode(e))
	}
	path := filepath.Join(t.TempDir(), "receipts.jsonl")
	check(t, os.WriteFile(path, lines.Bytes(), 0o600))
	return path
}

// verify runs "tapseal receipt verify", and returns its exit status, and the distinct statuses in the order of their lines.
func verify(t *testing.T, args ...string) (exit int, statuses string) {
	result := harness.Run(t, append([]string{"receipt", "verify", "--json"}, args...)...)
	var all []string
	for _, row := range harness.Lines[struct{ Status string }](t, result.Stdout) {
		all = append(all, row.Status)
	}
	return result.Exit, strings.Join(slices.Compact(all), " ") + result.Stderr
}

func wantVerify(t *testing.T, exit int, start string, args ...string) {
	t.Helper()
	if got, statuses := verify(t, args...); got != exit || !strings.HasPrefix(statuses, start) {
		t.Errorf("%q: want %d and %q, got %d and %q", args, exit, start, got, statuses)
	}
}

func waitForAll(t *testing.T, status string, user receipt.Config, file string) {
	t.Helper()
	harness.Eventually(t, "every receipt to be "+status, func() bool {
		_, statuses := verify(t, "--console", user.Console, file)
		return statuses == status
	})
}

// proveWithEach has each language fetch proofs, and the other check them offline. It returns the exchanges with proofs.
func proveWithEach(t *testing.T, user receipt.Config, saved []*receipt.Exchange) (proved []*receipt.Exchange) {
	for _, pair := range [][2]checker{{checkInGo, checkInJavaScript}, {checkInJavaScript, checkInGo}} {
		var online, offline []job
		for _, e := range saved {
			online = append(online, job{Exchange: e, Prove: true})
		}
		fetched := pair[0](t, user, online...)
		for _, o := range fetched {
			offline, proved = append(offline, job{Exchange: o.Exchange}), append(proved, o.Exchange)
		}
		for i, o := range pair[1](t, receipt.Config{AccordID: user.AccordID}, offline...) {
			if fetched[i].Status != receipt.Sealed || o.Failure != "" || o.Epoch == 0 || o.Epoch != fetched[i].Epoch {
				t.Fatalf("fetching a proof gave %+v, and checking it %+v", fetched[i], o)
			}
		}
	}
	return proved
}

func TestAUserWithNoKeyKeepsAProofThatOutlivesTheReceiptWindow(t *testing.T) {
	t.Parallel()
	findNode(t)
	c := harness.Start(t, "--taps=2", "--vaults=3", withToken, "--policy=receipt_window=1s", "--policy=grace=1h")
	c.Kill("checker-2") // so that no epoch with answers is archived, and none of their receipts expires, until it is back
	user := asUser(t, c)
	saved := slices.Concat(saveAnswers(t, checkInGo, user, c.Links[0]), saveAnswers(t, checkInJavaScript, user, c.Links[1]))
	plain, kept := writeLines(t, saved...), writeLines(t, saved...)
	waitForAll(t, "sealed", user, plain)
	wantVerify(t, 0, "sealed", "--console", user.Console, "--accord", user.AccordID, "--save", kept, kept)
	proved := proveWithEach(t, user, saved)

	otherText, stolenKey, otherProof := *saved[0], *saved[0], *proved[0]
	otherText.Request = bytes.Replace(otherText.Request, []byte("secret"), []byte("public"), 1)
	r, tap := must(evidence.ParseReceipt(stolenKey.Receipt)), c.As("tap-0")
	r.Release.Index += 1 << 40
	tap.Sign(&r.Release)
	stolenKey.Receipt, otherProof.Proof = string(r.Append(nil)), proved[len(proved)-1].Proof
	wantVerify(t, 1, "sealed invalid missing invalid", "--console", user.Console, writeLines(t, saved[0], &otherText, &stolenKey, &otherProof))
	wantVerify(t, 2, "tapseal: ", "--console", user.Console, "--accord", strings.Repeat("1", 64), plain)

	_, downloaded := harness.Get(c.Console + "/accord.toml")
	accordFile := filepath.Join(t.TempDir(), "accord.toml")
	check(t, os.WriteFile(accordFile, []byte(downloaded), 0o600))
	c.Restart("checker-2")
	waitForAll(t, "expired", user, plain)
	wantVerify(t, 0, "sealed", "--console", user.Console, kept)

	c.Down()
	wantVerify(t, 0, "sealed", "--accord", user.AccordID, kept)
	wantVerify(t, 0, "sealed", "--accord", accordFile, writeLines(t, proved...))
	wantVerify(t, 1, "unproven", "--accord", accordFile, plain)
	wantVerify(t, 1, "unproven", "--accord", user.AccordID, plain)
	wantVerify(t, 1, "unproven", "--accord", strings.Repeat("1", 64), kept)
}

// Such an accord has more fields, which come before the taps' keys.
func TestClientsReadAnAccordThatDeclaresAccelerators(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--taps=1", "--vaults=3", "--accelerators=1")
	user := asUser(t, c)
	withEachChecker(t, func(t *testing.T, run checker) { saveAnswers(t, run, user, c.Links[0]) })
}

// A proof must not give the operator back the channel that a release schedule closes.
func TestUnderAReleaseScheduleAProofShowsNoIndexAndNoCounter(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := harness.Start(t, "--vaults=3", withToken, "--release-tick=100ms", "--pace=100")
	user := asUser(t, c)
	saved := slices.Concat(saveAnswers(t, checkInGo, user, c.Links[0]), saveAnswers(t, checkInJavaScript, user, c.Links[0]))
	t.Run("Python", func(t *testing.T) { saveAnswers(t, checkInPython("sync"), user, c.Links[0]) })
	waitForAll(t, "sealed", user, writeLines(t, saved...))
	for _, e := range proveWithEach(t, user, saved) {
		var proof evidence.Inclusion
		if wire.Unmarshal(e.Proof, &proof) != nil || proof.Path != nil || !proof.Release.Masked() {
			t.Errorf("the proof is %s", base64.StdEncoding.EncodeToString(e.Proof))
		}
	}
}

// A checkedLibraries returns some libraries by name, set up to check receipts.
type checkedLibraries func(t *testing.T, user receipt.Config) map[string]library

func TestOpenAIsJavaScriptLibraryChecksReceiptsAndFailsClosed(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	testCheckedLibraries(t, func(t *testing.T, user receipt.Config) map[string]library {
		return map[string]library{"openai": javaScriptLibraries(t, "TAPSEAL_CONSOLE="+user.Console, "TAPSEAL_ACCORD="+user.AccordID)["openai"]}
	})
}

// testCheckedLibraries runs every quick-start on an honest link. On another link, the operator first routes streams around
// the tap, and then replaces the dead tap with a bare server.
func testCheckedLibraries(t *testing.T, setUp checkedLibraries) {
	c := harness.Start(t, "--taps=2", "--vaults=3", withToken, "--cheat=bypass", "--node-flag=tap-1=--cheat=split=1")
	libraries := setUp(t, asUser(t, c))
	runQuickStarts(t, serve(t, harness.Retrying(c.Links[0]).ServeHTTP), "nano", quickStarts, libraries)

	var requests atomic.Int64
	proxy := harness.Retrying(c.Links[1])
	counted := serve(t, func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		proxy.ServeHTTP(w, r)
	})
	type client struct {
		name string
		run  func(string) error
	}
	var clients []client
	for name, start := range libraries {
		for api := range paths {
			clients = append(clients, client{name + ", through " + api, start(t, counted+"/v1", "nano", api)})
		}
	}
	wantRefused := func(names ...string) {
		for _, client := range clients {
			for _, name := range names {
				requests.Store(0)
				if err := client.run(name); err == nil || !strings.Contains(err.Error(), receipt.ErrMissing.Error()) || requests.Load() != 1 {
					t.Errorf("%s, with %s: sent %d times, and got %v", name, client.name, requests.Load(), err)
				}
			}
		}
	}
	for _, client := range clients {
		check(t, client.run("plain"))
	}
	wantRefused("streamed")
	c.Kill("tap-1")
	harness.WaitAnswer(t, c.Links[1], harness.Request("Is the bare server up?", 1, false))
	wantRefused("plain", "streamed")
}

func TestProofsThatWereFetchedAreSavedAlthoughTheOfficeThenFails(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--taps=1", "--vaults=3")
	user := asUser(t, c)
	var saved []*receipt.Exchange
	for range 5 {
		saved = append(saved, saveAnswers(t, checkInGo, user, c.Links[0])...)
	}
	file := writeLines(t, saved...)
	waitForAll(t, "sealed", user, file)
	var batches atomic.Int64
	proxy := harness.Retrying(c.Console)
	failing := serve(t, func(w http.ResponseWriter, r *http.Request) {
		body := must(io.ReadAll(r.Body))
		r.Body = io.NopCloser(bytes.NewReader(body))
		if bytes.Contains(body, []byte(`"prove":true`)) && batches.Add(1) > 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		proxy.ServeHTTP(w, r)
	})
	wantVerify(t, 2, "tapseal: ", "--console", failing, "--save", file, file)
	wantVerify(t, 1, "sealed unproven", "--accord", user.AccordID, file)
}
