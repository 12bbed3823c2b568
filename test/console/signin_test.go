package console

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/internal/office/notes"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// startProvider runs npm's oidc-provider from the folder dir, and returns its issuer.
func startProvider(t *testing.T, dir, redirectURI string) string {
	provider := exec.Command(harness.NodeJS(t, dir), filepath.Join(dir, "main.mjs"), redirectURI)
	provider.Stderr = t.Output()
	input, output := must(provider.StdinPipe()), must(provider.StdoutPipe())
	must(0, provider.Start())
	t.Cleanup(func() { input.Close(); provider.Wait() })
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if issuer, ok := strings.CutPrefix(lines.Text(), "issuer "); ok {
			go io.Copy(io.Discard, output)
			return issuer
		}
	}
	t.Fatal("the provider did not start")
	return ""
}

// fill sets the value of a field.
func (b *browser) fill(selector, text string) {
	b.t.Helper()
	b.until(fmt.Sprintf("document.querySelector(%s)", quote(selector)))
	run(b, chromedp.Evaluate[string](fmt.Sprintf("document.querySelector(%s).value = %s", quote(selector), quote(text))))
}

// press clicks the link or button that starts with the text, and waits for the next page.
func (b *browser) press(text string) {
	b.t.Helper()
	find := fmt.Sprintf(`[...document.querySelectorAll("a, button")].find(e => e.innerText.trim().startsWith(%s))`, quote(text))
	b.until(find)
	run(b, chromedp.Evaluate[bool](`window.pressed = true; setTimeout(() => `+find+`.click()); true`))
	b.until("!window.pressed")
}

// signInAs goes from the console's page for signing in through the provider's two pages.
func (b *browser) signInAs(email string) {
	b.t.Helper()
	b.press("Sign in with")
	b.fill("[name=login]", email)
	b.fill("[name=password]", "any")
	b.press("Sign-in")
	b.press("Continue")
}

// signOutOfProvider follows the console's link to the provider.
func (b *browser) signOutOfProvider() {
	b.t.Helper()
	b.press("sign out there too")
	b.press("Yes, sign me out")
	b.sees("Sign-out Success")
}

// status returns the status of a request that the page makes, with its cookies.
func (b *browser) status(method, path, body string) int {
	b.t.Helper()
	return run(b, chromedp.Evaluate[int](fmt.Sprintf(
		`(() => { const r = new XMLHttpRequest(); r.open(%s, %s, false); r.send(%s); return r.status })()`, quote(method), quote(path), quote(body))))
}

func (b *browser) sessionCookie() *http.Cookie {
	b.t.Helper()
	for _, cookie := range must(chromedp.Call(b.ctx, network.GetCookies, network.GetCookiesParams{})).Cookies {
		if cookie.Name == "tapseal-person" && cookie.HTTPOnly {
			return &http.Cookie{Name: cookie.Name, Value: cookie.Value}
		}
	}
	b.t.Fatal("the browser has no session cookie that is hidden from scripts")
	return nil
}

func statusWith(cookie *http.Cookie, url string) int {
	r := must(http.NewRequest("GET", url, nil))
	r.AddCookie(cookie)
	response := must(http.DefaultClient.Do(r))
	response.Body.Close()
	return response.StatusCode
}

// completeNotes waits until the office has read every replica's notes, and returns them.
func completeNotes(t *testing.T, c *harness.Cluster) (list console.NoteList) {
	t.Helper()
	harness.Eventually(t, "the office to read all the notes", func() bool {
		list = console.NoteList{}
		must(0, json.Unmarshal(get(t, c.Console+"/api/v1/notes?limit=1000", token), &list))
		return len(list.Unread) == 0
	})
	return list
}

// startWithAFinding starts a cluster whose operator cheats, and returns an epoch with mismatches and the ID of its finding.
func startWithAFinding(t *testing.T) (_ *harness.Cluster, bad harness.Epoch, id string) {
	c := harness.Start(t, "--vaults=3", "--cheat=other-model")
	c.Chat(4)
	epochs := c.WaitClosed(c.Settle().Epoch)
	bad = epochs[slices.IndexFunc(epochs, func(e harness.Epoch) bool { return e.Mismatch > 0 })]
	return c, bad, fmt.Sprint("mismatch/operator/", bad.Epoch)
}

