package sites

import (
	"encoding/json"
	"errors"
	"io"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/office/register"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
)

// agreed judges a span as a running register, as the commands without one, and as the reader of a dossier that was
// exported from a folder which has kept nothing. They must all have the same sites and grade.
func (p *provider) agreed(span recount.Span) *register.Judgement {
	p.t.Helper()
	span.From, span.To = span.From.UTC().Truncate(time.Microsecond), span.To.UTC().Truncate(time.Microsecond)
	command := p.newRegister()
	command.Read(p.t.Context())
	said := map[string]*register.Judgement{"the command": command.Judge(span)}

	r, stop := p.startRegister()
	bubble.Within(bubble.Timeout, func() bool { return r.Ready() == nil })
	j := r.Judge(span)
	stop()

	kept := p.data
	p.data = p.t.TempDir()
	s, parts := p.export(span)
	said["the dossier"], p.data = must(p.verify(s, parts...)), kept
	for who, other := range said {
		if other.Grade != j.Grade || !maps.Equal(other.Sites, j.Sites) {
			p.t.Errorf("%s says %v: %s\nthe register says %v: %s", who, other.Sites, other.Because, j.Sites, j.Because)
		}
	}
	return j
}

// closeLink takes a site's link away. It returns the last epoch that can have served, once the next is archived.
func closeLink(c *bubble.Cluster) (last uint64, reopen func()) {
	reopen = c.CutPort(strings.TrimPrefix(c.Node("tap-0").Public, "http://"), "checker", "client")
	last = c.Progress().Sealed + 2
	c.WaitClosed(last + 3)
	return last, reopen
}

// waitProbed waits until a period has the receipts that it needs to pass. Probes come at random, so one in twenty
// periods of a few seconds has too few.
func waitProbed(t *testing.T, c *bubble.Cluster, from time.Time) {
	t.Helper()
	bubble.Eventually(t, "two checkers' receipts", func() bool {
		time.Sleep(time.Second)
		links := c.StandingBetween(from, time.Time{}).Claims.Coverage.Links
		return len(links) > 0 && links[0].Receipts > 0
	})
}

func (p *provider) leave(site int, last uint64) {
	p.publish(func(e *evidence.Edition) {
		e.Sites[site].Left, e.Sites[site].LastEpoch = time.Now().Truncate(time.Second), last
	})
	time.Sleep(2 * time.Second)
}

// checkMayLeave waits for the answer, as "roster enact" does.
func (p *provider) checkMayLeave() (err error) {
	bubble.Eventually(p.t, "the epoch in which the site leaves", func() bool {
		time.Sleep(time.Second / 2)
		err = p.checkMayLeaveNow()
		return !errors.Is(err, register.ErrUnjudged)
	})
	return err
}

func (p *provider) checkMayLeaveNow() error {
	r := p.newRegister()
	r.Read(p.t.Context())
	roster, views := r.Sites()
	return views[0].CheckMayLeave(roster.Latest().Sites[0])
}

func TestLeavingErasesNoTrainingFromBeforeTheEdition(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		p := newProvider(t, []string{"--accelerators=1", "--samples=60", "--policy=compute.budget=0.3", "--epoch=3s"})
		c := p.sites[0]
		c.Chat(60)
		last, _ := closeLink(c)
		p.leave(0, last)
		if roster, unread := p.newRegister().Sites(); unread[0].CheckMayLeave(roster.Latest().Sites[0]) == nil {
			t.Error("a site that has not been read counts as within its budget")
		}
		must(0, p.checkMayLeave())
		c.RestartWith("gateway", "--cheat=covert-training=0.8")
		c.WaitClosed(c.Progress().Sealed + 4)
		if j := p.agreed(recount.Span{}); j.Grade == standing.GradeOverBudget {
			t.Errorf("a site is held to its budget after it has left: %s", j.Because)
		}
		if p.checkMayLeave() == nil {
			t.Error("the office would not be warned of a proposal that had been held back until now")
		}
		p.leave(0, last) // as if the parties had signed only now
		if j := p.agreed(recount.Span{}); j.Grade != standing.GradeOverBudget {
			t.Errorf("%s: %s", j.Grade, j.Because)
		}
	})
}

