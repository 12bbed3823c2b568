package recount

import (
	"context"
	"crypto/sha256"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// A fake is a replica with one archived epoch, which it may lie about.
type fake struct {
	pb.UnimplementedReplicaServer
	summary *evidence.Summary // nil to leave the epoch out
	bundle  *evidence.Bundle
	delay   time.Duration // of its listing
	refuses atomic.Bool   // to list epochs
	fetches atomic.Int32
	watches [][]byte
	late    [][]byte // votes
}

func (f *fake) Incidents(context.Context, *pb.Cursor) (*pb.Facts, error) {
	return &pb.Facts{Facts: f.late}, nil
}

func (f *fake) Observations(context.Context, *pb.Cursor) (*pb.Facts, error) {
	if f.watches == nil {
		return nil, status.Error(codes.Unknown, "this replica has not begun to watch the links")
	}
	return &pb.Facts{Facts: f.watches}, nil
}

func (f *fake) Status(context.Context, *pb.StatusRequest) (*pb.Progress, error) {
	return &pb.Progress{}, nil
}

func (f *fake) Epochs(context.Context, *pb.Cursor) (*pb.Facts, error) {
	time.Sleep(f.delay)
	if f.refuses.Load() {
		return nil, status.Error(codes.InvalidArgument, "an epoch has been erased")
	}
	if f.summary == nil {
		return &pb.Facts{}, nil
	}
	return &pb.Facts{Facts: [][]byte{wire.Marshal(f.summary)}}, nil
}

func (f *fake) Bundle(_ *pb.Epoch, out grpc.ServerStreamingServer[pb.Data]) error {
	f.fetches.Add(1)
	for part := range slices.Chunk(wire.Marshal(f.bundle), 1<<18) {
		if err := out.Send(&pb.Data{Data: part}); err != nil {
			return err
		}
	}
	return nil
}

// serve runs replica-0, which answers first and which the edit may turn into a liar, and an honest replica-1.
// The third replica is down, so a reader always hears those two.
func serve(t testing.TB, c *nodetest.Cluster, edit func(*fake)) (fakes []*fake) {
	truth := wire.Marshal(c.MismatchedEpoch())
	for i, name := range []string{"replica-0", "replica-1"} {
		f := &fake{bundle: new(evidence.Bundle), delay: time.Duration(i) * 20 * time.Millisecond}
		if err := wire.Unmarshal(truth, f.bundle); err != nil {
			t.Fatal(err)
		}
		f.summary = f.bundle.Count(c.Accord)
		f.summary.Bundle = sha256.Sum256(truth)
		if i == 0 && edit != nil {
			edit(f)
			c.Sign(f.bundle, name)
		}
		if f.summary != nil {
			c.Sign(f.summary, name)
		}
		self := c.Self(name)
		server := self.RPC.Server(rpc.Access{
			pb.Replica_Status_FullMethodName: wire.Roles, pb.Replica_Epochs_FullMethodName: wire.Roles, pb.Replica_Bundle_FullMethodName: wire.Roles,
			pb.Replica_Incidents_FullMethodName: wire.Roles, pb.Replica_Observations_FullMethodName: wire.Roles,
		})
		pb.RegisterReplicaServer(server, f)
		listener, err := self.Machine.Listen(self.Node().Addr)
		if err != nil {
			t.Fatal(err)
		}
		var running sync.WaitGroup
		running.Go(func() { server.Serve(listener) })
		t.Cleanup(func() { server.Stop(); running.Wait() })
		fakes = append(fakes, f)
	}
	return fakes
}

func wantMismatches(t testing.TB, c *nodetest.Cluster, cacheFile string) {
	t.Helper()
	epochs, err := NewReader(c.Self("office-0"), cacheFile).Epochs(t.Context(), 1)
	if err != nil || len(epochs) != 1 {
		t.Fatalf("%d epochs: %v", len(epochs), err)
	}
	samples := c.Accord.Latest().Policy.Samples
	if e := epochs[0]; e.Verdicts() != (evidence.Verdicts{Challenges: samples, Mismatch: samples}) || e.Totals != (wire.Totals{Exchanges: 1, Bytes: 100}) {
		t.Errorf("the epoch has %+v and %+v", e.Verdicts(), e.Totals)
	}
	if votes := epochs[0].Participation; slices.ContainsFunc(votes, func(p evidence.Participation) bool { return p.Votes != samples }) {
		t.Errorf("the votes are %+v", votes)
	}
}

func callThemMatches(s *evidence.Summary) {
	for _, v := range []*evidence.Verdicts{&s.ByRequest, &s.ByByte} {
		v.Match, v.Mismatch = v.Mismatch, 0
	}
}

func dropVotes(b *evidence.Bundle) {
	for i := range b.Challenges {
		b.Challenges[i].Votes = nil
	}
}

func TestOneLyingReplicaChangesNoCount(t *testing.T) {
	for name, lie := range map[string]func(*fake){
		"it miscounts":            func(f *fake) { callThemMatches(f.summary) },
		"it inflates the traffic": func(f *fake) { f.summary.Totals.Exchanges = 1e9 },
		"it leaves the epoch out": func(f *fake) { f.summary = nil },
		"it denies the draw":      func(f *fake) { f.summary.Drawn, f.summary.Bundle = false, wire.Hash{} },
		"it denies the votes":     func(f *fake) { f.summary.Participation, f.summary.Bundle = nil, wire.Hash{}; dropVotes(f.bundle) },
		"it withholds the votes":  func(f *fake) { f.summary.Reveals++; dropVotes(f.bundle) },
		"it leaves out third votes": func(f *fake) {
			for i, challenge := range f.bundle.Challenges {
				f.bundle.Challenges[i].Votes = challenge.Votes[:2]
			}
		},
		"it forges the votes": func(f *fake) {
			f.summary.Reveals++
			for _, challenge := range f.bundle.Challenges {
				for i := range challenge.Votes {
					challenge.Votes[i].Reason = evidence.Replayed
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				c := nodetest.New(t, nil)
				serve(t, c, lie)
				wantMismatches(t, c, filepath.Join(t.TempDir(), "cache"))
			})
		})
	}
}

