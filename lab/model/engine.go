package model

import (
	"cmp"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/monitor"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/lab/model/hardware"
)

const (
	// MaxBatch is the most exchanges in one batch. Each is called a row, and gets one token in each step.
	MaxBatch = 256

	// A prompt of more than longPrompt bytes is read in a goroutine of its own, so that it does not delay a
	// worker's batch. So is one that is not plain, since even a short schema can take milliseconds.
	longPrompt = 32 << 10

	// maxUnread bounds the bytes of long prompts that wait to be read.
	maxUnread = 512 << 20

	// An unpaced worker answers limitedBatch exchanges at a time, and the others wait their turn. Sharing its time among
	// them all would finish none sooner, and would waste the work on those whose clients gave up. It would also cut every
	// answer into many small pieces, and so make each dearer to deliver just when there is a backlog.
	limitedBatch = 32
	// On the CPU, an answer that has reached longAnswer tokens gives up its place and runs beside the others, so that a few
	// long ones cannot keep the rest waiting.
	longAnswer = 1024
	// On limited hardware there is one worker for each model, and up to limitedQueue exchanges wait for each accelerator.
	limitedQueue = 256
)

// Options configure an Engine. The zero value serves the declared models as fast as it can.
type Options struct {
	Models     []*Model // default: Declared() and Retrained()
	Pace       float64  // tokens a second for each stream, which is an exchange in progress; 0 for no limit
	MaxStreams int      // beyond this, exchanges are refused; default 4,096, or 524,288 if paced
	Links      int      // how many links share the engine, each of which may have MaxStreams; default 1
	Workers    int      // for each model; default three quarters of GOMAXPROCS, so that I/O never queues behind them
	Metrics    *monitor.Metrics

	// ReadTime is how long a prompt of more than longPrompt bytes waits before its first token, as in a real engine.
	ReadTime time.Duration

	// Hardware limits how fast all the models together can work. If it is nil, only the CPU does.
	Hardware *hardware.Pool
	// Percent, if set, returns the share of Hardware that the engine may use: see [wire.Compute.EnginePercent].
	Percent func() int64
	// Accord, if set, lets the engine also serve each declared profile that differs from a model's only in the hardware
	// that it names. A test can then have any number of profiles.
	Accord func() *wire.Accord
}

// An Engine is an inference.Engine that serves models with continuous batching: exchanges can join and leave a
// batch between any two steps. It is safe for concurrent use.
//
// A streamed answer's first token is emitted at once, and later tokens are emitted several at a time. An
// unstreamed answer is emitted as one piece. Every exchange gets a last piece, which has a finish reason.
// [Model.Replay] can reproduce any prefix of an exchange's pieces.
type Engine struct {
	pools      map[wire.Hash][]*worker // by profile
	profiles   map[string]wire.Hash    // by name, for an exchange that did not come through a tap
	accord     func() *wire.Accord     // may be nil
	hardware   *hardware.Pool
	percent    func() int64 // may be nil
	maxStreams int64        // of all links together
	links      int64
	readTime   time.Duration
	crowd      int64 // a batch for each worker of a model
	fill       int64 // how many streams a worker takes before the next worker is used

	waiting atomic.Int64  // given to a worker, and not yet stepped
	streams atomic.Int64  // admitted and not yet ended
	unread  atomic.Int64  // bytes of long prompts not yet read
	readers chan struct{} // a semaphore that limits how many long prompts are read at once
	refused atomic.Int64

	closing sync.RWMutex // keeps admit from adding to open once Close has set closed
	closed  atomic.Bool
	open    sync.WaitGroup // counts streams
	stop    chan struct{}
}

// NewEngine starts an engine's workers. Close stops them.
func NewEngine(o Options) *Engine {
	if o.Hardware.Limited() && o.Pace == 0 {
		o.Workers, o.Links = cmp.Or(o.Workers, 1), 1 // the queue is the hardware's, however many links feed it
		o.MaxStreams = cmp.Or(o.MaxStreams, limitedQueue*int(math.Ceil(o.Hardware.Rate()/hardware.Rate)))
	}
	workers := cmp.Or(o.Workers, max(1, runtime.GOMAXPROCS(0)*3/4))
	e := &Engine{
		pools:      map[wire.Hash][]*worker{},
		profiles:   map[string]wire.Hash{},
		accord:     o.Accord,
		hardware:   o.Hardware,
		percent:    o.Percent,
		readTime:   o.ReadTime,
		maxStreams: int64(cmp.Or(o.MaxStreams, 1<<12)),
		crowd:      int64(workers * limitedBatch),
		fill:       4,
		readers:    make(chan struct{}, (workers+1)/2),
		stop:       make(chan struct{}),
	}
	if o.Pace > 0 {
		// Fill each worker with as many streams as make 40,000 tokens a second, which keeps it about a
		// tenth busy.
		e.maxStreams, e.fill = int64(cmp.Or(o.MaxStreams, 1<<19)), max(e.fill, int64(40_000/o.Pace))
	}
	e.links = int64(max(o.Links, 1))
	e.maxStreams *= e.links
	o.Metrics.Counter("model_refused_total", "Exchanges refused because the model had no room.", monitor.Of(e.refused.Load))
	o.Metrics.Gauge("model_streams", "Exchanges that the model is answering.", monitor.Of(e.streams.Load))
	o.Metrics.Gauge("model_unread_bytes", "Bytes of long prompts waiting to be read.", monitor.Of(e.unread.Load))

	if o.Models == nil {
		o.Models = builtIn()
	}
	origin := time.Now()
	for _, m := range o.Models {
		profile := m.profile()
		digest := profile.Digest()
		e.profiles[m.name] = digest
		for range workers {
			w := &worker{engine: e, model: m, profile: digest, wake: make(chan struct{}, 1)}
			e.pools[digest] = append(e.pools[digest], w)
			if o.Pace > 0 {
				go w.runPaced(newSchedule(o.Pace, origin))
			} else {
				go w.run()
			}
		}
		profile.Accepts = wire.Features // as accords declare it that were made before it had tasks
		e.pools[profile.Digest()] = e.pools[digest]
	}
	return e
}

