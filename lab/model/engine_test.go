package model

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/lab/model/hardware"
)

var _ inference.Engine = (*Engine)(nil)

// A call is one exchange as its caller sees it.
type call struct {
	x       *link.Exchange
	cancel  func()
	first   chan struct{} // closed at the first piece
	done    chan struct{} // closed at the last, after which the rest may be read
	whole   link.Piece
	pieces  int
	extents []link.Extent // where each piece ended
}

func start(t *testing.T, e *Engine, x *link.Exchange) *call {
	c := &call{x: x, first: make(chan struct{}), done: make(chan struct{}), whole: link.Piece{Exchange: x.Number}}
	validator := link.NewValidator(&x.Request, 1)
	c.cancel = e.Start(x, func(p *link.Piece) {
		err := validator.Check(p)
		if err != nil || p.Exchange != x.Number {
			t.Errorf("piece %d of exchange %d is %+v: %v", c.pieces, x.Number, p, err)
		}
		c.whole.Extend(p)
		c.pieces++
		c.extents = append(c.extents, c.whole.Extent())
		if c.pieces == 1 {
			close(c.first)
		}
		if p.Finish != wire.Open {
			close(c.done)
		}
	})
	return c
}

// wantReplay waits for the call to end, and checks that a replay is bit-exact.
func (c *call) wantReplay(t *testing.T, reason wire.FinishReason) {
	t.Helper()
	<-c.done
	if c.whole.Finish != reason {
		t.Fatalf("exchange %d ended in %s, want %s", c.x.Number, c.whole.Finish, reason)
	}
	if !matches(t, c.x, &c.whole, c.extents...) {
		t.Fatalf("exchange %d replays differently: %+v", c.x.Number, c.whole)
	}
}

func newEngine(t testing.TB, o Options) *Engine {
	e := NewEngine(o)
	t.Cleanup(e.Close)
	return e
}

// Replay sees none of a batch's other rows, so this test also shows that their content changes nothing.
func TestReplayWithTheRecordedBatchSizesIsBitExact(t *testing.T) {
	for _, o := range []Options{{Workers: 2}, {Workers: 1, Pace: 3000}} {
		e := newEngine(t, o)
		var calls []*call
		for n := range 700 {
			x := exchange([]string{"nano", "nano", "nano", "small"}[n%4], n, 1+n%300)
			x.Stream, x.Temperature = n%3 > 0, float32(n%5)/2
			calls = append(calls, start(t, e, x))
		}
		depths, changing := map[byte]bool{}, 0
		for _, c := range calls {
			c.wantReplay(t, wire.Length)
			first, last := c.whole.Metadata[0]>>hashBits, c.whole.Metadata[c.x.MaxTokens-1]>>hashBits
			depths[first], depths[last] = true, true
			if first != last {
				changing++
			}
			if !c.x.Stream && c.pieces != 1 {
				t.Errorf("an unstreamed answer came in %d pieces", c.pieces)
			}
		}
		if len(depths) < 2 || changing == 0 {
			t.Errorf("%+v: batches were not continuous: depths %v, %d answers changed size", o, depths, changing)
		}
	}
}

func TestOtherRowsContentChangesNothing(t *testing.T) {
	amongst := func(others, slot int) link.Piece {
		e := newEngine(t, Options{Workers: 1})
		w := &worker{engine: e, model: Named("small")}
		var got link.Piece
		for i := range 32 {
			s := &stream{exchange: exchange("small", others+i, 200), emit: func(*link.Piece) {}}
			if i == slot {
				s = &stream{exchange: exchange("small", 0, 200), emit: got.Extend}
			}
			e.admit(0)
			w.enqueue(s)
		}
		for rows := w.join(nil, 1); len(rows) > 0; {
			rows = w.step(rows)
		}
		return got
	}
	a, b := amongst(100, 0), amongst(200, 17)
	if depthClass(a.Metadata[199]>>hashBits) != classOf(32) || !reflect.DeepEqual(a, b) {
		t.Errorf("in batches of 32, got\n%s\nand\n%s", a.Text, b.Text)
	}
}

func TestAStreamComesInRuns(t *testing.T) {
	c := start(t, newEngine(t, Options{}), exchange("small", 0, 10_000))
	c.wantReplay(t, wire.Length)
	if c.pieces < 4 || c.pieces > 2+10_000/shortestRun {
		t.Errorf("10,000 tokens came in %d pieces", c.pieces)
	}
}

