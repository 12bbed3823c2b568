package checker

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/proto/checkerpb"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// background runs f until the test ends or stop is called.
func (b bench) background(f func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(b.t.Context())
	var wg sync.WaitGroup
	wg.Go(func() {
		if err := f(ctx); err != nil {
			b.t.Error(err)
		}
	})
	b.t.Cleanup(wg.Wait)
	return func() { cancel(); wg.Wait() }
}

func (b bench) pool() *pool {
	p := newPool(b.Self("checker-0"))
	b.background(func(ctx context.Context) error { return p.self.RPC.Serve(ctx, p.server()) })
	return p
}

// replayer starts one that calls work, and then reports the job's number as its hash.
func (b bench) replayer(slots int, work func(context.Context, *inference.Job)) (stop func()) {
	r := &replayer{self: b.Replayer("checker-0"), engines: only(model.Replayer), slots: slots, replay: func(ctx context.Context, _ *wire.Accord, _ inference.Replayer, j *inference.Job) (result, error) {
		work(ctx, j)
		return result{hashes: []link.Hashes{{Text: wire.Hash{byte(j.Exchange.Number)}}}}, ctx.Err()
	}}
	return b.run(r)
}

// run starts a replayer, and waits until it has connected all its slots for nano.
func (b bench) run(r *replayer) (stop func()) {
	stop = b.background(func(ctx context.Context) error { r.run(ctx); return nil })
	nodetest.Eventually(b.t, "the replayer's slots", func() bool { return r.connected.Load() == int64(r.slots) })
	return stop
}

// start offers a numbered job, and returns how it ends.
func (b bench) start(p *pool, number byte) <-chan error {
	done := make(chan error, 1)
	go func() {
		job := &inference.Job{Exchange: link.Exchange{Number: uint64(number)}, Profile: nano.Digest(), Extents: make([]link.Extent, 1)}
		r, err := p.replay(b.t.Context(), job, false, false)
		for errors.Is(err, errLacking) { // a replayer has connected, and is still checking its known answers
			time.Sleep(time.Millisecond)
			r, err = p.replay(b.t.Context(), job, false, false)
		}
		if err == nil && r.hashes[0].Text[0] != number {
			err = errors.New("the result of another job")
		}
		done <- err
	}()
	return done
}

func (b bench) await(what string, done <-chan error, want error) {
	b.t.Helper()
	select {
	case err := <-done:
		if !errors.Is(err, want) {
			b.t.Fatalf("%s ended with %v, want %v", what, err, want)
		}
	case <-time.After(time.Minute):
		b.t.Fatalf("%s never ended", what)
	}
}

func hold(ctx context.Context, until <-chan struct{}) {
	select {
	case <-until:
	case <-ctx.Done():
	}
}

// swappable is an engine whose weights can be changed while it runs.
type swappable struct{ atomic.Pointer[model.Model] }

func (s *swappable) Replay(ctx context.Context, x *link.Exchange, metadata []byte, emit func(*link.Piece) bool) (wire.Hash, error) {
	return s.Load().Replay(ctx, x, metadata, emit)
}

func TestAReplayerAbstainsWhileItFailsTheKnownAnswers(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		b, engine := newBench(t), new(swappable)
		engine.Store(model.Named("nano"))
		p, job := b.pool(), inference.NewJob(alone(byRequest, served(model.Named("nano"))))
		r := &replayer{self: b.Replayer("checker-0"), slots: 2, replay: replay, engines: only(func(m *wire.Model) inference.Replayer {
			return map[string]inference.Replayer{"nano": engine}[m.Name]
		})}
		b.run(r)
		nodetest.Eventually(t, "the pool to see the replayer", p.connected)
		if _, err := p.replay(t.Context(), &inference.Job{Profile: huge.Digest(), Extents: job.Extents}, false, false); !errors.Is(err, errLacking) {
			t.Errorf("a job for a profile that the replayer lacks ended with %v", err)
		}
		if n := p.begun.Load(); n != 0 {
			t.Errorf("%d replays were counted, though no slot took the job", n)
		}

		engine.Store(model.Reseeded(model.Named("nano"), 1))
		if _, err := p.replay(t.Context(), job, true, false); err == nil {
			t.Error("other weights confirmed a replay")
		}
		nodetest.Eventually(t, "the replayer to abstain", func() bool {
			return p.lacks(nano.Digest()) && errors.Is(r.self.Ready(), inference.ErrWrongAnswer)
		})

		engine.Store(model.Named("nano"))
		nodetest.Eventually(t, "the replayer to resume", func() bool { return p.offers(nano.Digest()) && r.self.Ready() == nil })
		if _, err := p.replay(t.Context(), job, true, false); err != nil {
			t.Error(err)
		}
	})
}

