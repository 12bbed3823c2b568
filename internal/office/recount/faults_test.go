package recount_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"log/slog"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/sim"
)

var smallCluster = []string{"--taps=1", "--vaults=3", "--gateways=1", "--models=nano", "--samples=6"}

func next(t *testing.T, reader *recount.Reader, last *recount.Reading) *recount.Reading {
	t.Helper()
	r, err := reader.Next(t.Context(), last)
	if err != nil || r.Trouble != nil {
		t.Fatal(err, r)
	}
	return r
}

func TestALostChapterFailsOnlyThePeriodsThatNeedIt(t *testing.T) {
	longUnderRace(t)
	for _, lost := range []string{"0000000001*.facts", "0000000003*.bundles"} {
		t.Run(lost, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, slices.Concat(smallCluster, []string{"--epoch=2s"})...)
				c.Chat(20)
				fileAt := func(replica string) string {
					names, _ := c.Disk(replica).List()
					for _, name := range names {
						if is, _ := path.Match(lost, path.Base(name)); is {
							return name
						}
					}
					return ""
				}
				for _, replica := range c.Names("replica") {
					bubble.Eventually(t, "the chapter", func() bool { return fileAt(replica) != "" })
				}
				c.WaitClosed(c.Progress().Sealed + 4)
				failReads := func(err error) {
					for _, replica := range c.Names("replica") {
						c.Disk(replica).FailReads(fileAt(replica), err)
					}
				}
				failReads(syscall.EACCES)
				c.Wipe("office")
				c.Restart("office")
				time.Sleep(80*time.Second - c.Elapsed())
				from := time.Now()
				c.Chat(150)
				c.WaitSealed(c.Progress().Sealed + 2)

				reader := recount.NewReader(c.As("office-0"), "") // which has no cache of them
				r := next(t, reader, new(recount.Reading))
				if s := r.Standing(c.Accord(), from, ""); s.Grade != standing.AnswersOnly {
					t.Errorf("a later period: %s", s.Because)
				}
				whole := r.Standing(c.Accord(), time.Time{}, "")
				if whole.Grade != standing.GradeUnconfirmed || !strings.Contains(whole.Because, "cannot be read") {
					t.Errorf("the whole life: %s", whole.Because)
				}

				c.RestartWith("gateway", "--cheat=other-model")
				c.WaitAnswer("tap-0", bubble.Request("up", 20, false))
				c.Chat(20)
				if !bubble.Within(bubble.Timeout, func() bool { return c.Metric("office-0", "console_failed_challenges") > 0 }) {
					t.Error("the gauge of failed challenges does not rise")
				}

				failReads(nil)
				time.Sleep(6 * time.Second)
				mended := next(t, reader, r).Standing(c.Accord(), time.Time{}, "")
				if strings.Contains(mended.Because, "cannot be read") || mended.Claims.Answers.Requests < 190 {
					t.Errorf("once it is back, %d requests: %s", mended.Claims.Answers.Requests, mended.Because)
				}
			})
		})
	}
}

func TestAReadingIsAsOldAsItsListings(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, smallCluster...)
		machine := c.Machine("far").(*sim.Process)
		self, err := node.NewOn(machine, c.Accord(), "office-0", c.Secrets("office-0"), "", slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		defer self.Close()
		reader := recount.NewReader(self, "")
		r := next(t, reader, new(recount.Reading))
		c.WaitSealed(3)
		machine.SetDistance(1200 * time.Millisecond) // so that a reading takes over ten seconds
		r = next(t, reader, r)
		if r.Doubt(time.Now()) == "" {
			t.Errorf("a reading that began %v ago counts as fresh", time.Since(r.Read))
		}
	})
}

func TestAQuietPeriodIsTheSameForEveryReaderAfterTheCheckersRestart(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, smallCluster...)
		c.WaitClosed(8)
		to := time.Now()
		c.WaitClosed(14)
		for _, checker := range c.Names("checker") {
			c.Restart(checker)
			c.WaitReady(checker)
		}
		c.WaitClosed(50)
		s, part, err := c.Reader().Judge(context.Background(), time.Time{}, to)
		if err != nil || part.Observed.Omitted.First == 0 {
			t.Fatal("nothing was omitted:", err)
		}
		probes := func(r *recount.Reading) uint64 {
			return standing.ProbesIn(c.Accord(), r.Observed.Reports, s.Range.Of(r.Epochs))
		}
		if got, want := probes(part), probes(c.Reading()); got != want {
			t.Errorf("a reader of the period allows for %d probes, and one of the whole life for %d", got, want)
		}
	})
}