func TestACancelledOrAbortedAnswerStillReplays(t *testing.T) {
	e := newEngine(t, Options{Pace: 200})
	cancelled, aborted := start(t, e, exchange("nano", 1, longestAnswer)), start(t, e, exchange("nano", 2, longestAnswer))
	<-cancelled.first
	<-aborted.first
	cancelled.cancel()
	cancelled.wantReplay(t, wire.Cancelled)
	cancelled.cancel()
	e.Close()
	aborted.wantReplay(t, wire.Aborted)
	if late := start(t, e, exchange("nano", 3, 1)); late.whole.Finish != wire.Unavailable {
		t.Errorf("a closed engine answered with %s", late.whole.Finish)
	}
}

func TestAFullEngineRefusesUntilAStreamEnds(t *testing.T) {
	e := newEngine(t, Options{Pace: 100, MaxStreams: 2})
	open := start(t, e, exchange("nano", 1, longestAnswer))
	start(t, e, exchange("small", 2, longestAnswer))
	if c := start(t, e, exchange("nano", 3, 1)); c.whole.Finish != wire.Overloaded {
		t.Errorf("a third stream got %s", c.whole.Finish)
	}
	if c := start(t, e, exchange("large", 4, 1)); c.whole.Finish != wire.Unavailable {
		t.Errorf("an unknown model got %s", c.whole.Finish)
	}
	open.cancel()
	<-open.done
	start(t, e, exchange("nano", 5, 1)).wantReplay(t, wire.Length)
}

func TestLongPromptsHoldUpNoOtherStreamAndAreBounded(t *testing.T) {
	e := newEngine(t, Options{Workers: 1})
	e.readers <- struct{}{} // as if a prompt were taking for ever
	huge := exchange("nano", 1, 5)
	huge.Prompt = make([]byte, 8<<20)
	var waiting []*call
	for range maxUnread / len(huge.Prompt) {
		waiting = append(waiting, start(t, e, huge))
	}
	if c := start(t, e, huge); c.whole.Finish != wire.Overloaded {
		t.Errorf("one long prompt too many got %s", c.whole.Finish)
	}
	start(t, e, exchange("nano", 2, 100)).wantReplay(t, wire.Length)
	<-e.readers
	waiting[0].wantReplay(t, wire.Length)
}

func TestOnlyALongPromptWaitsForTheReadTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newEngine(t, Options{ReadTime: time.Hour})
		for size, want := range map[int]time.Duration{longPrompt: 0, longPrompt + 1: time.Hour} {
			x, began := exchange("nano", size, 5), time.Now()
			x.Prompt = make([]byte, size)
			start(t, e, x).wantReplay(t, wire.Length)
			if took := time.Since(began).Truncate(time.Second); took != want {
				t.Errorf("a prompt of %d bytes took %v", size, took)
			}
		}
	})
}

func TestPacedStreamsAreNeverFasterThanThePace(t *testing.T) {
	for _, pace := range []float64{20, 700, 10_000} {
		e, tokens := newEngine(t, Options{Pace: pace}), int(pace*0.3)
		began := time.Now()
		c := start(t, e, exchange("nano", 0, tokens))
		<-c.done
		least := time.Duration(float64(tokens-newSchedule(pace, began).run) / pace * float64(time.Second))
		if took := time.Since(began); took < least {
			t.Errorf("%d tokens at %v a second took %v", tokens, pace, took)
		}
	}
}

func TestAScheduleKeepsItsPace(t *testing.T) {
	for _, pace := range []float64{0.5, 20, 333, 500, 501, 7777, 1e6} {
		r := newSchedule(pace, time.Time{})
		got := float64(r.run) / (r.turn * time.Duration(r.cohorts)).Seconds()
		if got < pace*0.999 || got > pace*1.001 || r.turn < emitEvery*99/100 || r.turn > 2*emitEvery {
			t.Errorf("pace %v: %+v gives %v", pace, r, got)
		}
	}
}