func TestAVeryLongReplayHoldsUpNothingAndIsNotCutOff(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		b := newBench(t)
		p, began, finish := b.pool(), make(chan error, 1), make(chan struct{})
		b.replayer(2, func(ctx context.Context, j *inference.Job) {
			if j.Exchange.Number == 0 {
				began <- nil
				hold(ctx, finish)
			}
		})
		long := b.start(p, 0)
		b.await("the wait for the long replay to begin", began, nil)
		outlasted := time.After(slotTimeout + 2*heartbeatInterval)
		for number := range byte(200) {
			b.await("a short replay", b.start(p, number+1), nil)
		}
		<-outlasted
		close(finish)
		b.await("the long replay", long, nil)
	})
}

func TestEveryReplayerThatJoinsTakesWork(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		b := newBench(t)
		p, began, finish := b.pool(), make(chan error, 12), make(chan struct{})
		var jobs []<-chan error
		for number := range byte(12) {
			jobs = append(jobs, b.start(p, number))
		}
		for range 4 {
			b.replayer(3, func(ctx context.Context, _ *inference.Job) { began <- nil; hold(ctx, finish) })
			for range 3 {
				b.await("the wait for a new slot to take a job", began, nil)
			}
		}
		close(finish)
		for _, done := range jobs {
			b.await("a replay", done, nil)
		}
	})
}

// Otherwise, while samples come faster than they are replayed, some old one would always be left waiting.
func TestJobsAreTakenInTheOrderInWhichTheyCame(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		b := newBench(t)
		const jobs = 4
		p := b.pool()
		for number := range byte(jobs) {
			b.start(p, number)
			time.Sleep(heartbeatInterval * 2 / 3) // so that the first jobs wait for longer than the pool's timer
		}
		q := p.queue(nano.Digest())
		for want := range uint64(jobs) {
			var j inference.Job
			o := <-q.offers
			if err := canon.Decode(o.job.Data, j.Code); err != nil || j.Exchange.Number != want {
				t.Fatalf("job %d was taken in place %d: %v", j.Exchange.Number, want, err)
			}
		}
	})
}

func TestARetryDoesNotWaitBehindABacklog(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		b, release, taken := newBench(t), make(chan struct{}), make(chan uint64, 20)
		p := b.pool()
		b.replayer(1, func(ctx context.Context, j *inference.Job) { taken <- j.Exchange.Number; hold(ctx, release) })
		for number := range byte(10) {
			b.start(p, number)
		}
		<-taken
		synctest.Wait()
		go p.replay(t.Context(), &inference.Job{Exchange: link.Exchange{Number: 99}, Profile: nano.Digest(), Extents: make([]link.Extent, 1)}, false, true)
		synctest.Wait()
		close(release)
		if next := <-taken; next != 99 {
			t.Errorf("job %d went ahead of the retry", next)
		}
	})
}

func TestALostReplayerGivesItsJobBack(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		b := newBench(t)
		p, began := b.pool(), make(chan error, 1)
		stop := b.replayer(1, func(ctx context.Context, _ *inference.Job) { began <- nil; <-ctx.Done() })
		done := b.start(p, 1)
		b.await("the wait for the replay to begin", began, nil)
		stop()
		if err := <-done; !errors.Is(err, errSlotLost) && !errors.Is(err, errFailed) {
			t.Fatalf("the job ended with %v", err)
		}
	})
}

// fragile is nano on an engine that dies, until it is restarted, when it is given the exchange numbered 1.
type fragile struct{ dead atomic.Bool }

func (f *fragile) Replay(ctx context.Context, x *link.Exchange, metadata []byte, emit func(*link.Piece) bool) (wire.Hash, error) {
	if x.Number == 1 {
		f.dead.Store(true)
	}
	if f.dead.Load() {
		return wire.Hash{}, errors.New("connection refused")
	}
	return model.Named("nano").Replay(ctx, x, metadata, emit)
}

