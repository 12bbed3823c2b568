package sites

import (
	"bytes"
	"encoding/base64"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/office/register"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

var cheating = []string{"--cheat=other-model"}

func passes(j *register.Judgement) bool {
	return j.Grade == standing.Passed || j.Grade == standing.AnswersOnly
}

func (p *provider) keptFile() string { return filepath.Join(p.data, "site-0", "kept.v4") }

// cheatOnce has a site give some false answers, and returns once they have their verdicts.
func cheatOnce(c *bubble.Cluster) {
	c.RestartWith("gateway", cheating...)
	c.WaitAnswer("tap-0", bubble.Request("up", 2, false))
	c.Chat(30)
	c.RestartWith("gateway")
	c.Settle()
}

// backUp copies every node's disk. restore puts them all back, and starts the nodes.
func backUp(c *bubble.Cluster) (restore func()) {
	var each []func()
	for _, name := range c.Names() {
		each = append(each, c.Backup(name))
	}
	return func() {
		c.Kill(c.Names()...)
		for _, restore := range each {
			restore()
		}
		c.Restart(c.Names()...)
		c.WaitAnswer("tap-0", bubble.Request("up", 2, false))
	}
}

func TestAKeptFileThatCannotBeReadIsNotTakenForEmpty(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newProvider(t, cheating)
		r, stop := p.startRegister()
		p.sites[0].Chat(30)
		p.await(r, "the violation", is(standing.NotCompliant))
		stop()
		p.sites[0].Kill(p.sites[0].Names()...)

		must(0, errors.Join(os.Rename(p.keptFile(), p.keptFile()+".aside"), os.Mkdir(p.keptFile(), 0o700)))
		r, _ = p.startRegister()
		if why := r.Judge(recount.Span{}).BySite[0].Because; !strings.Contains(why, "kept.v4") {
			t.Errorf("the standing does not name the file: %s", why)
		}
		time.Sleep(time.Millisecond)
		must(0, errors.Join(os.Remove(p.keptFile()), os.Rename(p.keptFile()+".aside", p.keptFile())))
		p.await(r, "the violation to come back", is(standing.NotCompliant))
	})
}

func TestARunningRegisterFillsItsEmptiedFolderAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newProvider(t, cheating)
		r, stop := p.startRegister()
		p.sites[0].Chat(30)
		p.await(r, "the violation", is(standing.NotCompliant))
		p.sites[0].Kill(p.sites[0].Names()...)
		must(0, os.RemoveAll(p.data))
		time.Sleep(time.Minute)
		stop()
		p.sites = nil // so that the accord, too, must have been kept
		if j := p.newRegister().Judge(recount.Span{}); j.Overall != standing.NotCompliant {
			t.Errorf("after a restart: %s", j.Because)
		}
	})
}

func TestAnOldRosterDropsNoSiteAcrossARestartAndARivalIsReported(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		p, cheat := newProvider(t, nil), newProvider(t, cheating).sites[0]
		defer p.sites[0].Kill(p.sites[0].Names()...)
		first := p.roster.Load()
		p.sites = append(p.sites, cheat)
		p.publish(func(e *evidence.Edition) {
			e.Sites = append(e.Sites, evidence.SiteOf("cheat", cheat.Accord(), time.Now()))
		})
		r, stop := p.startRegister()
		cheat.Chat(30)
		p.await(r, "the violation", is(standing.NotCompliant))
		stop()

		p.roster.Store(first)
		r, _ = p.startRegister()
		if j := r.Judge(recount.Span{}); j.Overall != standing.NotCompliant || j.Edition != 2 {
			t.Errorf("under edition %d: %v", j.Edition, j.Sites)
		}
		p.publish(func(e *evidence.Edition) { e.Name = "rival" })
		time.Sleep(3 * time.Second)
		if err := r.Ready(); err == nil || r.Judge(recount.Span{}).Overall != standing.NotCompliant {
			t.Errorf("beside a rival edition, the register's readiness is %v", err)
		}
	})
}

func TestARestoredSiteGetsNoCleanDossierAndKeepsItsViolation(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		p := newProvider(t, nil)
		c := p.sites[0]
		c.WaitClosed(1)
		restore := backUp(c)
		cheatOnce(c)
		p.newRegister().Read(t.Context())
		last := c.Progress().Sealed
		restore()
		c.Chat(100)
		c.WaitClosed(last + 2)

		s, parts := p.export(recount.Span{Last: time.Hour})
		if j := must(p.verify(s, parts...)); passes(j) || !strings.Contains(j.BySite[0].Because, "seen a violation") {
			t.Errorf("the dossier says: %s", j.BySite[0].Because)
		}
		p.newRegister().Read(t.Context())
		j := p.newRegister().Judge(recount.Span{})
		if j.Overall != standing.NotCompliant || !strings.Contains(j.BySite[0].Because, "two histories") {
			t.Errorf("after a restart, the register says: %s", j.BySite[0].Because)
		}
	})
}