func waitListening(t *testing.T, c *harness.Cluster) {
	harness.Eventually(t, "the console to listen", func() bool { status, _ := harness.Get(c.Console); return status != 0 })
}

// postNote sends a note with the token, and reports whether the office confirmed it.
func postNote(client *http.Client, office, finding, text string) (confirmed bool) {
	body := must(json.Marshal(map[string]any{"finding": finding, "author": "Ada Okafor", "acknowledges": true, "text": text}))
	r := must(http.NewRequest("POST", office+"/api/v1/notes", bytes.NewReader(body)))
	r.Header.Set("Authorization", "Bearer "+token)
	response, err := client.Do(r)
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// In each round, the office and another replica lose their disks just as a note is confirmed, while more are on their way.
func TestNoConfirmedNoteIsLostWithTheDisksOfTheOfficeAndAReplica(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--cheat=other-model")
		c.Chat(4)
		epochs := c.WaitClosed(c.Settle().Epoch)
		bad := epochs[slices.IndexFunc(epochs, func(e *audit.Summary) bool { return e.Verdicts().Mismatch > 0 })]
		office, id := c.Node("office-0").Public, fmt.Sprint("mismatch/operator/", bad.Epoch)
		var confirmed sync.Map
		for round, replica := range c.Names("replica") {
			post := func(number int) bool {
				text := fmt.Sprint("note ", round, ".", number)
				saved := postNote(c.HTTP, office, id, text)
				if saved {
					confirmed.Store(text, nil)
				}
				return saved
			}
			bubble.Eventually(t, "a first note to be saved", func() bool { return post(0) })
			var writers sync.WaitGroup
			answered := make(chan bool, 15)
			for number := range cap(answered) {
				writers.Go(func() { answered <- post(1 + number) })
			}
			<-answered
			c.Wipe("office-0", replica)
			writers.Wait()
			c.Restart("office-0", replica)
			c.WaitReady(replica)

			var after []notes.Note
			bubble.Eventually(t, "the office to read all the notes", func() bool {
				var list console.NoteList
				err := json.Unmarshal([]byte(c.Page("/api/v1/notes?limit=1000")), &list)
				after = list.Notes
				return err == nil && len(list.Unread) == 0
			})
			for text := range confirmed.Range {
				if !slices.ContainsFunc(after, func(n notes.Note) bool { return n.Text == text }) {
					t.Errorf("%s is lost", text)
				}
			}
			// The next loss is a new fault only once this replica has its copies back.
			wiped := replicapb.NewReplicaClient(c.As("office-0").RPC.Dial(replica))
			bubble.Eventually(t, "the replica to copy the notes", func() bool {
				page, _ := wiped.Notes(t.Context(), new(replicapb.Cursor))
				return len(page.GetFacts()) >= len(after)
			})
		}
	})
}