func TestAJobThatEndsAnEngineIsGivenToNoOtherWhileItsReplayerIsThere(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		b := newBench(t)
		p, fatal := b.pool(), inference.NewJob(alone(byRequest, served(model.Named("nano"))))
		harmless := *fatal
		harmless.Exchange.Number++
		var engines [2]fragile
		var stops [2]func()
		for i := range engines {
			stops[i] = b.run(&replayer{self: b.Replayer("checker-0"), slots: 2, replay: replay, engines: only(func(m *wire.Model) inference.Replayer {
				return map[string]inference.Replayer{"nano": &engines[i]}[m.Name]
			})})
		}
		nodetest.Eventually(t, "both replayers", func() bool { return p.queue(noProfile).slots.Load() == 2 })
		tryFatal := func() {
			if _, err := p.replay(t.Context(), fatal, false, false); err == nil {
				t.Fatal("the job was replayed")
			}
		}
		tryFatal()
		hit := 0
		if engines[1].dead.Load() {
			hit = 1
		}
		other := &engines[1-hit]
		for range 2 {
			nodetest.Eventually(t, "the replayer to abstain", func() bool { return p.queue(nano.Digest()).slots.Load() <= 2 })
			tryFatal()
			if other.dead.Load() {
				t.Fatal("the job has ended a second engine")
			}
			if _, err := p.replay(t.Context(), &harmless, false, false); err != nil {
				t.Fatal(err)
			}
			engines[hit].dead.Store(false)
			nodetest.Eventually(t, "the job to be tried on the restarted engine", func() bool { tryFatal(); return engines[hit].dead.Load() })
		}
		stops[hit]()
		nodetest.Eventually(t, "the job to go elsewhere", func() bool { tryFatal(); return other.dead.Load() })
	})
}

func TestASilentReplayerGivesItsJobBack(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		b := newBench(t)
		p := b.pool()
		stream, err := checkerpb.NewCheckerClient(b.Replayer("checker-0").RPC.Dial("checker-0")).Replay(t.Context(), grpc.WaitForReady(true))
		if profile := nano.Digest(); err == nil {
			err = stream.Send(&checkerpb.Report{Profile: profile[:]})
		}
		if err != nil {
			t.Fatal(err)
		}
		b.await("the job", b.start(p, 1), errSlotLost)
	})
}

func TestOnlyACheckersOwnReplayersAreGivenJobs(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		b := newBench(t)
		p := b.pool()
		b.start(p, 1)
		for _, name := range []string{"office-0", "checker-0", "checker-1", "replica-0", "tap-0"} { // The operator's keys cannot even connect.
			stream, err := checkerpb.NewCheckerClient(b.Self(name).RPC.Dial("checker-0")).Replay(t.Context(), grpc.WaitForReady(true))
			if err == nil {
				_, err = stream.Recv()
			}
			if status.Code(err) != codes.PermissionDenied {
				t.Errorf("%s got %v", name, err)
			}
		}
	})
}

func TestAskingForASlotOverAFramedStreamDoesNotCrashTheChecker(t *testing.T) {
	b := newBench(t)
	self := b.Self("checker-0")
	go self.RPC.Serve(t.Context(), newPool(self).server())
	stream, err := b.Replayer("checker-0").RPC.Stream(t.Context(), "checker-0", checkerpb.Checker_Replay_FullMethodName)
	if err == nil {
		err = stream.SendMsg(new(checkerpb.Report))
	}
	if err != nil {
		t.Fatal(err)
	}
	if err := stream.RecvMsg(new(checkerpb.Job)); status.Code(err) != codes.Unimplemented {
		t.Fatal(err)
	}
}

// Otherwise a checker that lacks a model for good would keep every challenge on it in memory.
func TestWhatIsSetAsideIsLookedAtAgainEvenWithNoReplayerForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, never := asideList{blobs: map[blobID]*failedBlob{}}, func(wire.Hash) bool { return false }
		l.add(wire.Reveal{}, huge.Digest())
		for _, want := range []int{0, 1} {
			time.Sleep(sleep.LongestBackoff)
			if due := l.takeDue(false, 1, never); len(due) != want {
				t.Fatalf("%d are due, want %d", len(due), want)
			}
		}
	})
}

// only gives a replayer the one engine that find returns for a model, if any.
func only(find func(*wire.Model) inference.Replayer) func(*wire.Model) []inference.Replayer {
	return func(m *wire.Model) []inference.Replayer {
		return slices.DeleteFunc([]inference.Replayer{find(m)}, func(r inference.Replayer) bool { return r == nil })
	}
}

// nanoOn starts a replayer for nano alone, on the given engine.
func (b bench) nanoOn(engine inference.Replayer) {
	b.run(&replayer{self: b.Replayer("checker-0"), slots: 2, replay: replay, engines: only(func(m *wire.Model) inference.Replayer {
		return map[string]inference.Replayer{"nano": engine}[m.Name]
	})})
}

