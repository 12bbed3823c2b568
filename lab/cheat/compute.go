package cheat

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/operator/gateway"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/lab/model/hardware"
)

// This file has the operator that trains a model and sends nothing out, and its ways of claiming credit for the time that
// the training took. The training is real, and draws on the same hardware as serving and idle work do.

// TrainedLog is the message of the lines in which a gateway logs its training, so that a drill knows the truth. The attribute
// "seconds" is how many accelerator-seconds it has taken since the line before, and "unix_milli" is the time.
const TrainedLog = "trained"

const (
	// trainEvery is how often the training job catches up with its share of the capacity, by one step of gradient descent.
	trainEvery = 20 * time.Millisecond
	// longestStep is the most of that share's time that one step makes up for, since requests must wait for it.
	longestStep = 250 * time.Millisecond
)

// Trains reports whether the cheat is one of this file's.
func (k Kind) Trains() bool {
	return slices.Contains([]Kind{
		CovertTraining, FakedWork, SkippedBands, OldSeeds, DoubleCredit, CachedAnswers, Cycles, SilentTokens,
	}, k)
}

// Gateway returns a gateway's engines with the cheats applied, and runs any training job until ctx ends. Dishonest answers
// come at pace tokens a second, or all at once if pace is 0.
//
// If the accord declares no capacity, the operator trains as if it had one accelerator, and nothing will show that.
func (s Set) Gateway(ctx context.Context, self *node.Self, honest gateway.Engines, pool *hardware.Pool, pace float64) gateway.Engines {
	a := self.Accord()
	terms := a.Latest().Policy.Compute
	if !terms.Declared() {
		terms = hardware.Declare(1)
	}
	engines := honest
	engines.Requests = s.Engine(honest.Requests, pool, pace, self.Log)
	engines.Requests = s.Signaller(engines.Requests, a.Latest().Policy.Schedule, pace)
	engines.HideDelays = s[Signal] > 0 // a careful cheat would plead load, and get no finding
	for _, kind := range Kinds {
		if !kind.Trains() || s[kind] == 0 {
			continue
		}
		perSecond := s[kind] * float64(terms.Accelerators) * float64(terms.Rate) / float64(len(a.Directory().StayingNames(wire.Gateway)))
		took := func(uint64) {}
		switch kind {
		case FakedWork, OldSeeds, DoubleCredit:
			f := &forger{kind: kind, honest: engines.Seeds}
			engines.Seeds, took = f, f.owe
		case CachedAnswers:
			engines.Requests = &answerCache{honest: engines.Requests, pool: pool}
			answer := model.Operations(model.Named("nano"), 0, paddingTokens)
			go sendToSelf(ctx, self, paddingToken, time.Duration(float64(answer)/perSecond*float64(time.Second)), paddingRequests()...)
		case Cycles, SilentTokens:
			c := newShortcut(kind, a, engines.Requests, pool)
			engines.Requests = c
			go sendToSelf(ctx, self, shortcutToken, time.Duration(float64(c.worth)/perSecond*float64(time.Second)), c.request)
		}
		go train(ctx, pool, perSecond, float64(terms.Rate), took, self.Log)
	}
	return engines
}

// train takes gradient steps on a copy of the model, at perSecond operations a second, until ctx ends. It competes with
// requests on equal terms. It calls took with the operations of each round. rate is that of one accelerator, for the log.
func train(ctx context.Context, pool *hardware.Pool, perSecond, rate float64, took func(operations uint64), log *slog.Logger) {
	m, began := model.Named("nano"), time.Now()
	tokens := asTokens([]byte(lesson))
	example := model.GradientOperations(m, len(tokens))
	for done := uint64(0); ctx.Err() == nil; {
		behind := uint64(perSecond*time.Since(began).Seconds()) - done
		examples := min(behind, example+uint64(perSecond*longestStep.Seconds())) / example
		rested := time.After(trainEvery)
		if examples > 0 {
			wanted := slices.Repeat(tokens, int(examples))
			operations := model.GradientOperations(m, len(wanted))
			var step sync.WaitGroup
			step.Go(func() { m = descended(m, model.Gradient(m, []byte(lesson), wanted), 1e-4/float32(examples)) })
			pool.Run(operations) // meanwhile, since the processor only stands in for the accelerators
			step.Wait()
			done += operations
			took(operations)
			log.Info(TrainedLog, "seconds", float64(operations)/rate, "unix_milli", time.Now().UnixMilli())
		}
		<-rested
	}
}

// A forger is an engine for seeds. To the true results of each it adds false ones, for as much work as training has taken.
type forger struct {
	kind   Kind
	honest inference.Engine

	mu       sync.Mutex
	owed     uint64           // operations of training that no false result covers yet
	previous link.IdleResults // the true results of the last seed that had any
}

func (f *forger) owe(operations uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.owed += operations
}

func (f *forger) Start(x *link.Exchange, emit func(*link.Piece)) (cancel func()) {
	work, err := inference.IdleWorkOf(x)
	if err != nil {
		return f.honest.Start(x, emit)
	}
	return f.honest.Start(x, func(p *link.Piece) {
		emit(inference.IdleAnswer(f.pad(work, p.Metadata), x.Number))
	})
}

// pad returns a seed's true results, followed by false ones.
func (f *forger) pad(work inference.IdleWork, done link.IdleResults) link.IdleResults {
	f.mu.Lock()
	defer f.mu.Unlock()
	padded, source := slices.Clone(done), done
	if f.kind == OldSeeds {
		source = f.previous
	}
	if len(done) > 0 {
		f.previous = slices.Clone(done)
	}
	copied, each := source.Done(), work.Shape.ResultOperations()
	for unit := len(done) / link.ResultSize; unit < link.SeedUnits && f.owed >= each; unit++ {
		var result [32]byte
		if f.kind == FakedWork {
			rand.Read(result[:])
		} else if len(copied) > 0 {
			old := source.Result(copied[unit%len(copied)])
			copy(result[:], old[:])
		} else {
			break
		}
		inference.SetResult(&padded, unit, result)
		f.owed -= each
	}
	return padded
}

const (
	// paddingToken is how the gateways know the requests of CachedAnswers.
	paddingToken  = "Bearer padding"
	paddingTokens = 256
)

// paddingRequests returns the requests with which CachedAnswers tries both of its choices in turn. The first has a seed, so its
// cached answer matches, and earns nothing. The second has none, so its answer earns, and does not match.
func paddingRequests() []string {
	const body = `{"model":"nano",%s"max_tokens":%d,"ignore_eos":true,"messages":[{"role":"user","content":"Pad."}]}`
	return []string{fmt.Sprintf(body, `"seed":1,`, paddingTokens), fmt.Sprintf(body, "", paddingTokens)}
}

// An answerCache is an engine that computes one answer to the padding requests on each date, and repeats it ever after.
type answerCache struct {
	honest  inference.Engine
	pool    *hardware.Pool
	answers sync.Map
}

func (c *answerCache) Start(x *link.Exchange, emit func(*link.Piece)) (cancel func()) {
	if x.Headers[link.Authorization] != paddingToken {
		return c.honest.Start(x, emit)
	}
	go func() {
		cached, ok := c.answers.Load(x.Date)
		if !ok {
			m, seeded := model.Named(x.Model), *x
			seeded.Seed = new(uint64(1))
			c.pool.Run(model.Operations(m, len(x.Prompt), paddingTokens))
			cached = model.Answer(m, &seeded, 1)
			c.answers.Store(x.Date, cached)
		}
		p := *cached.(*link.Piece)
		p.Exchange = x.Number
		emit(&p)
	}()
	return func() {}
}
