package sites

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/office/register"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestDestroyingASiteUndoesNoViolation(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newProvider(t, nil, []string{"--cheat=other-model"})
		r, stop := p.startRegister()
		p.sites[0].Chat(30)
		p.sites[1].Chat(30)
		before := p.await(r, "the violation", func(j *register.Judgement) bool {
			return j.Overall == standing.NotCompliant && j.Sites["site-0"].InOrder()
		})
		stop()
		p.sites[1].Wipe(p.sites[1].Names()...)

		r, _ = p.startRegister()
		after := p.await(r, "the other site", func(j *register.Judgement) bool {
			return j.Sites["site-0"].InOrder()
		})
		worst := after.BySite[0]
		if after.Overall != standing.NotCompliant || worst.Name != "site-1" || !worst.Silent ||
			after.Claims.Answers.ByRequest.Failed < before.Claims.Answers.ByRequest.Failed {
			t.Errorf("before: %+v\nafter: %+v", before.Standing, after.Standing)
		}
	})
}

func TestDestroyingASiteAfterABadDrawNeverImprovesTheBound(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		const bad = 40
		p := newProvider(t, []string{"--epoch=3s"}, []string{"--epoch=5s", "--cheat=other-model"})
		r, stop := p.startRegister()
		honest, cheat := p.sites[0], p.sites[1]
		cheat.Chat(bad)
		cheat.Kill("vault") // The operator sees the draw, and opens nothing.
		p.await(r, "the draw", func(j *register.Judgement) bool {
			e := j.Views["site-1"].Epoch(1)
			return e != nil && e.Drawn
		})
		cheat.Isolate(cheat.Names()...)
		load := honest.StartLoad(bubble.Load{})
		time.Sleep(12 * time.Second)

		check := func(when string) {
			j := r.Judge(recount.Span{})
			c := j.Claims.Answers
			if j.Overall != standing.ComplianceUnconfirmed || !j.Sites["site-0"].InOrder() ||
				!strings.Contains(j.Because, "site-1") || c.BadShare != 1 || c.BadRequests < bad || c.AwaitingRequests >= bad {
				t.Errorf("%s: %v, %+v", when, j.Sites, j.Standing)
			}
			if lag := time.Since(j.Views["site-0"].Complete); lag > 2*time.Second {
				t.Errorf("%s, the other site was last read %v ago", when, lag)
			}
		}
		check("once it is cut off")
		stop()
		r = p.newRegister()
		r.Read(t.Context())
		check("to a command that reads the sites itself")
		cheat.Wipe(cheat.Names()...)
		r, _ = p.startRegister()
		time.Sleep(2 * time.Second)
		check("once it is destroyed, and the register has restarted")
		if failed := load().Failed(); len(failed) > 0 {
			t.Errorf("%d requests failed at the other site", len(failed))
		}
	})
}

func TestASiteThatLeftInGoodOrderIsNoLongerNeeded(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		p := newProvider(t, nil, nil)
		r, stop := p.startRegister()
		leaving := p.sites[1]
		p.sites[0].Chat(60)
		leaving.Chat(60)
		p.await(r, "both sites", is(standing.ComplianceAnswersOnly))
		leaving.Settle()
		leave := func(after uint64) {
			p.publish(func(e *evidence.Edition) {
				e.Sites[1].Left, e.Sites[1].LastEpoch = time.Now().Truncate(time.Second), after
			})
		}

		// It stops serving, and its taps go on until the last samples are opened.
		leaving.CutPort(strings.TrimPrefix(leaving.Node("tap-0").Public, "http://"), "checker", "client")
		last := leaving.Progress().Sealed + 2
		p.await(r, "the last epoch", func(j *register.Judgement) bool { return uint64(j.Views["site-1"].Archived) > last })
		stop()
		leaving.Wipe(leaving.Names()...)

		leave(0) // which would hide what it served
		r, _ = p.startRegister()
		time.Sleep(3 * time.Second)
		if j := r.Judge(recount.Span{}); j.Overall != standing.ComplianceUnconfirmed {
			t.Errorf("a site that served after it left: %s", j.Because)
		}
		leave(last)
		if j := p.await(r, "the departure", is(standing.ComplianceAnswersOnly)); j.Claims.Answers.Requests < 120 {
			t.Errorf("the whole life has only %d requests", j.Claims.Answers.Requests)
		}
		time.Sleep(5 * time.Second)
		if j := r.Judge(recount.Span{Last: time.Second}); len(j.Sites) != 1 {
			t.Errorf("a later period has the sites %v", j.Sites)
		}
	})
}