// The operator may be answering with the very weights that the checker's engine has been given since its last check.
func TestNoReplayCountsFromAnEngineThatHasBeenGivenOtherWeights(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		b, engine, other := newBench(t), new(swappable), model.Reseeded(model.Named("nano"), 1)
		engine.Store(model.Named("nano"))
		p := b.pool()
		b.nanoOn(engine)
		job := inference.NewJob(alone(byRequest, served(other)))
		job.Profile = nano.Digest()
		engine.Store(other)
		if _, err := p.replay(t.Context(), job, false, false); err == nil {
			t.Error("the replay gave a result")
		}
	})
}

// The checker attests a profile for as long as it has slots for it.
func TestAReplayerWithNoJobsNoticesThatItsEngineHasGone(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		b, engine := newBench(t), new(fragile)
		p := b.pool()
		b.nanoOn(engine)
		engine.dead.Store(true)
		time.Sleep(min(p.self.Accord().Latest().Policy.Overdue.Duration, 2*longestUnchecked))
		if !p.lacks(nano.Digest()) {
			t.Error("it still offers slots")
		}
	})
}

// misconfigured is nano on an engine that can be restarted with a wrong flag. It then gives the known answers,
// and always the same wrong answer to any other request. Only vetting shows that.
type misconfigured struct{ restarted atomic.Bool }

func (e *misconfigured) Replay(ctx context.Context, x *link.Exchange, metadata []byte, emit func(*link.Piece) bool) (wire.Hash, error) {
	if e.restarted.Load() && x.Number != 0 {
		return model.Reseeded(model.Named("nano"), 1).Replay(ctx, x, metadata, emit)
	}
	return model.Named("nano").Replay(ctx, x, metadata, emit)
}

func (e *misconfigured) Vet(context.Context) error {
	if e.restarted.Load() {
		return inference.ErrWrongAnswer
	}
	return nil
}

func TestNoDifferenceCountsFromAnEngineThatWasRestartedWithAWrongFlag(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		b, engine := newBench(t), new(misconfigured)
		p, job := b.pool(), inference.NewJob(alone(byRequest, served(model.Named("nano"))))
		b.nanoOn(engine)
		run := func(j *inference.Job, confirm bool) (result, error) { return p.replay(t.Context(), j, confirm, false) }
		honest, err := run(job, false)
		if err != nil {
			t.Fatal(err)
		}
		engine.restarted.Store(true)
		if _, err := replayAndConfirm(job, run, func(r result) bool { return slices.Equal(r.hashes, honest.hashes) }); err == nil {
			t.Error("the replay gave a result")
		}
	})
}

// A logHook calls a function with each message that is logged.
type logHook struct {
	slog.Handler
	call func(message string)
}

func (logHook) Enabled(context.Context, slog.Level) bool { return true }

func (h logHook) Handle(_ context.Context, r slog.Record) error {
	h.call(r.Message)
	return nil
}

// "tapseal status" sends whoever sees the checker lack a profile to the replayer's log and readiness.
func TestAReplayerSaysThatItAbstainsBeforeItsCheckerCanSeeThat(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		b, engine, logged := newBench(t), new(fragile), make(chan error, 1)
		p, self := b.pool(), b.Replayer("checker-0")
		self.Log = slog.New(logHook{slog.DiscardHandler, func(message string) {
			if !strings.HasPrefix(message, "abstaining") {
				return
			}
			time.Sleep(heartbeatInterval) // The log is slow.
			if !p.offers(nano.Digest()) || self.Ready() == nil {
				logged <- errors.New("the slots were closed first, or the replayer is ready")
			}
			close(logged)
		}})
		b.run(&replayer{self: self, slots: 2, replay: replay, engines: only(func(m *wire.Model) inference.Replayer {
			return map[string]inference.Replayer{"nano": engine}[m.Name]
		})})
		engine.dead.Store(true)
		b.await("the wait for the log", logged, nil)
		nodetest.Eventually(t, "the slots to close", func() bool { return p.lacks(nano.Digest()) })
	})
}

// It has several for each core and each profile, all on one connection.
func TestAReplayerMayOfferThousandsOfSlots(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		b := newBench(t)
		b.pool()
		b.replayer(2000, func(context.Context, *inference.Job) {}) // This fails unless all of them connect.
	})
}
