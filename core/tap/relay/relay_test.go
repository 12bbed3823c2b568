package relay

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// A rig is a real relay that holds the example's draw, between a vault's client and three replicas that the test plays.
// Those say that they have stored whatever is submitted, but report a reveal only when the test tells them to.
type rig struct {
	example
	t     *testing.T
	relay *Relay
	nodes *nodetest.Cluster
	vault *ledger.Client
	logs  atomic.Int64 // bytes that the tap has logged

	mu        sync.Mutex
	standby   wire.Standby // the latest
	calls     int          // of StandBy
	submitted [][]byte     // the blobs
	revealed  map[string]wire.ChallengeSet
	settled   map[string]uint64
	unfetched map[string]bool
	verdicts  map[string][]byte   // of epoch 1
	lost      map[string][]string // the blobs that each replica asks for
	frozen    uint64
	silent    string // a replica that answers no standby
	withheld  uint64 // how many later epochs are drawn, whose draws no replica hands out
}

func (r *rig) Write(p []byte) (int, error) { r.logs.Add(int64(len(p))); return len(p), nil }

type fakeReplica struct {
	pb.UnimplementedReplicaServer
	*rig
	name string
}

func (f fakeReplica) StandBy(_ context.Context, req *pb.Data) (*pb.StandByReply, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.name == f.silent {
		return nil, errors.New("cut off")
	}
	f.calls++
	_ = wire.Unmarshal(req.Data, &f.standby)
	progress := &pb.Progress{Published: 1 + f.withheld, Drawn: 1 + f.withheld, Settled: f.settled[f.name], Frozen: f.frozen}
	return &pb.StandByReply{
		Progress: progress, Prompt: true, Unfetched: f.unfetched[f.name],
		Revealed: map[uint64][]byte{1: f.revealed[f.name]}, LostOpening: uint64(min(len(f.lost[f.name]), 1)),
	}, nil
}

func (f fakeReplica) Submit(_ context.Context, req *pb.Submission) (*pb.Results, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.submitted = append(f.submitted, req.Blobs...)
	return &pb.Results{Results: slices.Repeat([]*pb.Result{{Code: pb.Result_STORED}}, len(req.Facts))}, nil
}

func (f fakeReplica) Verdicts(_ context.Context, req *pb.Epoch) (*pb.Data, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	list := &wire.VerdictList{Epoch: req.Epoch, Reasons: f.verdicts[f.name]}
	f.nodes.Sign(list, f.name)
	return &pb.Data{Data: wire.Marshal(list)}, nil
}

func newRig(t *testing.T, edits ...func(*wire.Policy)) *rig {
	c := nodetest.New(t, nil, func(terms *wire.Terms) {
		terms.Policy.Overdue.Duration = time.Second
		for _, edit := range edits {
			edit(&terms.Policy)
		}
	})
	r := &rig{example: newExample(c.Accord), t: t, vault: ledger.New(c.Self("vault-0")), revealed: map[string]wire.ChallengeSet{}, settled: map[string]uint64{}}
	r.nodes = c
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, name := range c.Accord.Replicas() {
		self := c.Self(name)
		srv := self.RPC.Server(rpc.Access{
			pb.Replica_StandBy_FullMethodName: {wire.Tap}, pb.Replica_Submit_FullMethodName: {wire.Tap},
			pb.Replica_Verdicts_FullMethodName: {wire.Tap}, pb.Replica_Lost_FullMethodName: {wire.Tap},
		})
		pb.RegisterReplicaServer(srv, fakeReplica{rig: r, name: name})
		running.Go(func() { self.RPC.Serve(t.Context(), srv) })
	}
	tap := c.Self("tap-0")
	tap.Log = slog.New(slog.NewTextHandler(r, &slog.HandlerOptions{Level: slog.LevelDebug}))
	r.relay = New(tap)
	r.relay.draws[1] = r.draw
	running.Go(func() { r.relay.Run(t.Context()) })
	r.eventually("the tap to offer the draw", func() bool { return r.standby.Offers(1) })
	return r
}

// eventually waits for a condition, which it tests under r.mu.
func (r *rig) eventually(what string, done func() bool) {
	r.t.Helper()
	nodetest.Eventually(r.t, what, func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return done()
	})
}

