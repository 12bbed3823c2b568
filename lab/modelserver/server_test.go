package modelserver

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/engine"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/test/support/sim"
)

func serve(t *testing.T, o Options) (_ *Server, address string) {
	network := sim.NetworkOf(t)
	l, err := network.Add("engine", "").NewProcess().Listen(network.FreeAddr())
	if err != nil {
		t.Fatal(err)
	}
	s := New(o)
	go s.Serve(t.Context(), l)
	return s, l.Addr().String()
}

// start returns a server, and the adapter's client of it with the profile that the adapter has made.
func start(t *testing.T, o Options) (*Server, *engine.Server, *wire.Model) {
	s, address := serve(t, o)
	client, err := engine.NewServer("http://"+address, engine.Options{Network: sim.NetworkOf(t).Add("gateway", "").NewProcess()})
	if err != nil {
		t.Fatal(err)
	}
	m, err := client.Describe(t.Context(), Model)
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Second)
	return s, client, m
}

func chat(prompt string, tokens uint32, seed uint64) *link.Exchange {
	return &link.Exchange{Request: link.Request{
		Model: Model, Prompt: []byte(prompt), MaxTokens: tokens, Temperature: 1, TopP: 1, Seed: &seed, Stream: true,
	}}
}

const hello = `"messages":[{"role":"user","content":"Hello."}]}`

func TestTheAdapterVetsItAndGetsTheModelsOwnAnswers(t *testing.T) {
	for name, o := range map[string]Options{"unpaced": {}, "paced": {Pace: 50, Batch: 4}} {
		t.Run(name, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				_, client, m := start(t, o)
				if err := client.Replayer(m).(inference.Vetter).Vet(t.Context()); err != nil {
					t.Fatal(err)
				}
				for _, f := range []wire.Feature{wire.Tools, wire.ResponseFormat, wire.ReasoningEffort, wire.IgnoreEOS, wire.TopP} {
					if !slices.Contains(m.Accepts, f) {
						t.Errorf("the profile lacks %s", f)
					}
				}
				for _, options := range []string{
					"", `"stop":[" a"," the"],`, `"reasoning_effort":"low",`, `"response_format":{"type":"json_object"},`,
					`"tools":[{"type":"function","function":{"name":"f","parameters":{"properties":{"s":{"type":"string"}}}}}],`,
				} {
					for seed := range uint64(8) {
						x, got := chat("{"+options+hello, 200, seed), new(link.Piece)
						_, err := client.Replayer(m).Replay(t.Context(), x, nil, func(p *link.Piece) bool { got.Extend(p); return true })
						want := model.Answer(model.Named(Model), x, model.MaxBatch)
						if err != nil || !bytes.Equal(got.Text, want.Text) || got.Finish != want.Finish || got.Usage.Completion != want.Usage.Completion {
							t.Errorf("with %s the answer is %q, %s (%v), and not %q, %s", options, got.Text, got.Finish, err, want.Text, want.Finish)
						}
					}
				}
			})
		})
	}
}

// An outcome says how long after it was asked for an answer began and ended.
type outcome struct {
	first, last time.Duration
	err         error
}

func ask(ctx context.Context, r inference.Replayer, tokens uint32) (o outcome) {
	x, began := chat("{"+hello, tokens, 1), time.Now()
	x.IgnoreEOS, o.first = true, -1
	_, o.err = r.Replay(ctx, x, nil, func(*link.Piece) bool {
		o.last = time.Since(began)
		if o.first < 0 {
			o.first = o.last
		}
		return true
	})
	return o
}

func TestABatchKeepsItsPaceAndOthersWaitOrAreRefused(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		const step = 20 * time.Millisecond
		_, client, m := start(t, Options{Pace: 50, Batch: 2, Queue: 2})
		outcomes := make([]outcome, 5)
		var asking sync.WaitGroup
		for i := range outcomes {
			asking.Go(func() { outcomes[i] = ask(t.Context(), client.Replayer(m), 51) })
			time.Sleep(2 * step)
		}
		asking.Wait()
		for i, o := range outcomes[:4] {
			waited := o.first > time.Second-6*step
			if took := o.last - o.first; o.err != nil || waited != (i >= 2) || !waited && o.first > step || took < time.Second-step || took > time.Second {
				t.Errorf("answer %d: %+v", i, o)
			}
		}
		if err := outcomes[4].err; err == nil || !strings.Contains(engine.Explain(err).Error(), errFull.message) {
			t.Errorf("beyond the queue: %v", err)
		}
	})
}

func TestAClientThatHangsUpLeavesTheBatchAndTheQueue(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		s, client, m := start(t, Options{Pace: 50, Batch: 2})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range 5 {
			go ask(ctx, client.Replayer(m), 10_000)
		}
		for _, want := range [][2]int{{2, 3}, {0, 0}} {
			time.Sleep(time.Second)
			synctest.Wait()
			if running, waiting := s.batch.count(); [2]int{running, waiting} != want {
				t.Errorf("%d are running and %d waiting, and not %v", running, waiting, want)
			}
			cancel()
		}
	})
}