func TestASiteThatHasLeftAndCheatsIsShownByEveryReader(t *testing.T) {
	longUnderRace(t)
	for name, leave := range map[string]func(*provider, *bubble.Cluster){
		"before its last epoch": func(p *provider, _ *bubble.Cluster) { p.leave(0, 1200) },
		"after its last epoch":  func(p *provider, c *bubble.Cluster) { p.leave(0, c.Progress().Sealed) },
		"after an orderly end": func(p *provider, c *bubble.Cluster) {
			last, reopen := closeLink(c)
			p.leave(0, last)
			p.newRegister().Read(p.t.Context())
			reopen()
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				p := newProvider(t, nil)
				leave(p, p.sites[0])
				span := recount.Span{From: time.Now()}
				cheatOnce(p.sites[0])
				if j := p.agreed(span); j.Overall != standing.NotCompliant {
					t.Errorf("%v: %s", j.Sites, j.Because)
				}
			})
		})
	}
}

func TestAPeriodAfterASitesLastEpochLacksItButWarnsOfItsViolation(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		p := newProvider(t, nil, nil)
		cheatOnce(p.sites[1])
		last, _ := closeLink(p.sites[1])
		span := recount.Span{From: time.Now()}
		p.sites[0].Chat(150)
		waitProbed(t, p.sites[0], span.From)
		p.sites[0].Settle()
		p.leave(1, last)
		j := p.agreed(span)
		if !passes(j) || len(j.Sites) != 1 {
			t.Errorf("%v: %s", j.Sites, j.Because)
		}
		page := must(console.NewSitesReport(p.sites[0].Accord(), j, span, time.Now()).File())
		if !strings.Contains(string(page), "Outside this period, the record of site-1 holds a violation") {
			t.Error("the report has no word of the violation")
		}
	})
}

func TestASiteOfTheRosterIsNotLeftOutBecauseItsRecordBeginsLater(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		p, late := newProvider(t, nil), bubble.New(t, "--vaults=3", "--gateways=1", "--models=nano", "--samples=6")
		defer p.sites[0].Kill(p.sites[0].Names()...)
		p.sites[0].Chat(100)
		before := recount.Span{To: time.Now()}
		time.Sleep(2 * time.Second)
		p.sites = append(p.sites, late)
		p.publish(func(e *evidence.Edition) {
			e.Sites = append(e.Sites, evidence.SiteOf("late", late.Accord(), time.Now()))
		})
		time.Sleep(time.Second)
		listed := recount.Span{To: time.Now()}
		for _, name := range late.Names() {
			late.Skew(name, 10*time.Minute) // which looks the same as an audit that began ten minutes late
		}
		late.Restart(late.Names()...)
		late.WaitReady(late.Names()...)
		late.Chat(100)
		late.Settle()
		if j := p.agreed(before); len(j.Sites) != 1 {
			t.Errorf("before it joined: %v", j.Sites)
		}
		if j := p.agreed(listed); passes(j) || len(j.Sites) != 2 {
			t.Errorf("once it had joined: %v", j.Sites)
		}
		if j := p.agreed(listed); !strings.Contains(j.Because, "clocks") {
			t.Errorf("a period that has ended: %s", j.Because)
		}
		if j := p.agreed(recount.Span{}); !strings.Contains(j.BySite[0].Because, "began only on") {
			t.Errorf("its whole life: %s", j.BySite[0].Because)
		}
	})
}

// To the reader, a site whose clocks are behind is the same as a clock of its own that is ahead.
func TestTheLastStretchHasTheSameViolationsWhateverTheReadersClockSays(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		p := newSkewedProvider(t, -45*time.Second, nil, nil)
		cheat, minute := p.sites[1], recount.Span{Last: time.Minute}
		cheatOnce(cheat)
		caught := time.Now()
		last, _ := closeLink(cheat)
		p.publish(func(e *evidence.Edition) {
			e.Sites[1].Left, e.Sites[1].LastEpoch = time.Now().Add(-45*time.Second).Truncate(time.Second), last
		})
		time.Sleep(25*time.Second - time.Since(caught))
		if j := p.agreed(minute); j.Overall != standing.NotCompliant {
			t.Errorf("while it runs: %v", j.Sites)
		}
		cheat.Kill(cheat.Names()...)
		r, _ := p.startRegister()
		time.Sleep(3 * time.Second)
		if j := r.Judge(minute); j.Overall != standing.NotCompliant {
			t.Errorf("from what was kept: %v", j.Sites)
		}
		time.Sleep(time.Minute)
		if j := r.Judge(minute); len(j.Sites) != 1 {
			t.Errorf("a minute later: %v", j.Sites)
		}
	})
}