func TestASiteThatWentBackDoesNotPassAndItsNewViolationShows(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		p := newProvider(t, nil)
		c := p.sites[0]
		c.WaitClosed(1)
		restore := backUp(c)
		c.Chat(300)
		c.WaitClosed(30)
		p.newRegister().Read(t.Context())
		restore()
		r := p.newRegister()
		r.Read(t.Context())
		if j := r.Judge(recount.Span{}); passes(j) || j.Views["site-0"].Err == nil {
			t.Errorf("it went back unnoticed: %s", j.Because)
		}
		cheatOnce(c)
		r, _ = p.startRegister()
		p.await(r, "the violation", is(standing.NotCompliant))
		if sealed := c.Progress().Sealed; sealed >= 30 {
			t.Errorf("the violation showed only in epoch %d", sealed)
		}
	})
}

func TestDamagedTimesheetsMoveNoViolationIntoACleanPeriod(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		p := newProvider(t, nil)
		c := p.sites[0]
		c.WaitClosed(5)
		clean := recount.Span{To: time.Now()}
		c.WaitClosed(c.Progress().Sealed + 2)
		cheatOnce(c)
		p.newRegister().Read(t.Context())

		whole := bytes.Fields(must(os.ReadFile(p.keptFile())))
		for _, damaged := range []int{1, 3, len(whole)} {
			left := damaged
			lines := slices.DeleteFunc(slices.Clone(whole), func(line []byte) bool {
				if !bytes.HasPrefix(must(base64.StdEncoding.AppendDecode(nil, line))[32:], []byte{0, 1}) {
					return false
				}
				left--
				return left >= 0
			})
			must(0, os.WriteFile(p.keptFile(), bytes.Join(lines, []byte("\n")), 0o600))
			r := p.newRegister()
			if j := r.Judge(clean); j.Overall == standing.NotCompliant {
				t.Errorf("without %d timesheets, the clean period: %s", damaged, j.Because)
			}
			if j := r.Judge(recount.Span{From: clean.To}); j.Overall != standing.NotCompliant {
				t.Errorf("without %d timesheets, the later period: %s", damaged, j.Because)
			}
		}
	})
}

func TestADossierCannotLeaveASuccessorsLossOut(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		p := newProvider(t, nil)
		c := p.sites[0]
		c.WaitClosed(1)
		before := recount.Span{To: time.Now().Add(-time.Second)}
		c.Wipe("replica")
		c.Succeed()
		c.Switch(c.Names()...)
		c.WaitClosed(1)
		p.publish(func(e *evidence.Edition) { e.Sites = append(e.Sites, evidence.SiteOf("next", c.Accord(), time.Now())) })
		r := p.newRegister()
		r.Read(t.Context())
		if j := r.Judge(before); len(j.Sites) != 1 || passes(j) {
			t.Errorf("a period before the loss has %v", j.Sites)
		}
		s, parts := p.export(recount.Span{Last: time.Hour})
		must(p.verify(s, parts...))
		s.Sites[1].Accord = must(evidence.ParseAccord(evidence.MarshalAccord(c.Accord())))
		if _, err := p.verify(s, parts...); err == nil {
			t.Error("it verifies without the loss")
		}
	})
}

func TestASiteWithTwoHistoriesCanLeave(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		p := newProvider(t, nil)
		c := p.sites[0]
		c.WaitClosed(1)
		restore := backUp(c)
		r, _ := p.startRegister()
		c.WaitClosed(4)
		restore()
		c.WaitClosed(5)
		p.await(r, "the second history", func(j *register.Judgement) bool { return len(j.Views["site-0"].Replaced) > 0 })
		last := c.Progress().Sealed + 1
		c.Kill(c.Names()...)
		p.leave(0, last)
		later := recount.Span{From: time.Now()}
		time.Sleep(time.Minute)
		if j := r.Judge(later); len(j.Sites) > 0 || passes(r.Judge(recount.Span{})) {
			t.Errorf("its own time passes, or a later period has %v", j.Sites)
		}
	})
}

// longUnderRace leaves a test to the long tier if the race detector is on, under which it takes minutes.
func longUnderRace(t *testing.T) {
	if longtest.Race() && testing.Short() {
		t.Skip("left to .ci/long")
	}
}
