package console

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// usersText stands for what the operator quotes in its explanation.
const usersText = "a user asked about Zanzibar"

// as runs a command in a folder that has only the accord and one party's key, and returns what it prints.
func as(t *testing.T, c *harness.Cluster, party string, args ...string) string {
	t.Helper()
	own, all := site.Dir(t.TempDir()), site.Dir(c.Dir)
	must(0, os.Mkdir(filepath.Dir(own.Key(party)), 0o700))
	must(0, os.WriteFile(own.Key(party), must(os.ReadFile(all.Key(party))), 0o600))
	must(0, os.WriteFile(own.Accord(), must(os.ReadFile(all.Accord())), 0o600))
	r := harness.Run(t, append(args, "--dir", string(own))...)
	if r.Exit != 0 {
		t.Fatalf("%v as %s: %+v", args, party, r)
	}
	return r.Stdout
}

// answerCase has the operator reply, and two checkers read its explanation and support it.
func answerCase(t *testing.T, c *harness.Cluster, name string) {
	if list := as(t, c, "operator", "case", "list"); !strings.Contains(list, name) {
		t.Fatalf("the operator sees %s", list)
	}
	explanation := filepath.Join(t.TempDir(), "explanation.txt")
	must(0, os.WriteFile(explanation, []byte("\uFEFFStale weights.\r\nThere "+usersText+".\r\n"), 0o600))
	as(t, c, "operator", "case", "reply", name, "--cause=wrong-model", "--explanation", explanation)
	for _, checker := range []string{"checker-0", "checker-2"} {
		if read := as(t, c, checker, "case", "review", name); !strings.Contains(read, usersText) {
			t.Errorf("%s reads %s", checker, read)
		}
		as(t, c, checker, "case", "review", name, "--supports")
	}
}

// wantNoUsersText searches all that the office shows of a case, and every file of the office and the replicas.
func wantNoUsersText(t *testing.T, c *harness.Cluster, name string) {
	seen := []string{as(t, c, "office-0", "case", "show", name), string(must(os.ReadFile(c.Node("office-0").Log)))}
	for _, path := range []string{"/cases/" + name, "/api/v1/cases/" + name, "/cases.csv", "/report"} {
		seen = append(seen, string(get(t, c.Console+path, token)))
	}
	nodes := append(c.Nodes("replica"), c.Nodes("office")...)
	c.Down()
	for _, node := range nodes {
		must(0, filepath.WalkDir(node.Data, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				seen = append(seen, string(must(os.ReadFile(path))))
			}
			return err
		}))
	}
	if all := strings.Join(seen, ""); strings.Contains(all, usersText) || !strings.Contains(all, "\x05reply") {
		t.Error("the office or a replica has the user's text, or no replica has the reply")
	}
}

// Every party uses only its own key and its commands. The closure outlives the disks of the office and a replica,
// and covers nothing new.
func TestACaseGoesFromItsQuestionToItsClosureByCommands(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--taps=2", "--vaults=3", "--samples=8", "--deadline=10m", "--policy=probe=1000h",
		"--cheat=other-model", "--node-flag=office-0=--token="+token)
	cheat := func() {
		harness.WaitAnswer(t, c.Links[1], harness.Request("Question", 60, false))
		c.WaitClosed(c.Settle().Epoch)
	}
	wantStanding := func(explained bool) {
		t.Helper()
		s := harness.Lines[standing.Standing](t, as(t, c, "checker-1", "standing", "--json"))[0]
		if s.Overall != standing.NotCompliant || s.Explained != explained {
			t.Fatalf("the standing is %s, with %d open", s.Overall, s.Open)
		}
	}
	cheat()
	if worst := harness.Lines[standing.Place](t, c.Must("where", "--json"))[0]; worst.Name != "tap-1" || worst.About != 1 {
		t.Errorf("the worst link is %+v", worst)
	}
	opened := as(t, c, "office-0", "case", "open", "--link=tap-1", "--author=Ada", "--json")
	name := harness.Lines[console.Case](t, opened)[0].Name
	answerCase(t, c, name)
	wantStanding(false)
	as(t, c, "office-0", "case", "close", name, "--explained", "--author=Ada")
	c.Wipe("office-0", "replica-1")
	c.Restart("office-0", "replica-1")
	wantStanding(true)
	waitListening(t, c)
	if state := fetch[console.Case](t, c, "/cases/%s", name).State; state != evidence.Explained {
		t.Errorf("the wiped office shows the case as %s", state)
	}
	cheat()
	wantStanding(false)
	wantNoUsersText(t, c, name)
}