// Capacity returns how many exchanges each link may have in the engine at once.
func (e *Engine) Capacity() int { return int(e.maxStreams / e.links) }

// Crowded reports whether a batch of exchanges is waiting for each worker. Imitated accelerators are never
// crowded: like a real engine, they keep their own queue.
func (e *Engine) Crowded() bool {
	return !e.hardware.Limited() && e.waiting.Load() >= e.crowd
}

// poolOnOtherHardware returns the workers whose profile is m's, apart from its hardware, or nil. m may be nil.
func (e *Engine) poolOnOtherHardware(m *wire.Model) []*worker {
	if m == nil {
		return nil
	}
	profile := m.Profile
	profile.Hardware = Retrained().profile().Hardware // Every built-in model names the same.
	return e.pools[profile.Digest()]
}

// Start implements inference.Engine. The exchange must not change afterwards.
func (e *Engine) Start(x *link.Exchange, emit func(*link.Piece)) (cancel func()) {
	if link.HasTask(x.Prompt) {
		return inference.StartTask(x, emit, e.start)
	}
	return e.start(x, emit)
}

// start is Start for an exchange with one choice.
func (e *Engine) start(x *link.Exchange, emit func(*link.Piece)) (cancel func()) {
	pool := e.pools[x.Profile]
	if x.Profile == (wire.Hash{}) {
		pool = e.pools[e.profiles[x.Model]]
	} else if pool == nil && e.accord != nil {
		pool = e.poolOnOtherHardware(e.accord().Profile(x.Profile))
	}
	refusal, unread := wire.Unavailable, 0
	if len(x.Prompt) > longPrompt || !link.PlainPrompt(x.Prompt) {
		unread = len(x.Prompt)
	}
	switch {
	case pool == nil:
	case !fits(x.Prompt):
		refusal = wire.ContextTooLong
	default:
		refusal = e.admit(unread)
	}
	if refusal != wire.Open {
		emit(&link.Piece{Exchange: x.Number, Finish: refusal})
		return func() {}
	}

	w := e.choose(pool)
	w.load.Add(1)
	piece := link.Piece{Exchange: x.Number, Profile: cmp.Or(x.Profile, w.profile)}
	s := &stream{exchange: x, emit: emit, streamed: x.Stream, piece: piece}
	s.retracesChoice = len(x.Retrace) > 0 && link.HasTask(x.Prompt)
	if unread == 0 {
		w.enqueue(s)
	} else {
		go func() {
			e.readers <- struct{}{}
			if s.cancelled.Load() { // the worker will only end it
				s.exchange = new(link.Exchange)
			}
			s.begin(w.model)
			<-e.readers
			e.unread.Add(-int64(unread))
			if unread > longPrompt {
				time.Sleep(e.readTime)
			}
			w.enqueue(s)
		}()
	}
	return func() { s.cancelled.Store(true) }
}

// admit reserves room for an exchange that adds so many bytes to the prompts that wait for a reader. If there
// is room it returns wire.Open, which means "not finished". Otherwise it returns the finish reason with
// which to refuse the exchange.
func (e *Engine) admit(unread int) wire.FinishReason {
	e.closing.RLock()
	defer e.closing.RUnlock()
	if e.closed.Load() {
		return wire.Unavailable
	}
	if reserve(&e.streams, 1, e.maxStreams) {
		if unread == 0 || reserve(&e.unread, int64(unread), maxUnread) {
			e.open.Add(1)
			return wire.Open
		}
		e.streams.Add(-1)
	}
	e.refused.Add(1)
	return wire.Overloaded
}

func reserve(used *atomic.Int64, n, limit int64) bool {
	if used.Add(n) > limit {
		used.Add(-n)
		return false
	}
	return true
}

// choose returns the worker for a new stream. It fills the first workers first, so that streams form
// batches and few workers need to wake. Once every worker has e.fill streams, it picks the least loaded.
func (e *Engine) choose(pool []*worker) *worker {
	best, least := pool[0], e.maxStreams
	for _, w := range pool {
		load := w.load.Load()
		if load < e.fill {
			return w
		}
		if load < least {
			best, least = w, load
		}
	}
	return best
}

// Close ends every open exchange as Aborted, and refuses later ones.
// When it returns, no worker will call emit again.
func (e *Engine) Close() {
	e.closing.Lock()
	first := !e.closed.Swap(true)
	e.closing.Unlock()
	e.open.Wait()
	if first {
		close(e.stop)
	}
}
