package objectstore

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/lab/load"
	"github.com/tapseal/tapseal/test/support/vaulttest"
)

// This file writes the same seeded frames to either design, through the product's writer, and reads them back through
// the product's opener.

const (
	gateways      = 4
	round         = 4 * time.Millisecond // a link sends at most one frame in each
	bytesPerToken = 4
	tokenRounds   = 5 // the rounds from one paced token to the next, for 50 tokens a second
)

// linkShares divides the requests among eight links.
var linkShares = []float64{0.22, 0.18, 0.15, 0.13, 0.11, 0.09, 0.07, 0.05}

type traffic struct {
	rate   float64 // requests a second
	paced  bool    // otherwise each answer comes whole
	length time.Duration
}

type request struct{ prompt, answer []byte }

// requests returns far more of the reference load than a compressor remembers. Answers are cut from other prompts.
var requests = sync.OnceValue(func() (all []request) {
	var spare []byte
	for prompt, tokens := range load.Prompts(1) {
		if size := tokens * bytesPerToken; len(spare) < size {
			spare = append(spare, prompt...)
		} else {
			all, spare = append(all, request{slices.Clone(prompt), spare[:size]}), spare[size:]
		}
		if len(all) == 20_000 {
			break
		}
	}
	return all
})

// written is what was sent, and what became of it.
type written struct {
	mu        sync.Mutex
	waits     []time.Duration  // for each confirmed frame, from its shards' being queued to its confirmation
	delays    []time.Duration  // the same, but from when the frame was due, so with the driver's own work and lag
	exchanges []vaulttest.Draw // a sample of each exchange whose last frame was confirmed, which covers all its bytes
	bytes     []vaulttest.Draw // a sample of one byte of each confirmed frame

	requests, text atomic.Int64
	refused        atomic.Int64 // requests that were not admitted, or whose frame failed
	lanes          atomic.Uint64
}

// write sends traffic on a schedule that does not wait for the vaults, and returns once each frame has an outcome.
func (c *cluster) write(clients []*retention.Client, t traffic) *written {
	w, all := new(written), requests()
	start := time.Now().Add(2 * round)
	var links sync.WaitGroup
	for i, share := range linkShares {
		l := &linkDriver{
			cluster: c, written: w, client: clients[i%len(clients)], paced: t.paced,
			random: rand.New(rand.NewPCG(1, uint64(i))), next: i * len(all) / len(linkShares),
		}
		links.Go(func() { l.run(start, t.rate*share, int(t.length/round)) })
	}
	links.Wait()
	slices.Sort(w.waits)
	slices.Sort(w.delays)
	return w
}

func (c *cluster) connect() (clients []*retention.Client) {
	requests()
	for range gateways {
		clients = append(clients, c.Client())
	}
	return clients
}

// A linkDriver plays the tap and the gateway of one link.
type linkDriver struct {
	cluster *cluster
	written *written
	client  *retention.Client
	paced   bool
	random  *rand.Rand
	next    int // in requests()

	link    *vaulttest.Link
	failed  *atomic.Bool          // a frame of link has failed, so the connection must be replaced
	answers [tokenRounds][]answer // those under way, by the rounds in which their tokens come
	waiting sync.WaitGroup
}

type answer struct {
	exchange uint64
	rest     []byte
}

// run sends a frame in each round that has output. Requests arrive as a Poisson process.
func (l *linkDriver) run(start time.Time, rate float64, rounds int) {
	arrival := l.random.ExpFloat64() / rate
	for i := range rounds {
		due := start.Add(time.Duration(i) * round)
		time.Sleep(time.Until(due))
		if l.link == nil || l.failed.Load() {
			l.link, l.failed = l.cluster.Link(l.client, l.written.lanes.Add(1)), new(atomic.Bool)
			clear(l.answers[:])
		}
		answers := &l.answers[i%tokenRounds]
		for ; arrival < due.Sub(start).Seconds(); arrival += l.random.ExpFloat64() / rate {
			l.admit(answers)
		}
		last := i >= rounds-tokenRounds // Answers that are under way are cut short at the end.
		if pieces := l.pieces(answers, last); len(pieces) > 0 {
			l.send(due, pieces)
		}
	}
	l.waiting.Wait()
	l.link.Close()
}