func TestADossierSaysWhenItsKeyHasBeenReplaced(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newProvider(t, nil)
		p.sites[0].WaitClosed(1)
		s, parts := p.export(recount.Span{Last: time.Hour})
		p.publish(func(e *evidence.Edition) { e.Name = "renamed" })
		if j := must(p.verify(s, parts...)); len(j.Cautions) > 0 {
			t.Errorf("under the same key: %q", j.Cautions)
		}
		p.publish(func(e *evidence.Edition) { e.Office = accord.NewSecret() })
		if j := must(p.verify(s, parts...)); !strings.Contains(strings.Join(j.Cautions, ""), "replaced") {
			t.Errorf("under a new key: %q", j.Cautions)
		}
	})
}

func TestEveryReaderJudgesEachPeriodOfAFaultyHistoryAlike(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		p := newProvider(t, []string{"--epoch=2s"})
		c, marks := p.sites[0], []time.Time{{}}
		for _, happens := range []func(){
			func() { waitProbed(t, c, time.Time{}) },
			func() { c.Crash("replica-1", "checker-0"); c.Restart("replica-1", "checker-0") },
			func() { cheatOnce(c) },
			func() { c.Kill("tap"); time.Sleep(15 * time.Second); c.Restart("tap") },
		} {
			happens()
			c.WaitAnswer("tap-0", bubble.Request("up", 2, false))
			c.Chat(100)
			c.WaitClosed(c.Progress().Sealed + 1)
			marks = append(marks, time.Now().UTC().Truncate(time.Millisecond))
			c.WaitClosed(c.Progress().Sealed + 1)
		}
		c.Kill("replica-2")
		time.Sleep(5 * time.Second)
		grades := map[standing.Grade]bool{}
		for i, to := range marks[1:] {
			span, query := recount.Span{From: marks[i], To: to}, "?to="+to.Format(time.RFC3339Nano)
			if i > 0 {
				query += "&from=" + span.From.Format(time.RFC3339Nano)
			}
			want := p.agreed(span).BySite[0].Standing
			said := map[string]*standing.Standing{"/standing": {}, "/report": {}}
			for path, s := range said {
				must(0, json.Unmarshal([]byte(c.Page("/api/v1"+path+query)), s))
			}
			command, _, _ := c.Reader().Judge(t.Context(), span.From, to)
			said["the command"] = &command
			said["the dossier"] = new(must(c.Reader().WriteDossier(t.Context(), io.Discard, span)).Standing())
			for who, s := range said {
				if got, want := must(json.Marshal(s)), must(json.Marshal(want)); string(got) != string(want) {
					t.Errorf("period %d: %s says\n%s\nand the register\n%s", i, who, got, want)
				}
			}
			grades[want.Grade] = true
		}
		if !grades[standing.AnswersOnly] || !grades[standing.GradeViolation] {
			t.Errorf("the periods have only the grades %v", grades)
		}
	})
}

func TestADossierDoesNotPassWithoutALostSiteThatServedAfterLeaving(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		p := newProvider(t, nil)
		c := p.sites[0]
		p.leave(0, c.Progress().Sealed)
		span := recount.Span{From: time.Now().UTC().Truncate(time.Second)}
		c.Chat(10)
		c.Settle()
		p.newRegister().Read(t.Context())
		c.Kill(c.Names()...)
		s, parts := p.export(span)
		if j := must(p.verify(s, parts...)); j.Sites["site-0"] != standing.ComplianceUnconfirmed {
			t.Errorf("the dossier has the sites %v", j.Sites)
		}
	})
}