func TestWithoutAMajorityAViolationFallsOnlyInItsOwnPeriod(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, slices.Concat(smallCluster, []string{"--replicas=4"})...)
		c.WaitClosed(4)
		between := time.Now()
		c.WaitClosed(8)
		c.RestartWith("gateway", "--cheat=other-model")
		c.WaitAnswer("tap-0", bubble.Request("up", 20, false))
		c.Chat(20)
		c.Settle()
		c.Kill("replica-0", "replica-1")
		time.Sleep(10 * time.Second)
		if s, _, _ := c.Reader().Judge(t.Context(), time.Time{}, between); s.Grade != standing.GradeUnconfirmed {
			t.Errorf("before: %s", s.Because)
		}
		if s, _, _ := c.Reader().Judge(t.Context(), between, time.Now()); s.Grade != standing.GradeViolation {
			t.Errorf("after: %s", s.Because)
		}
	})
}

func TestARetiredOfficeExportsNoDossierThatWouldBeUnsound(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, slices.Concat(smallCluster, []string{"--offices=2", "--epoch=6s"})...)
		retired := c.As("office-1")
		c.WaitSealed(c.Amend(c.Retire("office-1")) - 1)
		var file bytes.Buffer
		_, err := recount.NewReader(retired, "").WriteDossier(t.Context(), &file, recount.Span{Last: time.Hour})
		if err != nil {
			return
		}
		if _, err := recount.ReadDossier(c.Accord(), &file); err != nil {
			t.Error(err)
		}
	})
}

func TestAViolationThatWasVerifiedOutlastsItsChapterAndStaysInItsPeriod(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, slices.Concat(smallCluster, []string{"--cheat=other-model"})...)
		c.Chat(20)
		c.Kill("gateway")
		c.WaitClosed(c.Progress().Sealed + 3)
		after := time.Now()
		c.WaitClosed(20) // which fills the reader's cache
		for _, replica := range c.Names("replica") {
			c.Disk(replica).FailReads("0000000001.", syscall.EACCES)
		}
		r := next(t, c.Reader(), new(recount.Reading))
		s := r.StandingBetween(c.Accord(), time.Time{}, after, "")
		if len(r.Holes()) == 0 || s.Overall != standing.NotCompliant {
			t.Errorf("with the holes %v: %s", r.Holes(), s.Because)
		}
		if s := r.StandingBetween(c.Accord(), after, time.Now(), ""); s.Overall == standing.NotCompliant {
			t.Errorf("a later period: %s", s.Because)
		}
	})
}

func TestADossierTakesNoBundlesHashOnOneReplicasWord(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, smallCluster...)
		c.WaitClosed(3)
		file, honest := export(t, c, recount.Span{Last: time.Hour})
		doctored := recount.Doctor(t, c.As("office-0"), file, func(p *recount.DossierParts) {
			liar := &(*p.Testimonies)[0]
			for _, data := range *p.Facts {
				var s evidence.Summary
				at := slices.Index(liar.Facts, sha256.Sum256(data))
				if at >= 0 && wire.Unmarshal(data, &s) == nil && s.Epoch == 1 {
					s.Bundle[0]++
					c.As(liar.Signer).Sign(&s)
					liar.Facts[at], *p.Facts = sha256.Sum256(wire.Marshal(&s)), append(*p.Facts, wire.Marshal(&s))
				}
			}
			c.As(liar.Signer).Sign(liar)
		})
		d, err := recount.ReadDossier(c.Accord(), bytes.NewReader(doctored))
		if err != nil || d.Reading.Epoch(1).Bundle != honest.Reading.Epoch(1).Bundle {
			t.Error("the report would have the liar's hash, or else:", err)
		}
	})
}

// longUnderRace leaves a test to the long tier if the race detector is on, under which it takes minutes.
func longUnderRace(t *testing.T) {
	if longtest.Race() && testing.Short() {
		t.Skip("left to .ci/long")
	}
}