// after makes a change under r.mu, and waits until each replica could have told the tap a few times.
func (r *rig) after(change func()) {
	r.mu.Lock()
	change()
	from := r.calls
	r.mu.Unlock()
	r.eventually("a few rounds of calls", func() bool { return r.calls >= from+12 })
}

// handIn retries for as long as the tap is busy, and returns its answer.
func (r *rig) handIn(openings ...[]byte) (err error) {
	nodetest.Eventually(r.t, "the tap to answer", func() bool {
		_, err = r.vault.HandIn(r.t.Context(), 1, time.Minute, openings...)
		return err == nil || errors.Is(err, quorum.ErrRejected)
	})
	return err
}

var all = wire.ChallengeSet{0xff}

func TestAnUnsoundOpeningLeavesNoTraceAndStopsNoClock(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r := newRig(t)
		other := *r.whole
		other.Answer.Text = []byte("weights!")
		for _, data := range [][]byte{
			nil, []byte("weights"), append(r.honest(), 0),
			encode(map[uint32]*link.Opening{byRequest: &other}),
			encode(map[uint32]*link.Opening{inNeighbour: r.first}),
			encode(map[uint32]*link.Opening{99: r.whole}),
		} {
			if err := r.handIn(data); !errors.Is(err, quorum.ErrRejected) {
				t.Errorf("%q got %v", data, err)
			}
		}
		r.after(func() {})
		r.mu.Lock()
		defer r.mu.Unlock()
		if len(r.submitted) > 0 || r.standby.Waiting != 0 || r.logs.Load() > 0 {
			t.Errorf("the tap posted %d blobs, logged %d bytes and says %+v", len(r.submitted), r.logs.Load(), r.standby)
		}
	})
}

// The replica that took the opening may have lied. Until a majority bears it out, the tap keeps the deadline from
// running, posts the same bytes again, and at last stops serving.
func TestAnOpeningIsTakenOnceAndPostedUntilAMajorityHoldsIt(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r := newRig(t)
		if err := r.handIn(r.honest(), r.honest()); err != nil {
			t.Fatal(err)
		}
		r.after(func() { r.revealed["replica-0"] = all })
		r.eventually("the tap to post again, and say that it waits", func() bool { return len(r.submitted) >= 2 && r.standby.Waiting == 1 })
		r.eventually("the tap to stop serving", func() bool { return r.relay.Err() != nil })
		if revealed, _ := r.vault.Revealed(t.Context(), 0, 1); wire.ChallengeSet(revealed.GetRevealed()[1]).Has(byRequest) {
			t.Error("the vault was told that the opening is safe, on one replica's word")
		}

		r.after(func() { r.revealed["replica-1"] = all })
		r.eventually("the tap to serve again", func() bool { return r.standby.Waiting == 0 && r.relay.Err() == nil })
		if err := r.handIn(r.honest()); err != nil {
			t.Fatal(err)
		}
		r.after(func() {})
		if revealed, err := r.vault.Revealed(t.Context(), 0, 1); err != nil || !wire.ChallengeSet(revealed.GetRevealed()[1]).Has(byRequest) {
			t.Errorf("the vault was not told that the opening is safe: %v", err)
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		if blobs := len(slices.CompactFunc(r.submitted, bytes.Equal)); blobs != 1 {
			t.Errorf("the tap posted %d different blobs", blobs)
		}
	})
}

// A replica counts an epoch's deadline only while a tap offers its draw (P7).
func TestATapOffersNoDrawThatItCouldNotFetch(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.after(func() { r.withheld = 1 })
		r.eventually("the tap to stop serving", func() bool { return r.relay.Err() != nil })
		r.mu.Lock()
		defer r.mu.Unlock()
		if !r.standby.Offers(1) || r.standby.Offers(2) {
			t.Errorf("the tap holds only the first of two draws, and says %+v", r.standby)
		}
	})
}

func TestATapSaysThatItsDrawIsFetchedOnlyWhileAVaultAsksAboutIt(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.after(func() {})
		r.mu.Lock()
		if !r.standby.Unfetched {
			t.Error("the deadline runs before any vault has called")
		}
		r.mu.Unlock()
		nodetest.Eventually(t, "the tap to say that the draw is fetched", func() bool {
			r.vault.Revealed(t.Context(), 0, 1)
			return !r.relay.statement().Unfetched
		})
		r.eventually("the tap to notice that the vault has gone", func() bool { return r.relay.statement().Unfetched })
		if r.logs.Load() > 0 {
			t.Error("the vault's comings and goings are in the tap's log")
		}
	})
}

