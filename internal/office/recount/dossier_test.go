package recount_test

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
)

var update = flag.Bool("update", false, "record testdata/dossier again")

func export(t *testing.T, c *bubble.Cluster, span recount.Span) ([]byte, *recount.Dossier) {
	t.Helper()
	var file bytes.Buffer
	written, err := c.Reader().WriteDossier(t.Context(), &file, span)
	if err != nil {
		t.Fatal(err)
	}
	read, err := recount.ReadDossier(c.Accord().At(0), bytes.NewReader(file.Bytes()))
	if err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(read.Standing(), written.Standing()) {
		t.Fatalf("exported as %+v, and read as %+v", written.Standing(), read.Standing())
	}
	return file.Bytes(), read
}

// eventful returns a cluster whose history has an outage, an amendment, and whatever the flags cause.
func eventful(t *testing.T, flags ...string) *bubble.Cluster {
	c := bubble.Start(t, append(flags, "--samples=4", "--taps=2")...)
	c.Chat(5)
	c.Kill("tap-1")
	time.Sleep(4 * time.Second)
	c.Restart("tap-1")
	c.WaitReady("tap-1")
	c.Amend(c.SetPolicy("samples=6"))
	c.Chat(5)
	c.Settle()
	bubble.Eventually(t, "the outage is found", func() bool {
		return slices.ContainsFunc(c.Findings(), func(f *evidence.Finding) bool { return f.Kind() == "outage" })
	})
	return c
}

func TestADossierGivesTheLedgersStandingAtAnyLaterTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := eventful(t, "--policy=probe=200ms")
		time.Sleep(3 * time.Second)
		from := time.Now()
		c.Chat(100)
		c.Settle()
		to := time.Now()
		c.Kill("replica-2")
		time.Sleep(6 * time.Second)

		_, past := export(t, c, recount.Span{From: from, To: to})
		want := c.StandingBetween(from, to)
		if got := past.Standing(); want.Overall != standing.Compliant || !reflect.DeepEqual(got, want) {
			t.Errorf("the dossier gives %+v, and the ledger %+v", got, want)
		}
		_, whole := export(t, c, recount.Span{Last: time.Hour})
		if got, want := len(whole.Reading.Findings), len(c.Reading().Findings); got != want {
			t.Errorf("the dossier has %d findings, and the ledger %d", got, want)
		}
		before := whole.Standing()
		c.Kill("tap", "gateway", "vault", "replica", "checker", "replayer", "office")
		time.Sleep(2 * recount.StaleAfter)
		if after := whole.Standing(); !reflect.DeepEqual(before, after) {
			t.Errorf("the standing went from %+v to %+v", before, after)
		}
	})
}

func TestAnExporterCanLeaveNothingOutOfADossier(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := eventful(t, "--cheat=other-model=1")
		file, d := export(t, c, recount.Span{Last: time.Hour})
		if *update {
			os.Remove("testdata/accord.toml")
			if os.WriteFile("testdata/dossier", file, 0o644) != nil || config.UpdateAccord("testdata/accord.toml", c.Accord()) != nil {
				t.Fatal("cannot record the dossier")
			}
		}
		failed := d.Reading.Failed()[0].Epoch
		without := func(prefix string) func(*recount.DossierParts) {
			return func(p *recount.DossierParts) { *p.Facts = slices.DeleteFunc(*p.Facts, hasKey(prefix)) }
		}
		read := func(change func(*recount.DossierParts)) error {
			doctored := recount.Doctor(t, c.As("office-0"), file, change)
			_, err := recount.ReadDossier(c.Accord().At(0), bytes.NewReader(doctored))
			return err
		}
		if err := read(func(*recount.DossierParts) {}); err != nil {
			t.Fatalf("signed again with no change: %v", err)
		}
		for name, test := range map[string]struct {
			change func(*recount.DossierParts)
			want   string
		}{
			"a finding":     {without("measurement/"), "is left out"},
			"a gap":         {without("timesheet/"), "is left out"},
			"an epoch":      {func(p *recount.DossierParts) { p.Bundles = p.Bundles[1:] }, "an epoch is left out"},
			"one for other": {func(p *recount.DossierParts) { p.Bundles[0] = p.Bundles[1] }, "is left out"},
			"a draw":        {func(p *recount.DossierParts) { p.Undrawn = failed }, "votes or reveals"},
			"an amendment":  {func(p *recount.DossierParts) { *p.Amendments = nil }, "amendment 1 is left out"},
			"a testimony":   {func(p *recount.DossierParts) { *p.Testimonies = (*p.Testimonies)[1:] }, "must"},
			"one twice":     {func(p *recount.DossierParts) { (*p.Testimonies)[0] = (*p.Testimonies)[1] }, "repeated"},
			"a listed fact": {func(p *recount.DossierParts) {
				first := &(*p.Testimonies)[0]
				first.Facts = first.Facts[:len(first.Facts)-1]
			}, "the testimony of"},
			"votes, with a replica's help": {func(p *recount.DossierParts) {
				for _, b := range p.Bundles {
					if b.Published.Seal.Epoch == failed {
						b.Challenges[0].Votes, b.Endings = nil, nil
						c.As("replica-0").Sign(b)
					}
				}
			}, "votes or reveals"},
		} {
			if err := read(test.change); err == nil || !strings.Contains(err.Error(), test.want) {
				t.Errorf("%s: got %v, and want %q", name, err, test.want)
			}
		}
	})
}

