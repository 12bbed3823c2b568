package recount_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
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
		if got := past.Standing(); !want.Overall.InOrder() || !reflect.DeepEqual(got, want) {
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

// With one old testimony, only one honest replica speaks of the later epochs, and a liar can count less than it does.
func TestADossierReachesOnlyAsFarAsAMajorityOfItsTestimonies(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--samples=4", "--vaults=3", "--cheat=other-model=1")
		c.Kill("replica-3")
		c.WaitClosed(2)
		early, then := export(t, c, recount.Span{Last: time.Hour})
		c.WaitSealed(then.Reading.Last() + 2)
		c.Chat(5)
		c.Settle()
		late, _ := export(t, c, recount.Span{Last: time.Hour})

		var old recount.DossierParts
		recount.Doctor(t, c.As("office-0"), early, func(p *recount.DossierParts) { old = *p })
		doctored := recount.Doctor(t, c.As("office-0"), late, func(p *recount.DossierParts) {
			(*p.Testimonies)[0], *p.Facts = (*old.Testimonies)[0], append(*p.Facts, *old.Facts...)
		})
		if d, err := recount.ReadDossier(c.Accord(), bytes.NewReader(doctored)); err == nil {
			t.Errorf("it reaches epoch %d, and a majority only %d", d.Reading.Last(), then.Reading.Last())
		}
	})
}

// A recordedStream keeps what a replica would send.
type recordedStream struct {
	grpc.ServerStream
	sent []any
}

func (s *recordedStream) SendMsg(m any) error { s.sent = append(s.sent, m); return nil }

// repeatTestimony has a replica give its first testimony ever after.
func repeatTestimony(honest *grpc.ServiceDesc) *grpc.ServiceDesc {
	lying, first, once := *honest, new(recordedStream), new(sync.Once)
	lying.Streams = slices.Clone(honest.Streams)
	for i, call := range honest.Streams {
		if call.StreamName != "Testify" {
			continue
		}
		lying.Streams[i].Handler = func(server any, out grpc.ServerStream) (err error) {
			once.Do(func() { first.ServerStream = out; err = call.Handler(server, first) })
			for _, m := range first.sent {
				err = errors.Join(err, out.SendMsg(m))
			}
			return err
		}
	}
	return &lying
}

func TestALiarCannotCutAnHonestExportShort(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.New(t, "--samples=4", "--vaults=3")
		c.SetHooks("replica-0", rpc.Hooks{Service: repeatTestimony})
		c.Restart(c.Names()...)
		c.WaitClosed(1)
		c.Pause("replica-3")
		export(t, c, recount.Span{})
		c.Resume("replica-3")
		c.WaitSealed(5)
		c.Pause("replica-3") // so that the liar is among the first to answer
		defer time.AfterFunc(2*time.Second, func() { c.Resume("replica-3") }).Stop()
		if _, d := export(t, c, recount.Span{}); d.Reading.Last() < 5 {
			t.Errorf("it reaches only epoch %d", d.Reading.Last())
		}
	})
}

// The exporter has the replicas testify to a clean stretch, and names a period that also has a violation.
func TestADossierMustHaveEveryEpochOfThePeriodThatItNames(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--samples=4", "--vaults=3")
		began := time.Now()
		c.Chat(60)
		c.Settle()
		before := recount.Span{From: began, To: time.Now()}
		c.Settle()
		c.RestartWith("gateway", "--cheat=other-model=1")
		c.WaitAnswer("tap-0", bubble.Request("Hello", 8, false))
		c.Chat(20)
		c.Settle()
		named := recount.Span{From: began, To: time.Now()}
		refused := func(testified, named recount.Span) {
			t.Helper()
			file, _ := export(t, c, testified)
			file = recount.Doctor(t, c.As("office-0"), file, func(p *recount.DossierParts) { *p.Span = named })
			if d, err := recount.ReadDossier(c.Accord(), bytes.NewReader(file)); err == nil {
				t.Errorf("the epochs %+v pass for %+v, as %s", d.Reading.Range, named, d.Standing().Overall)
			} else if !strings.Contains(err.Error(), "is left out") {
				t.Error(err)
			}
		}
		c.Kill("gateway")
		time.Sleep(3 * time.Second)
		refused(before, named)
		refused(before, recount.Span{Last: time.Hour})
		c.Amend(c.SetPolicy("epoch=20s"))
		time.Sleep(90 * time.Second) // A period needs the minute before it too.
		refused(recount.Span{Last: time.Second}, named)
	})
}

func TestAnHonestExportGivesTheLedgersStandingWhateverHasHappened(t *testing.T) {
	longtest.Only(t)
	for name, test := range map[string]struct {
		flag  string
		event func(*bubble.Cluster)
	}{
		"three replicas": {"--replicas=3", func(c *bubble.Cluster) { c.Kill("replica-0") }},
		"six replicas":   {"--replicas=6", func(c *bubble.Cluster) { c.Kill("replica-0"); c.Pause("replica-4") }},
		"a wiped disk":   {"--cheat=other-model=0.1", func(c *bubble.Cluster) { c.Wipe("replica-1"); c.Restart("replica-1") }},
		"a partition":    {"--cheat=withhold=0.1", func(c *bubble.Cluster) { c.Isolate("replica-2") }},
		"replaced keys": {"--cheat=other-model=0.1", func(c *bubble.Cluster) {
			c.Amend(c.NewKey("replica-0", "checker-0", "tap-0", "office-0"))
		}},
		"a successor":      {"--replicas=4", func(c *bubble.Cluster) { c.Succeed(); c.Switch(c.Names()...) }},
		"compute":          {"--accelerators=1", func(*bubble.Cluster) {}},
		"a hiding replica": {"--cheat=hiding-replica", func(c *bubble.Cluster) { c.Kill("tap-1") }},
		"a miscounting one": {"--cheat=miscounting-replica", func(c *bubble.Cluster) {
			c.RestartWith("gateway", "--cheat=other-model")
		}},
		"a framing one": {"--cheat=framing-replica", func(*bubble.Cluster) {}},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--samples=4", "--vaults=3", "--taps=2", test.flag)
				c.Chat(10)
				c.Settle()
				test.event(c)
				time.Sleep(3 * time.Second)
				from, stop := time.Now(), c.StartLoad(bubble.Load{Rate: 20})
				for range 40 { // at every stage of an epoch
					if _, d := export(t, c, recount.Span{Last: time.Second}); time.Since(d.Reading.Read) > 5*time.Second {
						t.Errorf("a new dossier is from %v ago", time.Since(d.Reading.Read))
					}
					time.Sleep(77 * time.Millisecond)
				}
				stop()
				to := time.Now()
				time.Sleep(30 * time.Second)
				for _, span := range []recount.Span{{From: from, To: to}, {To: to}, {To: from.Add(-time.Hour)}} {
					_, d := export(t, c, span)
					if got, want := d.Standing(), c.StandingBetween(span.From, span.To); !reflect.DeepEqual(got, want) {
						t.Errorf("for %+v the dossier gives\n%+v, and the ledger\n%+v", span, got, want)
					}
				}
				if _, d := export(t, c, recount.Span{From: to.Add(time.Hour)}); d.Standing().Overall.InOrder() {
					t.Error("a period that has not begun is compliant")
				}
			})
		})
	}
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
