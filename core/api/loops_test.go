package api

import (
	"io"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/nonblock"
	"github.com/tapseal/tapseal/core/openai"
)

// A scripted protocol does what a test says in each turn.
type scripted struct {
	protocol
	onSend    func()
	onReceive func() (unfinished bool)
	refusal   *openai.Error
}

func (p *scripted) listens() bool                { return true }
func (p *scripted) send()                        { p.onSend() }
func (p *scripted) receive() bool                { return p.onReceive() }
func (p *scripted) hangUp()                      {}
func (p *scripted) answer(_ *stream, out output) { p.refusal = out.refusal }

func newScripted(s *server) (*conn, *scripted) {
	p := new(scripted)
	c := &conn{server: s, protocol: p, ended: io.EOF} // so that it reads nothing
	c.socket.Init(nil, 0)
	c.socket.server = s
	return c, p
}

// A scriptedPoller finds whatever the test has queued.
type scriptedPoller struct {
	nonblock.Poller
	arrived      chan func()
	closed       chan struct{}
	polls, waits atomic.Int64
}

func pollScripted(s *server) *scriptedPoller {
	p := &scriptedPoller{arrived: make(chan func(), 1000), closed: make(chan struct{})}
	s.poller, s.polled = p, time.Now()
	go s.poll()
	return p
}

func (p *scriptedPoller) Poll() (found bool) {
	for p.polls.Add(1); len(p.arrived) > 0; found = true {
		(<-p.arrived)()
	}
	return found
}

func (p *scriptedPoller) Wait() bool {
	p.waits.Add(1)
	select {
	case f := <-p.arrived:
		p.arrived <- f
		return true
	case <-p.closed:
		return false
	}
}

// arrive has a new connection get turns of reading, for as long as receive returns true.
func (p *scriptedPoller) arrive(s *server, receive func(*conn) bool) {
	c, script := newScripted(s)
	script.onReceive = func() bool { return receive(c) }
	p.arrived <- func() { c.queueRead(s.polled) }
}

// A flood is connections that always have another millisecond of work.
type flood struct {
	*scriptedPoller
	over  atomic.Bool
	turns atomic.Int64
}

func newFlood(s *server, conns int) *flood {
	f := &flood{scriptedPoller: pollScripted(s)}
	for range conns {
		f.arrive(s, func(*conn) bool {
			f.turns.Add(1)
			for began := time.Now(); time.Since(began) < slice; {
			}
			return !f.over.Load()
		})
	}
	return f
}

func (f *flood) stop() {
	f.over.Store(true)
	close(f.closed)
}

func TestClientsAreLookedAtOnceInASliceWhileRequestsKeepComingAndNeverWhenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServer(nil, Options{})
		p := pollScripted(s)
		defer close(p.closed)
		var longest, claimed atomic.Int64
		send := func(gap time.Duration) (polls, waits int64) {
			time.Sleep(time.Second)
			polls, waits = p.polls.Load(), p.waits.Load()
			for range time.Second / gap {
				sent := time.Now()
				p.arrive(s, func(c *conn) bool {
					longest.Store(max(longest.Load(), int64(time.Since(sent))))
					claimed.Store(max(claimed.Load(), int64(c.w.now.Sub(c.w.came))))
					return false
				})
				time.Sleep(gap)
			}
			time.Sleep(time.Minute)
			return p.polls.Load() - polls, p.waits.Load() - waits
		}
		if polls, _ := send(10 * slice); polls != 100 || longest.Load()+claimed.Load() > 0 {
			t.Errorf("100 requests took %d polls, and waited for %v", polls, time.Duration(longest.Load()))
		}
		if polls, waits := send(slice / 10); polls > 1005 || waits > 5 {
			t.Errorf("10,000 requests took %d polls and %d waits", polls, waits)
		}
		if waited := time.Duration(longest.Load()); waited > slice || time.Duration(claimed.Load()) != slice {
			t.Errorf("they waited for %v, and the backend was told of %v", waited, time.Duration(claimed.Load()))
		}
	})
}