// A liar can silence the honest replicas.
func TestALiarThatAloneAnswersCannotLeaveAnEpochOutUnnoticed(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := nodetest.New(t, nil)
		serve(t, c, func(f *fake) { f.summary = nil })[1].refuses.Store(true)
		c.ServeBundle("replica-2", nil)
		epochs, err := NewReader(c.Self("office-0"), "").Epochs(t.Context(), 1)
		if err == nil {
			t.Errorf("the reader shows %d epochs, and no error", len(epochs))
		}
	})
}

func TestCountsThatNobodyCanProveAreAnError(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := nodetest.New(t, nil)
		serve(t, c, func(f *fake) { callThemMatches(f.summary); dropVotes(f.bundle) })
		epochs, err := NewReader(c.Self("office-0"), "").Pinned("replica-0").Epochs(t.Context(), 1)
		if err == nil || len(epochs) != 1 || epochs[0].Verdicts().Match > 0 || epochs[0].Closed() {
			t.Errorf("got %+v, and the error %v", epochs, err)
		}
	})
}

// A liar can erase an epoch's evidence. The reader then has no seal, and so only a replica's word for the epoch's date.
func TestTheDateOfAnEpochWithoutEvidenceMovesNoViolationIntoAnotherPeriod(t *testing.T) {
	start := time.Now().Add(-3 * time.Hour)
	hour := func(h float64) time.Time { return start.Add(time.Duration(h * float64(time.Hour))) }
	for name, date := range map[string]time.Time{"a year ahead": start.AddDate(1, 0, 0), "a year behind": start.AddDate(-1, 0, 0)} {
		t.Run(name, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				c := nodetest.New(t, nil)
				for _, f := range serve(t, c, func(f *fake) { f.summary.Time, f.summary.Participation = date, nil }) {
					f.bundle = new(evidence.Bundle)
				}
				epochs, err := NewReader(c.Self("office-0"), "").Epochs(t.Context(), 1)
				if err == nil || len(epochs) != 1 {
					t.Fatalf("got %d epochs, and the error %v", len(epochs), err)
				}

				// That epoch lasted an hour, and so did two more. The second of the three has a mismatch.
				r := &Reading{Read: hour(3), Observed: Observed{At: hour(3)}, Epochs: append(epochs,
					&evidence.Summary{Epoch: 2, Time: hour(2), Length: time.Hour, Drawn: true, ByByte: evidence.Verdicts{Challenges: 1, Mismatch: 1}},
					&evidence.Summary{Epoch: 3, Time: hour(3), Length: time.Hour, Drawn: true, ByByte: evidence.Verdicts{Challenges: 1, Match: 1}},
				)}
				for i := range r.Epochs {
					sheet := &evidence.Timesheet{Epoch: uint64(i + 1), Start: hour(float64(i)), End: hour(float64(i + 1)),
						Certified: true}
					sheet.Length, r.Observed.Timeline = time.Hour, append(r.Observed.Timeline, sheet)
				}
				for i, want := range []standing.Compliance{standing.ComplianceUnconfirmed, standing.NotCompliant, standing.ComplianceUnconfirmed} {
					s := r.StandingBetween(c.Accord, hour(float64(i)+0.25), hour(float64(i)+0.75), "Evidence is missing.")
					if s.Overall != want {
						t.Errorf("a period within epoch %d is %s, want %s: %s", i+1, s.Overall, want, s.Because)
					}
				}
			})
		})
	}
}

