package sites

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/office/register"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func standingOf(t *testing.T, c *harness.Cluster) register.Judgement {
	return harness.Lines[register.Judgement](t, c.Must("standing", "--json"))[0]
}

func TestTheCommandsAndThePagesShowAllSitesAsOne(t *testing.T) {
	longtest.Only(t)
	c := harness.Start(t, "--sites=2", "--vaults=3", "--node-flag=site-1/gateway=--cheat=other-model")
	var answers []harness.Answer
	for i := range 200 {
		answers = append(answers, harness.WaitAnswer(t, c.Links[i%2], harness.Request("Hello", 10, i%3 == 0)))
	}
	// Without this site's accord, only the running register can give its standing.
	hidden := site.Dir(c.Dir).Site("site-0").Accord()
	must(0, os.Rename(hidden, hidden+".away"))
	var j register.Judgement
	harness.Eventually(t, "both sites' standings", func() bool {
		j = standingOf(t, c)
		return j.Overall == standing.NotCompliant && j.Sites["site-0"].InOrder()
	})
	must(0, os.Rename(hidden+".away", hidden))

	report, saved := filepath.Join(c.Dir, "report.html"), filepath.Join(c.Dir, "saved")
	c.Must("report", "--out", report)
	pages := []string{string(must(os.ReadFile(report)))}
	dossier, snapshot := filepath.Join(c.Dir, "dossier"), filepath.Join(c.Dir, "snapshot")
	roster := site.Dir(c.Dir).Roster()
	c.Must("export", "--last=1h", "--out", dossier)
	ran := harness.Run(t, "verify", "--accord", roster, "--report", report, dossier)
	if ran.Exit != 1 || !strings.HasPrefix(ran.Stdout, "COMPLETE") || !strings.Contains(ran.Stdout, "answers-only") {
		t.Errorf("the dossier: %+v", ran)
	}
	pages = append(pages, string(must(os.ReadFile(report))))
	_, signed := harness.Get(c.Console + "/api/v1/snapshot")
	must(0, os.WriteFile(snapshot, []byte(signed), 0o644))
	ran = harness.Run(t, "verify", "--accord", roster, snapshot)
	if ran.Exit != 3 || !strings.Contains(ran.Stdout, "site-1  epoch") {
		t.Errorf("the snapshot: %+v", ran)
	}
	for _, path := range []string{"/", "/report?period=hour", "/api/v1/report/file"} {
		_, page := harness.Get(c.Console + path)
		pages = append(pages, page)
	}
	for _, page := range pages {
		_, rest, _ := strings.Cut(page, `data-site="site-1" data-value="not-compliant"`)
		if !strings.Contains(rest, `data-site="site-0"`) || !strings.Contains(rest, j.RosterID) {
			t.Errorf("a page does not list the sites, worst first: %.200s", page)
		}
	}

	history := c.History(answers...)
	harness.Eventually(t, "the receipts", func() bool { return c.Receipts(history)["sealed"] == len(answers) })
	harness.Must(t, "receipt", "verify", "--console", c.Console, "--save", saved, history)
	harness.Must(t, "receipt", "verify", "--accord", j.RosterID, saved)
	if ran := c.Run("epochs"); ran.Exit != 2 || !strings.Contains(ran.Stderr, filepath.Join(c.Dir, "site-0")) {
		t.Errorf("a command for one site: %+v", ran)
	}

	c.Down()
	must(0, os.RemoveAll(filepath.Join(c.Dir, "site-1")))
	c.Up()
	if j := standingOf(t, c); j.Overall != standing.NotCompliant || !j.BySite[0].Silent || len(c.Links) != 1 {
		t.Errorf("with the site gone: %+v", j)
	}
	if ran := c.Run("receipt", "verify", "--json", history); strings.Count(ran.Stdout, `"sealed"`) != len(answers)/2 ||
		strings.Count(ran.Stdout, `"unproven"`) != len(answers)/2 {
		t.Errorf("receipts with the site gone: %+v", ran)
	}
}