func hasKey(prefix string) func([]byte) bool {
	return func(data []byte) bool {
		f, _ := evidence.ParseFact(data)
		return strings.HasPrefix(f.Key(), prefix)
	}
}

// A liar leaves the findings out of a fresh testimony, and the exporter adds two honest ones from before them.
func TestOldTestimoniesDoNotVouchForALiarsNewOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--samples=4", "--taps=2")
		c.WaitClosed(2)
		early, then := export(t, c, recount.Span{Last: time.Hour})
		c.Kill("tap-1")
		c.WaitSealed(then.Reading.Last() + 6)
		late, _ := export(t, c, recount.Span{Last: time.Hour})

		var lie evidence.Testimony
		var facts [][]byte
		recount.Doctor(t, c.As("office-0"), late, func(p *recount.DossierParts) { lie, facts = (*p.Testimonies)[0], *p.Facts })
		for _, data := range facts {
			if hasKey("measurement/")(data) {
				lie.Facts = slices.DeleteFunc(lie.Facts, func(h wire.Hash) bool { return h == sha256.Sum256(data) })
			}
		}
		c.As(lie.Signer).Sign(&lie)
		doctored := recount.Doctor(t, c.As("office-0"), early, func(p *recount.DossierParts) {
			honest := slices.DeleteFunc(*p.Testimonies, func(w evidence.Testimony) bool { return w.Signer == lie.Signer })
			*p.Testimonies, *p.Facts = append(honest, lie), append(*p.Facts, facts...)
		})
		d, err := recount.ReadDossier(c.Accord(), bytes.NewReader(doctored))
		if err != nil {
			t.Fatal(err)
		}
		if d.Reading.Last() != then.Reading.Last() || d.Reading.Read.Sub(then.Reading.Read) > time.Second {
			t.Errorf("it reaches epoch %d and %v, and honest replicas only %d and %v",
				d.Reading.Last(), d.Reading.Read, then.Reading.Last(), then.Reading.Read)
		}
	})
}

func recorded(t testing.TB) (*wire.Accord, []byte) {
	a, err := config.LoadAccord("testdata/accord.toml")
	if err != nil {
		t.Fatal(err)
	}
	file, err := os.ReadFile("testdata/dossier")
	if err != nil {
		t.Fatal(err)
	}
	return a, file
}

func TestARecordedDossierOpensUnlessItIsDamaged(t *testing.T) {
	t.Parallel()
	a, file := recorded(t)
	if d, err := recount.ReadDossier(a, bytes.NewReader(file)); err != nil || d.Standing().Overall != standing.NotCompliant {
		t.Fatalf("it should show a violation (-update records it again, if its formats are not released): %v", err)
	}
	for range 20 {
		at, damaged := rand.N(len(file)), slices.Clone(file)
		damaged[at] ^= 1 << rand.N(8)
		for _, data := range [][]byte{damaged, file[:at]} {
			if _, err := recount.ReadDossier(a, bytes.NewReader(data)); err == nil {
				t.Errorf("%d of its %d bytes pass, with damage at %d", len(data), len(file), at)
			}
		}
	}
}

func FuzzReadDossier(f *testing.F) {
	a, file := recorded(f)
	f.Add(file)
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := recount.ReadDossier(a, bytes.NewReader(data)); err == nil && !bytes.HasPrefix(data, file) {
			t.Error("a changed dossier passes")
		}
	})
}