// An inspector signs in at a real provider, and acknowledges a finding in the browser. That changes no evidence, only
// inspectors can read it, and it outlives the office's disk.
func TestAnInspectorSignsInAndAcknowledgesAFinding(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	chromium, packages := findChromium(t), harness.InstallPackages(t, "testdata/provider")
	c, bad, id := startWithAFinding(t)
	page, api := c.Console+"/findings/"+id, c.Console+"/api/v1/findings/"+id

	issuer := startProvider(t, packages, c.Console+"/login/callback")
	flags := []string{
		"--token=" + token, "--oidc-issuer=" + issuer, "--oidc-client-id=console", "--oidc-client-secret=the-client's-secret",
		"--oidc-inspector=domain:office.example", "--oidc-guest=group:liaisons", "--oidc-scope=groups",
	}
	startOffice := func() {
		c.RestartWith("office-0", flags...)
		waitListening(t, c)
	}
	startOffice()
	readFinding := func() (f console.Finding) {
		var answer struct {
			console.Finding
			Overall struct{ Standing string }
		}
		harness.Eventually(t, "the violation to show in full", func() bool {
			must(0, json.Unmarshal(get(t, api, token), &answer))
			return strings.HasPrefix(answer.Detail, fmt.Sprint(bad.Mismatch, " of")) && answer.Overall.Standing == "not-compliant"
		})
		return answer.Finding
	}
	before := readFinding()

	// Her address is in the right domain, but the provider has not verified it.
	b := newBrowser(t, chromium)
	b.do(chromedp.Navigate(page))
	b.signInAs("mallory@office.example")
	b.sees("may not use this console")
	if got := b.status("GET", api, ""); got != http.StatusUnauthorized {
		t.Errorf("somebody who was refused gets status %d", got)
	}
	b.signOutOfProvider()

	const remark = "Asked the <b>operator</b> to explain.\nReply due on Friday."
	b.do(chromedp.Navigate(page))
	b.signInAs("ada@office.example")
	b.sees("Ada Okafor", "What to do", "There are none yet.") // She is back at the page that she asked for.
	b.fill("#text", remark)
	run(b, chromedp.Evaluate[bool](`document.querySelector("[name=acknowledges]").checked = true`))
	b.press("Save as Ada Okafor")
	b.sees("Acknowledged", "ada@office.example", remark)
	b.do(chromedp.Navigate(c.Console + "/findings?kind=mismatch&limit=1000"))
	b.sees("by Ada Okafor")

	// A page at another port of the same host is the same site, so the browser sends her cookie with its form.
	b.do(chromedp.Navigate(c.Node("replica-0").Monitor + "/healthz"))
	run(b, chromedp.Evaluate[string](`document.body.innerHTML = `+quote(
		`<form method=post action="`+c.Console+`/notes"><input name=finding value="`+id+`"><input name=text value=forged><button>Win a prize</button></form>`)))
	b.press("Win a prize")
	b.sees("cross-origin request")

	b.do(chromedp.Navigate(page))
	cookie := b.sessionCookie()
	if got := statusWith(cookie, api); got != http.StatusOK {
		t.Errorf("her cookie gets status %d", got)
	}
	b.press("Sign out")
	if got := statusWith(cookie, api); got != http.StatusUnauthorized {
		t.Errorf("after she has signed out, a copy of her cookie gets status %d", got)
	}
	b.signOutOfProvider()

	b.do(chromedp.Navigate(page))
	b.signInAs("omar@operator.example")
	b.sees("Omar Lind", "What to do")
	for _, address := range []string{page, c.Console + "/findings?kind=mismatch&limit=1000"} {
		b.do(chromedp.Navigate(address))
		if html := run(b, chromedp.Evaluate[string](`document.body.innerHTML`)); strings.Contains(html, "Okafor") || strings.Contains(html, "Friday") {
			t.Errorf("a guest sees a note at %s", address)
		}
	}
	read, write := b.status("GET", "/api/v1/notes", ""), b.status("POST", "/api/v1/notes", `{"finding": "`+id+`", "text": "All is well."}`)
	if read != http.StatusForbidden || write != http.StatusForbidden {
		t.Errorf("a guest gets status %d for reading notes, and %d for writing one", read, write)
	}

	// One replica loses its disk together with the office.
	c.Wipe("office-0", "replica-1")
	c.Restart("replica-1")
	startOffice()
	list := completeNotes(t, c)
	if len(list.Notes) != 1 {
		t.Fatalf("after the loss of the office's disk, the notes are %+v", list)
	}
	if n := list.Notes[0]; n.Finding != id || n.Author != "Ada Okafor" || n.Account != "ada@office.example" || !n.Acknowledges || n.Text != remark {
		t.Errorf("her note has become %+v", n)
	}
	if after := readFinding(); after != before {
		t.Errorf("the finding was %+v, and is now %+v", before, after)
	}

	c.Down()
	wantNoReplicaToHold(t, c, "Okafor", "Friday")
}

// wantNoReplicaToHold searches the files of the replicas' notes.
func wantNoReplicaToHold(t *testing.T, c *harness.Cluster, words ...string) {
	files := must(fs.Glob(os.DirFS(c.Dir), "data/replica-*/notes/*"))
	if len(files) == 0 {
		t.Error("no replica has a file of notes")
	}
	for _, file := range files {
		for _, word := range words {
			if strings.Contains(string(must(os.ReadFile(filepath.Join(c.Dir, file)))), word) {
				t.Errorf("%s has the word %q", file, word)
			}
		}
	}
}