func TestAnArchivedEpochIsVerifiedOnceAndOnlyTheReaderCanCacheIt(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := nodetest.New(t, nil)
		fakes := serve(t, c, nil)
		file := filepath.Join(t.TempDir(), "cache")
		read := func(what string, wantFetch bool) {
			t.Helper()
			wantMismatches(t, c, file)
			if fetched := fakes[0].fetches.Swap(0)+fakes[1].fetches.Swap(0) > 0; fetched != wantFetch {
				t.Errorf("with %s, fetching the bundle was %v", what, fetched)
			}
		}
		read("no cache", true)
		read("a cache", false)

		if err := os.Truncate(file+".0000000001.counts", 100); err != nil {
			t.Fatal(err)
		}
		read("a torn file", true)
		read("a whole record in a file that was torn", false)

		planted := *fakes[0].summary
		callThemMatches(&planted)
		file += ".planted"
		newCache(c.Self("replica-0"), file).put(&planted)
		read("a count that another party planted", true)
	})
}

func TestAMeasurementThatOneReplicaSkipsIsStillRead(t *testing.T) {
	measured := func(lane uint64, replicas ...string) wire.Fact {
		var in *evidence.Incident
		for _, name := range replicas {
			in = in.With(evidence.IncidentOf(&evidence.Measurement{Topic: evidence.Topic{Cause: evidence.TapSilent, Number: lane}, Signed: wire.Signed{Signer: name}}))
		}
		return in
	}
	var before, after Reading
	before.deriveFindings(new(Reading), []*listing{{replica: "liar", incidents: []wire.Fact{measured(1, "liar", "honest"), measured(2, "liar")}, cursor: 99}}, 2)
	if lone := before.incidents.Get(measured(2, "liar").Key()); lone != nil {
		t.Errorf("the reader keeps %+v", lone)
	}
	after.deriveFindings(&before, []*listing{{replica: "liar", cursor: 99}, {replica: "honest", incidents: []wire.Fact{measured(2, "liar", "honest")}, cursor: 2}}, 2)
	if len(before.undated) != 1 || len(after.undated) != 2 || before.cursors["honest"] != 0 ||
		after.cursors["honest"] != 2 {
		t.Errorf("got %+v, and then %+v", before, after)
	}
}

// An export must not depend on which replica answers first.
func TestTheFullestBundleIsExported(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := nodetest.New(t, nil)
		serve(t, c, func(f *fake) { dropVotes(f.bundle) })
		client := ledger.New(c.Self("office-0"))
		for range c.Accord.Replicas() {
			client.AskAnother()
			if b, err := client.Bundle(t.Context(), 1); err != nil || !b.Count(c.Accord).Closed() {
				t.Errorf("the bundle lacks votes; the error is %v", err)
			}
		}
	})
}

// BenchmarkAnEpoch reads an epoch of 3,000 samples for the first time, and a year of hourly counts from the cache.
func BenchmarkAnEpoch(b *testing.B) {
	c := nodetest.New(b, nil, func(terms *wire.Terms) { terms.Policy.Samples = 3000 })
	summary := *serve(b, c, nil)[0].summary
	b.Run("verified", func(b *testing.B) { // use -benchtime 1x, since package wire remembers valid signatures
		for b.Loop() {
			wantMismatches(b, c, filepath.Join(b.TempDir(), "cache"))
		}
	})
	self, file := c.Self("office-0"), filepath.Join(b.TempDir(), "cache")
	year := newCache(self, file)
	for summary.Epoch = 1; summary.Epoch <= 365*24; summary.Epoch++ {
		year.put(new(summary))
	}
	b.Run("cached-year", func(b *testing.B) {
		for b.Loop() {
			for epoch := range uint64(365 * 24) {
				if year.load(epoch+1) == nil {
					b.Fatalf("epoch %d is missing", epoch+1)
				}
			}
		}
	})
}

// A checker can sign two votes on one challenge. A count that was made before the archive may have the one that the bundle lacks.
func TestAFinalCountIsThatOfTheArchivedBundle(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := nodetest.New(t, nil)
		fakes, early := serve(t, c, nil), c.MismatchedEpoch()
		rival := &early.Challenges[0].Votes[2]
		rival.Reason = evidence.Replayed
		c.Sign(rival, rival.Signer)
		known := early.Count(c.Accord)
		hints := []hint{{"replica-0", fakes[0].summary}, {"replica-1", fakes[1].summary}}
		final, err := NewReader(c.Self("office-0"), "").recountOne(t.Context(), known, hints, len(hints))
		if err != nil || !final.Archived() || len(known.Findings) != len(final.Findings)+1 {
			t.Errorf("the findings were %v, and in the end are %v: %v", known.Findings, final.Findings, err)
		}
	})
}