// picture saves the page at both widths, if -screens is set.
func (b *browser) picture(name string) {
	for _, width := range []int64{telephone, desktop} {
		if *screens != "" {
			b.do(chromedp.EmulateViewport(width, 800))
			path := filepath.Join(*screens, fmt.Sprint(name, "-", width, ".png"))
			must(0, os.WriteFile(path, run(b, chromedp.FullScreenshot(100)), 0o644))
		}
	}
}

// This is the investigation in docs/inspect/console.md, step by step. One link of three cheats on a few answers.
func TestAnInspectorInvestigatesALinkInTheBrowser(t *testing.T) {
	if *screens == "" {
		longtest.Only(t)
	}
	t.Parallel()
	chromium := findChromium(t)
	c := harness.Start(t, "--taps=3", "--gateways=3", "--vaults=3", "--epoch=3s", "--samples=20", "--deadline=10m",
		"--policy=hold=12", "--node-flag=office-0=--token="+token)
	c.StartLoad("--rate=20")
	b := newBrowser(t, chromium)
	b.open(c.Console)
	b.signIn()
	serve := func(flags ...string) { // from gateway-1, which tap-1 prefers when it starts
		c.Kill("tap-1")
		c.RestartWith("gateway-1", flags...)
		c.WaitReady("gateway-1")
		c.Restart("tap-1")
	}
	serve("--cheat=other-model=0.15")
	b.sees("is not in compliance", "Where the failures are")
	b.picture("found")
	b.press("All links and models")
	b.until(`[...document.querySelectorAll("#links tr:has(.bad)")].map(r => r.dataset.place).join() == "tap-1"`)
	serve("--cheat=other-model=0")

	// The office follows up the epochs before a failure by itself. The inspector looks at the later ones.
	b.press("tap-1")
	b.sees("Opened")
	c.WaitClosed(c.Settle().Epoch + 2)
	b.sees("Check all")
	b.picture("link")
	b.press("Check these")
	b.until(`location.hash == "#follow-ups"`)
	harness.Eventually(t, "every follow-up that can fail to be judged", func() bool {
		last := fetch[console.FindingList](t, c, "/findings?kind=mismatch").Findings[0].Epoch
		judged := fetch[standing.Standing](t, c, "/standing").Claims.Answers.Through
		return judged > last+3
	})
	if link := fetch[console.Where](t, c, "/where").Links[0]; link.Name != "tap-1" || link.FollowUp.Checked == 0 {
		t.Errorf("the follow-ups gave %+v", link)
	}
	b.press("Where")
	b.picture("where")

	const question = "Why did <b>tap-1</b> fail?"
	b.press("tap-1")
	b.press("Open a case")
	b.fill("#question-author", "Ada Okafor")
	b.fill("#question-text", question)
	b.picture("new-case")
	b.press("Sign and open the case")
	b.sees("Awaiting the reply", question)
	b.picture("case-open")
	name := filepath.Base(run(b, chromedp.Location()))
	answerCase(t, c, name)
	b.sees("A server ran other weights", "checker-0 and checker-2 found that the explanation supports", "Explained.")
	b.picture("case-replied")
	b.fill("#closure-author", "Ada Okafor")
	b.fill("#closure-text", "The checkers support it.")
	run(b, chromedp.Evaluate[bool](`document.querySelector("[value=explained]").checked = true`))
	b.press("Sign and close the case")
	b.sees("Closed: explained")
	b.press("Overview")
	b.sees("is not in compliance, and has explained why")
	b.picture("explained")
	b.press("Report")
	b.sees("Case "+name, question, "Closed: explained")
	b.picture("report")

	download := get(t, c.Console+"/downloads/cases/"+name, token)
	signed := must(fs.ReadFile(must(zip.NewReader(bytes.NewReader(download), int64(len(download)))), "case-"+name+".case"))
	if got := verify(t, c, signed); got != "0 CASE" {
		t.Errorf("offline, the case gives %s", got)
	}
	dossier := filepath.Join(t.TempDir(), "hour.dossier")
	as(t, c, "office-0", "export", "--last=1h", "--out", dossier)

	b.press("Overview")
	serve("--cheat=other-model=0.15")
	b.until(`document.querySelector(".standing.bad")`)
	b.picture("again")
	b.press("Cases")
	b.sees("In no case")
	b.picture("cases")
	wantNoUsersText(t, c, name)

	// The cluster has stopped. Somebody else verifies the hour, as it was exported before the new failure.
	r := harness.Run(t, "verify", "--accord", site.Dir(c.Dir).Accord(), dossier)
	if r.Exit != 1 || !strings.Contains(r.Stdout, "has explained why") || !strings.Contains(r.Stdout, name) {
		t.Errorf("offline, the period gives %+v", r)
	}
}