func TestATapSaysThatADrawIsGivenUpOnlyWhileAVaultDoes(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r := newRig(t)
		for _, givenUp := range []uint64{0, 1, 0} {
			for range 12 {
				r.vault.Revealed(t.Context(), givenUp, 1)
				time.Sleep(wire.StandbyEvery)
			}
			if s := r.relay.statement(); s.GivenUp != givenUp {
				t.Errorf("a vault has given up epoch %d, and the tap says %+v", givenUp, s)
			}
		}
	})
}

// A vault gives a slow tap more time. An outage of the replicas must not look like that, or it would later wait long at a bad tap.
func TestOnlyATapThatWasSentOpeningsIsCalledSlow(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r := newRig(t)
		if _, err := r.vault.HandIn(t.Context(), 2, time.Second, r.honest()); err == nil || errors.Is(err, ledger.ErrSlowTap) {
			t.Errorf("when no tap has the draw, the vault gets %v", err)
		}
		r.relay.checking <- struct{}{}
		if _, err := r.vault.HandIn(t.Context(), 1, time.Second, r.honest()); !errors.Is(err, ledger.ErrSlowTap) {
			t.Errorf("when the tap is busy with other openings, the vault gets %v", err)
		}
	})
}

func TestATapStopsServingWhileAMajoritySaysThatNobodyFetchesTheDraw(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.after(func() { r.unfetched = map[string]bool{"replica-0": true} })
		for range 3 { // for longer than Overdue
			r.after(func() {})
		}
		if err := r.relay.Err(); errors.Is(err, ErrUnfetched) {
			t.Error("one replica stopped the link")
		}
		r.after(func() { r.unfetched["replica-1"] = true })
		r.eventually("the tap to stop serving", func() bool { return errors.Is(r.relay.Err(), ErrUnfetched) })
		r.after(func() { clear(r.unfetched) })
		r.eventually("the tap to serve again", func() bool { return r.relay.Err() == nil })
	})
}

// Vaults prune what is settled.
func TestOneReplicaCannotTellTheVaultsThatAnEpochIsSettled(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.after(func() { r.settled["replica-0"] = 1 })
		if status, err := r.vault.Status(t.Context()); err != nil || status.Settled != 0 || status.Drawn != 1 {
			t.Errorf("the vault heard %+v, %v", status, err)
		}
		r.after(func() { r.settled["replica-2"] = 1 })
		if _, err := r.vault.Await(t.Context(), func(s quorum.Status) bool { return s.Settled == 1 }); err != nil {
			t.Error(err)
		}
	})
}

// A tap that died with an opening at this point would look to the replicas like one that had offered nothing. They would
// give the vault no time to hand the opening in again, while another tap's standbys ran the clock (P7).
func TestATapTakesNoOpeningBeforeAMajorityHasHeardItsOffer(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, nil)
	e, tap := newExample(c.Accord), New(c.Self("tap-0"))
	tap.draws[1] = e.draw
	hear := func(replica string, offered uint64) {
		tap.learn(replica, reply{&pb.StandByReply{Progress: &pb.Progress{Drawn: 1}}, time.Now().Add(time.Hour), offered, nil})
	}
	hear("replica-0", 1)
	for offered := range uint64(2) {
		hear("replica-1", offered)
		nodetest.Eventually(t, "the tap to take the opening", func() bool {
			_, err := service{Relay: tap}.Open(t.Context(), &pb.Openings{Epoch: 1, Openings: [][]byte{e.honest()}})
			return err == nil || offered == 0
		})
		if taken := uint64(len(e.draw.postings)); taken != offered {
			t.Fatalf("the tap holds %d openings after %d replicas of 3 have heard its offer", taken, 1+offered)
		}
	}
}