// BenchmarkEngine keeps a number of answers of 211 tokens open, and reports
// the pieces that each came in. Run it with -benchtime=100000x or more.
func BenchmarkEngine(b *testing.B) {
	for _, c := range []struct {
		pace float64
		open int
	}{{0, 1}, {0, 256}, {20, 100_000}} {
		b.Run(fmt.Sprintf("pace=%v/open=%d", c.pace, c.open), func(b *testing.B) {
			e, x := newEngine(b, Options{Pace: c.pace}), exchange("nano", 0, 211)
			x.Prompt = link.UserPrompt(strings.Repeat("x", 4620-len(link.UserPrompt(""))))
			var (
				pieces atomic.Int64
				all    sync.WaitGroup
				places = make(chan struct{}, c.open)
			)
			b.ReportAllocs()
			for range b.N {
				places <- struct{}{}
				all.Add(1)
				n := int64(0)
				e.Start(x, func(p *link.Piece) {
					n++
					if p.Finish != wire.Open {
						pieces.Add(n)
						<-places
						all.Done()
					}
				})
			}
			all.Wait()
			b.ReportMetric(float64(pieces.Load())/float64(b.N), "pieces/op")
		})
	}
}

// More answers are open than one batch holds, and both models draw on one pool. A slow machine only makes the test pass by more.
func TestAnswersTakeAsLongAsTheHardwareNeedsForWhatTheyEarn(t *testing.T) {
	for _, pace := range []float64{0, 5000} {
		began, earned := time.Now(), uint64(0)
		e := newEngine(t, Options{Pace: pace, Hardware: hardware.New(hardware.Rate)})
		var calls []*call
		for n := range 3 * limitedBatch {
			calls = append(calls, start(t, e, exchange([]string{"nano", "nano", "nano", "small"}[n%4], n, 1+n)))
		}
		for _, c := range calls {
			<-c.done
			profile := Named(c.x.Model).profile()
			earned += uint64(c.whole.Usage.Completion)*profile.TokenWork + uint64(c.whole.Usage.Prompt)*profile.PromptWork
		}
		if took, least := time.Since(began).Seconds(), float64(earned)/hardware.Rate; took < least {
			t.Errorf("at a pace of %v, answers that earn %.3f s took %.3f s", pace, least, took)
		}
		for _, c := range calls {
			c.wantReplay(t, wire.Length)
		}
	}
}

// backlog starts n exchanges on an engine's only worker, while that is held up. It returns the order in which
// they began and ended, as an exchange's number and its negative.
func backlog(t *testing.T, n int, tokens func(n int) int) (order []int) {
	e := newEngine(t, Options{Workers: 1})
	held, queued := make(chan struct{}), make(chan struct{})
	e.Start(exchange("nano", 0, 1), func(*link.Piece) { close(held); <-queued })
	<-held
	var ended sync.WaitGroup
	for i := 1; i <= n; i++ {
		ended.Add(1)
		e.Start(exchange("nano", i, tokens(i)), func(p *link.Piece) {
			if p.Profile != (wire.Hash{}) {
				order = append(order, i)
			}
			if p.Finish != wire.Open {
				order = append(order, -i)
				ended.Done()
			}
		})
	}
	close(queued)
	ended.Wait()
	return order
}

func TestABacklogIsAnsweredInTurn(t *testing.T) {
	running, latest := 0, 0
	for _, n := range backlog(t, 5*limitedBatch, func(n int) int { return 100 + n }) {
		if n < 0 {
			running--
			continue
		}
		running++
		if running > limitedBatch || n != latest+1 {
			t.Fatalf("exchange %d began after %d, with %d running", n, latest, running)
		}
		latest = n
	}
}

func TestLongAnswersDoNotKeepAShortOneWaiting(t *testing.T) {
	const short = limitedBatch + 1
	order := backlog(t, short, func(n int) int {
		if n == short {
			return 10
		}
		return 2 * longAnswer
	})
	if first := order[slices.IndexFunc(order, func(n int) bool { return n < 0 })]; first != -short {
		t.Errorf("exchange %d ended first", -first)
	}
}

func TestEachLinkHasRoomOfItsOwn(t *testing.T) {
	e := newEngine(t, Options{Pace: 5, MaxStreams: 3, Links: 2})
	for n := range 2*e.Capacity() + 1 {
		refused := false
		e.Start(exchange("nano", n, 100), func(p *link.Piece) {
			if p.Finish == wire.Overloaded {
				refused = true
			}
		})
		if refused != (n == 6) {
			t.Errorf("exchange %d: refused is %v", n, refused)
		}
	}
}