// The flood's turns are counted, and not the time, which a busy machine would stretch.
func TestAFloodKeepsNeitherTheNetworkNorANewClientWaitingOnOneThread(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	near, _ := net.Dial("tcp", l.Addr().String())
	defer near.Close()
	far, _ := l.Accept()
	defer far.Close()
	go io.Copy(far, far)

	s := newServer(nil, Options{})
	f := newFlood(s, 100)
	defer f.stop()
	for f.turns.Load() < 100 {
		time.Sleep(slice)
	}
	served := make(chan struct{})
	for name, wait := range map[string]func(){
		"a message and its echo": func() { near.Write([]byte{1}); near.Read([]byte{0}) },
		"a new client":           func() { f.arrive(s, func(*conn) bool { served <- struct{}{}; return false }); <-served },
	} {
		before := f.turns.Load()
		for range 50 {
			wait()
		}
		if turns := f.turns.Load() - before; turns > 50*5 {
			t.Errorf("%s waits for %d of the flood's turns", name, turns/50)
		}
	}
}

func TestFirstTokensAreWrittenFirstButStarveNoStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServer(nil, Options{})
		var order []byte
		for _, name := range []byte("abcde123") {
			c, p := newScripted(s)
			p.onSend = func() { order = append(order, name) }
			c.queueWrite(name < 'a')
		}
		s.Writers.Flush()
		synctest.Wait()
		if !slices.Equal(order, []byte("1a2b3cde")) {
			t.Errorf("they were written in the order %s", order)
		}
	})
}

func TestWhatIsReleasedTogetherIsWrittenOnceAndOnlyAtTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServer(nil, Options{})
		var writes atomic.Int64
		want := func(n int64, when string) {
			synctest.Wait()
			if got := writes.Load(); got != n {
				t.Errorf("%s: %d writes, want %d", when, got, n)
			}
		}
		c, p := newScripted(s)
		p.onSend = func() { writes.Add(1) }
		c.queueWrite(false)
		c.queueWrite(true)
		want(0, "during a release")
		s.Writers.Flush()
		want(1, "after it")

		slow, script := newScripted(s)
		script.onSend = func() { time.Sleep(slice / 2) }
		slow.queueWrite(false)
		s.Writers.Flush()
		c.queueWrite(false)
		time.Sleep(slice)
		want(1, "during a release, with a writer that was already running")
		s.Writers.Flush()
		want(2, "after that writer had gone")
	})
}

func TestLoopsJoinALongQueueAndLeaveAThreadFree(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	for conns, want := range map[int]int{5: 1, 1000: 3} {
		synctest.Test(t, func(t *testing.T) {
			s := newServer(nil, Options{})
			for range conns {
				c, p := newScripted(s)
				p.onSend = func() { time.Sleep(slice / 10) }
				c.queueWrite(false)
			}
			s.Writers.Flush()
			time.Sleep(slice * 45 / 100)
			synctest.Wait()
			s.Writers.mu.Lock()
			running := s.Writers.running
			s.Writers.mu.Unlock()
			if running != want {
				t.Errorf("%d connections have %d writers", conns, running)
			}
			time.Sleep(time.Second)
		})
	}
}

func TestReadersTakeBreaksUnlessTheyLeaveThreeThreads(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, c := range []struct {
		threads, readers int
		rests            bool
	}{{1, 1, true}, {3, 0, true}, {3, 1, true}, {4, 1, false}, {4, 2, true}, {5, 2, false}, {5, 4, true}} {
		runtime.GOMAXPROCS(c.threads)
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			(&crew{reads: true, running: c.readers}).takeBreak()
			if rested := time.Since(began) > 0; rested != c.rests {
				t.Errorf("%+v: rested is %v", c, rested)
			}
		})
	}
}
