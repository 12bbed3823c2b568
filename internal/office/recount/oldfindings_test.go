package recount_test

import (
	"bytes"
	"crypto/sha256"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestAShortPeriodIsReadWithoutOldOutages(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, append(smallCluster, "--epoch=5s", "--policy=probe=1000h")...)
		c.Chat(1)
		c.Kill("tap-0")
		time.Sleep(12 * time.Second)
		c.Restart("tap-0")
		time.Sleep(40 * time.Second)
		reading, err := c.Reader().Period(t.Context(), time.Now().Add(-time.Second), time.Time{})
		if err != nil {
			t.Fatal(err)
		}
		isOutage := func(f *evidence.Finding) bool { return f.Subject == "tap-0" && f.Number() == 1 }
		if slices.ContainsFunc(reading.Findings, isOutage) {
			t.Error("it verified the first lane's outage")
		}
		reading, err = c.Reader().Earlier(t.Context(), reading, math.MaxUint64)
		if err != nil || !slices.ContainsFunc(reading.Findings, isOutage) {
			t.Errorf("the earlier epochs came without their outage: %v", err)
		}
	})
}

// A liar lists an old outage without the certificate of its date, which the honest replicas leave out too.
func TestALiarCannotMakeAnOldOutageLookNewToAShortPeriod(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, append(smallCluster, "--epoch=5s", "--policy=probe=1000h")...)
		c.Chat(1)
		c.Kill("tap-0")
		time.Sleep(12 * time.Second)
		c.Restart("tap-0")
		time.Sleep(40 * time.Second)
		reader := c.Reader()
		reading, err := reader.Period(t.Context(), time.Now().Add(-time.Second), time.Time{})
		all, _, listErr := c.Ledger().Incidents(t.Context(), 0)
		if err != nil || listErr != nil {
			t.Fatal(err, listErr)
		}
		lied := recount.WithListed(reading, slices.DeleteFunc(all, func(f wire.Fact) bool { return evidence.IncidentOf(f) == nil }))
		inDoubt := func(r *recount.Reading) bool {
			return strings.Contains(r.Standing(c.Accord(), time.Now().Add(-time.Second), "").Claims.Coverage.Because, "its date")
		}
		if !inDoubt(lied) || inDoubt(next(t, reader, lied)) {
			t.Error("the lie should raise a doubt, which the reader then clears")
		}
	})
}

func TestAShortPeriodsDossierHasNoOldOutageAndALiarCannotMakeOneLookNew(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, append(smallCluster, "--epoch=5s", "--policy=probe=1000h")...)
		c.Chat(1)
		c.Kill("tap-0")
		time.Sleep(12 * time.Second)
		c.Restart("tap-0")
		time.Sleep(40 * time.Second)
		file, honest := export(t, c, recount.Span{Last: time.Second})
		if slices.ContainsFunc(honest.Reading.Findings, func(f *evidence.Finding) bool { return f.Subject == "tap-0" }) {
			t.Error("the dossier has the first lane's outage")
		}
		all, _, err := c.Ledger().Incidents(t.Context(), 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, witnesses := range []int{1, 2} { // One of two is honest, so the incident would truly have no date.
			doctored := recount.Doctor(t, c.As("office-0"), file, func(p *recount.DossierParts) {
				for _, f := range slices.DeleteFunc(slices.Clone(all), func(f wire.Fact) bool { return evidence.IncidentOf(f) == nil }) {
					*p.Facts = append(*p.Facts, wire.Marshal(f))
					for i := range witnesses {
						witness := &(*p.Testimonies)[i]
						witness.Facts = append(witness.Facts, sha256.Sum256(wire.Marshal(f)))
						c.As(witness.Signer).Sign(witness)
					}
				}
			})
			d, err := recount.ReadDossier(c.Accord(), bytes.NewReader(doctored))
			if err != nil {
				t.Fatal(err)
			}
			if why := d.Standing().Claims.Coverage.Because; strings.Contains(why, "its date") != (witnesses == 2) {
				t.Errorf("with %d witnesses: %s", witnesses, why)
			}
		}
	})
}

// Whether an old bypass may still go on depends on whether its tap has had a later lane, which an outage shows.
func TestAfterABypassAShortPeriodHasTheOldOutagesToo(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, append(smallCluster, "--epoch=5s", "--policy=probe=2s")...)
		isOutage := func(f *evidence.Finding) bool { return f.Kind() == "outage" }
		c.Kill("tap-0")
		time.Sleep(12 * time.Second)
		c.Restart("tap-0")
		time.Sleep(40 * time.Second)
		c.RestartWith("tap-0", "--cheat=split=1")
		bubble.Eventually(t, "concealment", func() bool {
			return slices.ContainsFunc(c.Findings(), func(f *evidence.Finding) bool { return f.Kind() == "concealment" })
		})
		reading, err := c.Reader().Period(t.Context(), time.Now().Add(-time.Second), time.Time{})
		if err != nil {
			t.Fatal(err)
		}
		_, dossier := export(t, c, recount.Span{Last: time.Second})
		for name, r := range map[string]*recount.Reading{"reading": reading, "dossier": dossier.Reading} {
			i := slices.IndexFunc(r.Findings, isOutage)
			if i < 0 || r.Findings[i].Epoch > r.Range.Skip {
				t.Errorf("the %s, after epoch %d, lacks the first outage", name, r.Range.Skip)
			}
		}
	})
}
