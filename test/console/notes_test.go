package console

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/cases"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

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
	body := must(json.Marshal(map[string]any{"finding": finding, "author": "Bo Lindqvist", "acknowledges": true, "text": text}))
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
		bad := epochs[slices.IndexFunc(epochs, func(e *evidence.Summary) bool { return e.Verdicts().Mismatch > 0 })]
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

			var after []cases.Note
			bubble.Eventually(t, "the office to read all the notes", func() bool {
				var list console.NoteList
				err := json.Unmarshal([]byte(c.Page("/api/v1/notes?limit=1000")), &list)
				after = list.Notes
				return err == nil && len(list.Unread) == 0
			})
			for text := range confirmed.Range {
				if !slices.ContainsFunc(after, func(n cases.Note) bool { return n.Text == text }) {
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

// An inspector comes through an authenticating proxy, opens a case and writes a private note. That changes
// no evidence, and it outlives the office's disk.
func TestAnInspectorBehindAProxyWritesAPrivateNote(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	chromium := findChromium(t)
	c, bad, id := startWithAFinding(t)
	startOffice := func() {
		c.RestartWith("office-0", "--token="+token, "--proxy-token=proxy-"+token)
		waitListening(t, c)
	}
	startOffice()
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(must(url.Parse(c.Console)))
		r.Out.Header.Set("Authorization", "Bearer proxy-"+token)
		r.Out.Header.Set("X-Forwarded-User", "Ada Okafor")
	}})
	t.Cleanup(proxy.Close)
	readFinding := func() (f console.Finding) {
		harness.Eventually(t, "the violation to show in full", func() bool {
			f = fetch[console.Finding](t, c, "/findings/%s", id)
			return strings.HasPrefix(f.Detail, fmt.Sprint(bad.Mismatch, " of")) && fetch[standing.Standing](t, c, "/standing").Overall == standing.NotCompliant
		})
		return f
	}
	before := readFinding()

	const remark = "Asked the <b>operator</b> to explain.\nReply due on Friday."
	b := newBrowser(t, chromium)
	b.open(proxy.URL + "/findings/" + id)
	b.press("Open a case")
	b.fill("#question-text", "Why?")
	b.press("Sign and open the case as Ada Okafor")
	b.fill("#note-text", remark)
	b.press("Save as Ada Okafor")
	b.sees(remark)
	b.open(proxy.URL + "/cases")
	b.sees("by Ada Okafor on")
	before.Case, before.Handling = fetch[console.CaseList](t, c, "/cases").Cases[0].Name, "in-case"

	// The proxy would vouch for her whichever page sent the form.
	b.do(chromedp.Navigate(c.Node("replica-0").Monitor + "/healthz"))
	run(b, chromedp.Evaluate[string](`document.body.innerHTML = `+quote(
		`<form method=post action="`+proxy.URL+`/notes"><input name=finding value="`+id+`"><input name=text value=forged><button>Win a prize</button></form>`)))
	b.press("Win a prize")
	b.sees("cross-origin request")

	// One replica loses its disk together with the office.
	c.Wipe("office-0", "replica-1")
	c.Restart("replica-1")
	startOffice()
	list := completeNotes(t, c)
	if len(list.Notes) != 1 {
		t.Fatalf("after the loss of the office's disk, the notes are %+v", list)
	}
	n := list.Notes[0]
	if n.Finding != "case/"+before.Case || n.Author != "Ada Okafor" || !n.Verified || n.Text != remark {
		t.Errorf("her note has become %+v", n)
	}
	if after := readFinding(); after != before {
		t.Errorf("the finding was %+v, and is now %+v", before, after)
	}

	harness.Eventually(t, "a note by somebody who has signed no question", func() bool {
		return postNote(http.DefaultClient, c.Console, id, "")
	})
	c.Down()
	wantNoReplicaToHold(t, c, "Lindqvist", "Friday")
}

// wantNoReplicaToHold searches every file of the replicas.
func wantNoReplicaToHold(t *testing.T, c *harness.Cluster, words ...string) {
	notes := 0
	for _, replica := range must(filepath.Glob(site.Dir(c.Dir).Data("replica-*"))) {
		must(0, filepath.WalkDir(replica, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			data := string(must(os.ReadFile(path)))
			notes += strings.Count(data, "\x04note") // how a note's encoding starts
			for _, word := range words {
				if strings.Contains(data, word) {
					t.Errorf("%s has the word %q", path, word)
				}
			}
			return nil
		}))
	}
	if notes == 0 {
		t.Error("no replica's file has a note")
	}
}