func TestAnAmendmentOfEverySiteCanBeResumed(t *testing.T) {
	longtest.Only(t)
	c := harness.Start(t, "--sites=3", "--vaults=3", "--epoch=5s")
	dir, terms, proposal := site.Dir(c.Dir), filepath.Join(c.Dir, "terms.toml"), filepath.Join(c.Dir, "proposal")
	c.Must("accord", "terms", "--out", terms)
	harness.Must(t, "accord", "withdraw", "small", "--terms", terms)
	edited := strings.Replace(string(must(os.ReadFile(terms))), "restart_budget = 3", "restart_budget = 7", 1)
	must(0, os.WriteFile(terms, []byte(edited), 0o644))

	// without runs a command while one site cannot be asked.
	without := func(name string, args ...string) {
		path := dir.Site(name).Accord()
		must(0, os.Rename(path, path+".away"))
		defer os.Rename(path+".away", path)
		if ran := c.Run(args...); ran.Exit != 2 || !strings.Contains(ran.Stderr, "these sites lag: "+name+";") {
			t.Fatalf("%+v", ran)
		}
	}
	propose := []string{"accord", "propose", terms, "--in=5m", "--out", proposal}
	enact := []string{"accord", "enact", proposal, "--sign"}
	without("site-2", propose...)
	without("site-1", enact...)
	c.Must(enact...)
	c.Must(propose...)
	c.Must(enact...)
	c.Must("accord", "fetch")
	for _, name := range []string{"site-0", "site-1", "site-2"} {
		a := must(config.LoadAccord(dir.Site(name).Accord()))
		if a.AmendmentCount() != 1 || a.Latest().Policy.RestartBudget != 7 || len(a.Latest().Models) != 1 {
			t.Errorf("%s has %d amendments, and %+v", name, a.AmendmentCount(), a.Latest().Policy)
		}
	}
}

func TestThePartiesMakeAndChangeARosterFromTheirOwnFolders(t *testing.T) {
	operator, office, proposal := site.Dir(t.TempDir()), site.Dir(t.TempDir()), filepath.Join(t.TempDir(), "proposal")
	give := func(name string, to ...site.Dir) {
		a := nodetest.New(t, nil, func(terms *wire.Terms) {
			bubble.Entry(terms, "office-0").Public = "https://" + name + ".example:443"
		}).Accord
		for _, d := range to {
			must(0, os.MkdirAll(string(d.Site(name)), 0o755))
			must(0, config.UpdateAccord(d.Site(name).Accord(), a))
		}
	}
	propose := func(flags ...string) harness.Result {
		args := []string{"roster", "propose", "--dir", string(operator), "--out", proposal}
		return harness.Run(t, append(args, flags...)...)
	}
	enact := func(flags ...string) harness.Result {
		return harness.Run(t, append([]string{"roster", "enact", "--dir", string(office), proposal}, flags...)...)
	}
	want := func(ran harness.Result, status int, words string) {
		t.Helper()
		if ran.Exit != status || !strings.Contains(ran.Stdout+ran.Stderr, words) {
			t.Fatalf("want %d and %q: %+v", status, words, ran)
		}
	}
	harness.Must(t, "keys", "new", "--dir", string(operator)+"/keys", "operator")
	harness.Must(t, "keys", "new", "--dir", string(office)+"/keys", "register")
	give("east", operator, office)
	want(propose("--add=east"), 2, "--name")
	want(propose("--add=east", "--name=Example AI", "--register=https://office.example/",
		"--office="+string(office)+"/keys/register.pub"), 0, "east has the accord")
	want(enact(), 0, "Nothing was signed")
	want(enact("--sign"), 0, "Wrote")
	want(enact("--sign"), 0, "already")
	must(0, os.WriteFile(operator.Roster(), must(os.ReadFile(office.Roster())), 0o644))

	give("west", operator)
	give("west", office)
	want(propose("--add=west"), 0, "Edition 2")
	want(enact("--sign"), 2, "another identity")
	want(propose(), 2, "changes nothing")
	want(propose("--leave=east=1200"), 0, "LEAVES after its epoch 1200")
	want(enact("--sign"), 0, "Wrote")
	if roster := must(accord.LoadRoster(office.Roster())); len(roster) != 2 || !roster.Latest().Sites[0].HasLeft() {
		t.Errorf("%+v", roster)
	}
	edited := strings.Replace(string(must(os.ReadFile(office.Roster()))), "last_epoch = 1200", "last_epoch = 1", 1)
	must(0, os.WriteFile(office.Roster(), []byte(edited), 0o644))
	want(harness.Run(t, "roster", "check", office.Roster()), 1, "did not sign edition 2")
}