// A site whose taps are dead records no output, so it looks as if it had stopped serving.
func TestLeavingUndoesNoViolationAfterTheLastRecordedAnswer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newProvider(t, []string{"--taps=2"})
		c := p.sites[0]
		c.Chat(30)
		c.CutPort(strings.TrimPrefix(c.Node("tap-1").Public, "http://"), "checker", "client")
		c.Stop("tap-0")
		last := c.Progress().Sealed + 2
		c.WaitClosed(last + 2)
		defer c.ServeBare("tap-0")()
		r, _ := p.startRegister()
		p.await(r, "the bypass", is(standing.NotCompliant))
		p.publish(func(e *evidence.Edition) {
			e.Sites[0].Left, e.Sites[0].LastEpoch = time.Now().Truncate(time.Second), last
		})
		j := p.await(r, "the departure", func(j *register.Judgement) bool { return j.Edition == 2 })
		if j.Overall != standing.NotCompliant {
			t.Errorf("%s: %s", j.Overall, j.Because)
		}

		time.Sleep(3 * time.Second)
		s, _ := p.export(recount.Span{Last: time.Second})
		s.Sites[0].Dossier, s.Sites[0].Violation = wire.Hash{}, true // as once the site is destroyed
		if j := must(p.verify(s)); len(j.Sites) == 0 {
			t.Error("a dossier passes over a violation that the office has seen")
		}
	})
}

func TestTheRegisterFollowsNewEditionsAndKeysAndMendsItsFile(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p := newProvider(t, nil)
		r, stop := p.startRegister()
		c, first := p.sites[0], p.roster.Load()
		c.Chat(150)
		from := c.Amend(c.NewKey("office-0"))
		upToDate := func(j *register.Judgement) bool {
			return j.Overall.InOrder() && j.Claims.Answers.Through > from+2
		}
		before := p.await(r, "the office's new key", upToDate)
		stop()

		path := filepath.Join(p.data, "site-0", "kept.v4")
		kept := must(os.ReadFile(path))
		copy(kept, bytes.Repeat([]byte("x"), len(kept)/2))
		must(0, os.WriteFile(path, kept, 0o600))
		r, _ = p.startRegister()
		if j := p.await(r, "the lost records", upToDate); j.Claims.Answers.Requests < before.Claims.Answers.Requests {
			t.Errorf("only %d requests are left", j.Claims.Answers.Requests)
		}

		p.publish(func(e *evidence.Edition) {
			e.Sites = append(e.Sites, evidence.Site{Name: "unseen", Accord: wire.Hash{1}, Console: "http://nowhere:80"})
		})
		p.await(r, "the new site", func(j *register.Judgement) bool { return j.Edition == 2 })
		p.roster.Store(first)
		time.Sleep(3 * time.Second)
		if j := r.Judge(recount.Span{}); j.Overall != standing.ComplianceUnconfirmed || j.BySite[0].Name != "unseen" {
			t.Errorf("an older file dropped a site: %v", j.Sites)
		}
	})
}

// The sites' traffic falls as 1, 1/2, 1/3 and so on, and every bad answer is at the largest.
func TestACheatAtOneOfSixteenSitesIsCaughtAsOftenAsTheOddsSay(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		const sites, rounds, largest, share = 16, 40, 500, 0.001
		flags, total := make([][]string, sites), 0
		for i := range flags {
			total += largest / (i + 1)
			flags[i] = []string{"--epoch=1s", "--volume-requests=5", "--volume-bytes=1000000", "--max-samples=10000",
				"--policy=volume_samples=2", "--policy=probe=1m"}
		}
		flags[0] = append(flags[0], fmt.Sprint("--cheat=other-model=", share*float64(total)/largest))
		p := newProvider(t, flags...)
		r, _ := p.startRegister()
		var wg sync.WaitGroup
		for i, c := range p.sites {
			stop := c.StartLoad(bubble.Load{Rate: float64(largest / (i + 1)), Body: func(n int) string {
				return bubble.Request(fmt.Sprint(n), 2, false)
			}})
			wg.Go(func() { time.Sleep(rounds * time.Second); stop() })
		}
		wg.Wait()
		time.Sleep(5 * time.Second)

		// The odds are those of one draw over all the sites' requests, with as many samples by request as they had.
		j := r.Judge(recount.Span{})
		var caught, expected, variance float64
		for epoch := uint64(2); epoch <= rounds; epoch++ {
			var samples, failed uint32
			for _, v := range j.Views {
				samples, failed = samples+v.Epoch(epoch).ByRequest.Challenges, failed+v.Epoch(epoch).ByRequest.Mismatch
			}
			odds := standing.Odds(share, uint64(samples))
			caught, expected, variance = caught+float64(min(failed, 1)), expected+odds, variance+odds*(1-odds)
		}
		c := j.Claims.Answers
		t.Logf("caught in %.0f of %d epochs, where the odds say %.1f; %d of %d samples by request failed; "+
			"at most %d of %d requests are bad", caught, rounds-1, expected, c.ByRequest.Failed, c.ByRequest.Checked,
			c.BadRequests, c.Requests)
		if math.Abs(caught-expected) > 4*math.Sqrt(variance) {
			t.Error("that is more than four standard deviations apart")
		}
		for _, s := range j.BySite {
			if (s.Overall == standing.NotCompliant) != (s.Name == "site-0") || s.Silent {
				t.Errorf("%s: %s", s.Name, s.Because)
			}
		}
	})
}