// A vault forgets a sample when it hears of a match, and a lying replica could then keep a mismatch from being explained.
func TestVerdictsAreBelievedOnlyFromAMajority(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		const pending, match, differs = 0, 1, 2
		r := newRig(t)
		for _, step := range []struct{ first, others, want byte }{{match, pending, pending}, {match, differs, differs}} {
			r.after(func() {
				r.verdicts = map[string][]byte{}
				for _, name := range r.relay.self.Accord().Replicas() {
					r.settled[name], r.verdicts[name] = 1, []byte{step.others}
				}
				r.verdicts["replica-0"] = []byte{step.first}
			})
			judgments, err := r.vault.Judgments(t.Context(), 1, 2)
			got := judgments.Verdicts
			if err != nil || len(got) != 1 || len(got[1]) != 1 || byte(got[1][0]) != step.want {
				t.Errorf("when one replica says %d and the others %d, a vault hears %v, %v", step.first, step.others, got, err)
			}
		}
	})
}

// A vault keeps a user's text until it hears of the match. The verdict may come late, or the vault may have been away.
func TestAVaultHearsOfAVerdictHoweverOldItsEpoch(t *testing.T) {
	for name, frozen := range map[string]uint64{"the checkers were away": 0, "the vault was": 2 * verdictsKept} {
		t.Run(name, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				r := newRig(t)
				epoch, within := uint64(1), 5*time.Second
				if frozen > 0 {
					epoch, within = verdictsKept-10, 15*time.Second
				}
				r.after(func() {
					r.verdicts, r.frozen = map[string][]byte{}, frozen
					for _, name := range r.relay.self.Accord().Replicas() {
						r.settled[name], r.verdicts[name] = 2*verdictsKept, []byte{1}
					}
				})
				time.Sleep(within)
				if got, err := r.vault.Judgments(t.Context(), epoch); len(got.Verdicts[epoch]) != 1 {
					t.Errorf("the vault hears %v, %v", got, err)
				}
			})
		})
	}
}

// On slow disks each opening waits for seconds, and another is always waiting.
func TestATapServesWhileItsOpeningsAreRecordedSlowly(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r := newRig(t, func(p *wire.Policy) { p.Overdue.Duration = 5 * time.Second })
		r.relay.update(func() {
			for index := range uint32(len(r.draw.Samples)) {
				r.draw.postings = append(r.draw.postings, &posting{blob: []byte{1}, indexes: []uint32{index}, taken: time.Now()})
			}
		})
		var revealed wire.ChallengeSet
		for index := range uint32(len(r.draw.Samples)) {
			time.Sleep(3 * time.Second)
			if err := r.relay.Err(); err != nil {
				t.Fatalf("after %d openings: %v", index, err)
			}
			revealed.Add(index)
			r.after(func() {
				r.revealed["replica-0"], r.revealed["replica-1"] = slices.Clone(revealed), slices.Clone(revealed)
			})
		}
	})
}

// Replicas count no time towards a miss, not even towards the day after which they need no vault's word, unless a tap offers the draw.
func TestOnlyAMajoritysWordThatAnEpochWasSettledStopsItsDeadline(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r := newRig(t)
		show := func(signers ...string) {
			r.relay.noteShown("vault-0", canon.Encode(r.nodes.Reminder(1, 1, signers...).Code))
		}
		show("vault-0", "vault-1")
		show("replica-0", "tap-0")
		show("replica-0", "replica-0")
		show("replica-0")
		if s := r.relay.statement(); !s.Offers(1) {
			t.Errorf("a vault has stopped its own deadline: %+v", s)
		}
		show("replica-0", "replica-1")
		if s := r.relay.statement(); s.Offers(1) {
			t.Errorf("the deadline still runs: %+v", s)
		}
		r.eventually("the tap to stop serving", func() bool { return r.relay.Err() != nil })
		r.after(func() { r.settled["replica-0"], r.settled["replica-1"] = 1, 1 }) // It was only behind another tap.
		r.eventually("the tap to serve again", func() bool { return r.relay.Err() == nil })
	})
}

func TestOneReplicaThatLagsIsNotTakenForDisksThatWentBack(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.after(func() { r.settled["replica-0"], r.silent = 1, "replica-2" })
		r.relay.noteShown("vault-0", canon.Encode(r.nodes.Reminder(1, 1).Code))
		r.eventually("the tap to stop serving", func() bool { return r.relay.Err() != nil })
		if !r.relay.Memory.Reminder().IsEmpty() {
			t.Error("the tap passes on what a vault chose")
		}
	})
}