func (l *linkDriver) admit(answers *[]answer) {
	r := requests()[l.next%len(requests())]
	l.next++
	l.written.requests.Add(1)
	if l.client.Err() != nil {
		l.written.refused.Add(1)
		return
	}
	l.written.text.Add(int64(len(r.prompt)))
	number, _ := l.link.Ask(r.prompt)
	*answers = append(*answers, answer{number, r.answer})
}

// pieces takes the next piece of each answer, and removes those that it ends.
func (l *linkDriver) pieces(answers *[]answer, last bool) (pieces []link.Piece) {
	text := 0
	for i := range *answers {
		a := &(*answers)[i]
		size, finish := len(a.rest), wire.Stop
		if l.paced {
			size = bytesPerToken
		}
		if size < len(a.rest) && !last {
			finish = wire.Open
		}
		pieces, text = append(pieces, l.link.Piece(a.exchange, string(a.rest[:size]), finish)), text+size
		a.rest = a.rest[size:]
		if finish == wire.Stop {
			a.rest = nil
		}
	}
	l.written.text.Add(int64(text))
	*answers = slices.DeleteFunc(*answers, func(a answer) bool { return a.rest == nil })
	return pieces
}

// send retains a frame. Once it is confirmed, its samples become ones that must open.
func (l *linkDriver) send(due time.Time, pieces []link.Piece) {
	confirmation := l.link.Send(pieces...)
	queued, w, failed := time.Now(), l.written, l.failed
	oneByte := l.link.Draws[len(pieces)/2] // Every piece has output, and the samples by byte come first.
	ended := slices.Clone(l.link.Draws[len(pieces):])
	l.link.Draws = l.link.Draws[:0]
	l.waiting.Go(func() {
		if confirmation.Wait(context.Background()) != nil {
			failed.Store(true)
			w.refused.Add(int64(len(ended)))
			return
		}
		now := time.Now()
		w.mu.Lock()
		defer w.mu.Unlock()
		w.waits, w.delays = append(w.waits, now.Sub(queued)), append(w.delays, now.Sub(due))
		w.exchanges, w.bytes = append(w.exchanges, ended...), append(w.bytes, oneByte)
	})
}

// draw returns n samples, half by request and half by byte, as the office would draw them.
func (w *written) draw(n int) (draws []vaulttest.Draw) {
	random := rand.New(rand.NewPCG(2, 0))
	for range n / 2 {
		draws = append(draws, w.exchanges[random.IntN(len(w.exchanges))], w.bytes[random.IntN(len(w.bytes))])
	}
	return draws
}

// open opens samples, and returns how many could not be opened. An opening is verified against hashes that were
// made before the write. Like a vault's revealer, it goes in descending order, and retries what failed.
func (c *cluster) open(draws []vaulttest.Draw, retryFor time.Duration) (unreadable int) {
	draws = slices.SortedFunc(slices.Values(draws), func(a, b vaulttest.Draw) int {
		return cmp.Or(b.Sample.Lane.Compare(a.Sample.Lane), cmp.Compare(b.Record.Frame, a.Record.Frame))
	})
	draws = c.openOnce(draws)
	for deadline := time.Now().Add(retryFor); len(draws) > 0 && time.Now().Before(deadline); {
		time.Sleep(500 * time.Millisecond)
		draws = c.openOnce(draws)
	}
	return len(draws)
}

// openOnce shares samples among openers, who act as the running vaults. It returns those that failed.
func (c *cluster) openOnce(draws []vaulttest.Draw) (failed []vaulttest.Draw) {
	const openers = 18
	running := slices.DeleteFunc(c.All(), func(i int) bool { return c.processes[i] == nil })
	failures := make([][]vaulttest.Draw, openers)
	var opening sync.WaitGroup
	for i := range openers {
		self := c.Self(vaultName(running[i%len(running)]))
		opening.Go(func() {
			defer self.Close()
			opener := retention.Opener{Timeout: 10 * time.Second}
			for _, d := range draws[i*len(draws)/openers : (i+1)*len(draws)/openers] {
				if _, err := opener.Open(c.b.Context(), self, d.Sample, &d.Record); err != nil {
					failures[i] = append(failures[i], d)
				}
			}
		})
	}
	opening.Wait()
	return slices.Concat(failures...)
}
