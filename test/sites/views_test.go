package sites

import (
	"encoding/json"
	"fmt"
	"html"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/internal/office/epochlog"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/office/register"
	"github.com/tapseal/tapseal/internal/operator/reports"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// pagesOf returns the register's first page and its report, as its console serves them.
func (p *provider) pagesOf(r *register.Register) map[string]string {
	const address = "127.0.0.3:80"
	c := p.sites[0]
	l := must(c.Machine("router").Listen(address))
	defer l.Close()
	go console.RegisterServer{Register: r, Self: c.As("office-0")}.Serve(p.t.Context(), l)
	transport := &http.Transport{DialContext: rpc.DialFunc(c.Machine("browser")), DisableKeepAlives: true}
	pages := map[string]string{}
	for _, path := range []string{"/?period=all", "/report?period=all", "/api/v1/report/file"} {
		response, page := must(transport.RoundTrip(must(http.NewRequest("GET", "http://"+address+path, nil)))), httptest.NewRecorder()
		page.Body.ReadFrom(response.Body)
		response.Body.Close()
		pages[path] = html.UnescapeString(page.Body.String())
	}
	return pages
}

// The bits of each history's number say which faults it has. The seed chooses their sites.
func TestEveryViewOfSeveralSitesPrintsTheOneJudgement(t *testing.T) {
	longUnderRace(t)
	const cheat, hole, successor, late = 1, 2, 4, 8
	for faults := range uint64(16) {
		t.Run(fmt.Sprintf("%04b", faults), func(t *testing.T) {
			if faults != cheat|hole && faults != successor|late {
				longtest.Only(t)
			}
			bubble.Test(t, func(t *testing.T) {
				p, rng := newProvider(t, nil, nil), rand.New(rand.NewPCG(faults, 0))
				violated, holed := map[*bubble.Cluster]bool{}, map[*bubble.Cluster]bool{}
				anySite := func() *bubble.Cluster { return p.sites[rng.IntN(len(p.sites))] }
				if c := anySite(); faults&successor != 0 {
					c.Wipe("replica")
					c.SucceedCarrying(30)
					c.Switch(c.Names()...)
					c.WaitClosed(1)
					p.publish(func(e *evidence.Edition) { e.Sites = append(e.Sites, evidence.SiteOf("next", c.Accord(), time.Now())) })
					violated[c] = true
				}
				if c := anySite(); faults&hole != 0 {
					c.WaitClosed(20)
					for _, replica := range c.Names("replica") {
						c.Disk(replica).FailReads("0000000001.", syscall.EACCES)
					}
					c.Wipe("office")
					c.Restart("office")
					holed[c] = true
				}
				if c := anySite(); faults&cheat != 0 {
					c.RestartWith("gateway", cheating...)
					c.WaitAnswer("tap-0", bubble.Request("up", 2, false))
					c.Chat(30)
					c.RestartWith("gateway")
					bubble.Eventually(t, "a mismatch", func() bool { return c.Metric("office-0", "console_failed_challenges") > 0 })
					violated[c] = true
				}
				if c := anySite(); faults&late != 0 {
					c.Kill("checker-0", "checker-1")
					c.WaitAnswer("tap-0", bubble.Request("up", 2, false))
					time.Sleep(c.Accord().Latest().Policy.Overdue.Duration + c.Accord().Latest().Policy.Deadline.Duration)
				}
				time.Sleep(4 * wire.BulletinEvery)

				r, _ := p.startRegister()
				bubble.Eventually(t, "the register", func() bool { return r.Ready() == nil })
				all := r.Judge(recount.Span{})
				if (all.Overall == standing.NotCompliant) != (len(violated) > 0) || faults != 0 && passes(all) {
					t.Errorf("all the sites are %s: %s", all.Overall, all.Because)
				}
				headline := console.SummariseSites(p.sites[0].Accord(), all).Headline
				for path, page := range p.pagesOf(r) {
					for _, text := range append([]string{headline}, all.Cautions...) {
						if !strings.Contains(page, text) {
							t.Errorf("the register's %s lacks %q", path, text)
						}
					}
				}
				for _, c := range p.sites {
					for name, j := range all.Parts {
						if j.Accord.ID() == c.Accord().ID() {
							checkViewsOfSite(t, c, j, violated[c], holed[c])
							wantCautions(t, all, name, j)
						}
					}
				}
				if faults&hole == 0 { // A dossier has all of a site's evidence, or none.
					p.agreed(recount.Span{})
				}
				recent := r.Judge(recount.Span{Last: time.Second})
				if len(violated) > 0 && recent.Overall != standing.NotCompliant && !strings.Contains(fmt.Sprint(recent.Cautions), "left out here") {
					t.Errorf("the last second hides the violations: %q", recent.Cautions)
				}
			})
		})
	}
}

// wantCautions checks that the judgement of all the sites has one site's cautions.
func wantCautions(t *testing.T, all *register.Judgement, name string, site *recount.Judgement) {
	for _, c := range site.Cautions {
		says := func(text string) bool { return strings.Contains(text, name) && strings.HasSuffix(text, c.Text) }
		if c.Kind != recount.Scope && !slices.ContainsFunc(all.Cautions, says) {
			t.Errorf("all the sites have the cautions %q, and %s has %q", all.Cautions, name, c.Text)
		}
	}
}

// checkViewsOfSite compares a site's own views of its whole life with the register's judgement of it.
func checkViewsOfSite(t *testing.T, c *bubble.Cluster, want *recount.Judgement, violated, holed bool) {
	if (want.Overall == standing.NotCompliant) != violated || (want.Claims.Answers.Unread > 0) != holed {
		t.Errorf("the site is %s, with %d epochs unread: %s", want.Overall, want.Claims.Answers.Unread, want.Because)
	}
	var report console.PeriodReport
	must(0, json.Unmarshal([]byte(c.Page("/api/v1/report")), &report))
	if strings.Contains(fmt.Sprint(report.Cautions), "cannot be read") != holed {
		t.Errorf("the console's cautions are %q", report.Cautions)
	}
	command, _, err := recount.NewReader(c.As("office-0"), "").Judge(t.Context(), time.Time{}, time.Time{})
	for view, s := range map[string]standing.Standing{"the console": report.Standing, "the command": command} {
		if err != nil || s.Grade != want.Grade || s.Claims.Answers.State != want.Claims.Answers.State || (s.Claims.Answers.Unread > 0) != holed {
			t.Errorf("%s says %s: %s\nthe register says %s: %s\n%v", view, s.Grade, s.Because, want.Grade, want.Because, err)
		}
	}
	b := reports.Ask(t.Context(), c.As("vault-0"), c.Names("tap")).Bulletin
	if b == nil || time.Since(time.Unix(b.Time, 0)) > 4*wire.BulletinEvery {
		t.Fatalf("the bulletin has stopped: %+v", b)
	}
	if told := standing.ReadBulletin(c.Accord(), b); (told.Overall == standing.NotCompliant) != violated || (told.Unread > 0) != holed {
		t.Errorf("the operator is told %s, with %d epochs unread", told.Overall, told.Unread)
	}
}

func TestAWitnessesConflictAtOneSiteIsInEveryViewOfAll(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newProvider(t, nil)
		c := p.sites[0]
		c.WaitClosed(1)
		c.Kill("office")
		office := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set(epochlog.ConflictHeader, "1") })}
		go office.Serve(must(c.Machine("router").Listen(strings.TrimPrefix(c.Node("office-0").Public, "http://"))))
		defer office.Close()

		r := p.newRegister()
		r.Read(t.Context())
		views := p.pagesOf(r)
		views["the command"] = fmt.Sprint(r.Judge(recount.Span{}).Cautions)
		d := must(p.newRegister().WriteDossier(t.Context(), new(strings.Builder), recount.Span{Last: time.Hour}, p.office.SigningKey(), t.TempDir()))
		views["the export"] = fmt.Sprint(d.Judge(*p.roster.Load()).Cautions)
		for view, text := range views {
			if !strings.Contains(text, "site-0: A witness of office-0 says that it has seen another history") {
				t.Errorf("%s has no word of the conflict", view)
			}
		}
	})
}

func TestConsolesThatNeverAnswerDoNotMakeASiteSilent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newProvider(t, []string{"--offices=4"})
		c := p.sites[0]
		c.WaitClosed(1)
		c.Kill("office")
		for _, name := range c.Names("office") {
			hung := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })}
			go hung.Serve(must(c.Machine("router").Listen(strings.TrimPrefix(c.Node(name).Public, "http://"))))
			defer hung.Close()
		}
		r := p.newRegister()
		r.Read(t.Context())
		j := r.Judge(recount.Span{})
		if j.BySite[0].Silent || strings.Count(fmt.Sprint(j.Cautions), "could not be asked") != 4 {
			t.Errorf("%s\n%q", j.BySite[0].Because, j.Cautions)
		}
	})
}
