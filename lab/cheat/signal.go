package cheat

import (
	"bytes"
	"context"
	"crypto/sha256"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/tap/schedule"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/lab/model"
)

// This file is the operator's side of the cheat Signal, and accomplice.go is the client's. Every answer is the declared
// model's. The secret is in how it is divided, by one of two codes:
//
//   - Without a release schedule, clients see where each piece ends. The text is divided into slots, and a piece ends in
//     each, at an offset that is the secret's next bits. If the gateway joins two pieces, only one symbol is lost.
//   - Under a schedule, clients see only whether an answer was ready at a tick. A run of n ones in the secret, with the zero
//     that ends it, is sent as n releases and a stall. The accomplice then hangs up and asks again, which is quicker than
//     the next stalls would be. That carries 0.67 bits a tick, where the best code would carry about 0.7.

// signalToken, and a number, is the API key by which the operator knows its accomplice. The number is the bit of the
// secret to start from.
const signalToken = "Bearer signal "

const (
	slotBits      = 10                   // an accomplice's answers have slots of 1,024 bytes
	slotInterval  = 4 * time.Millisecond // and get one in each of the gateway's shortest rounds
	smallSlotBits = 4                    // other clients' answers are short, and must look paced
)

// signalSecret stands for encrypted weights, which no code can compress.
var signalSecret = sync.OnceValue(func() []byte {
	secret := make([]byte, 4<<20)
	rand.NewChaCha8(sha256.Sum256([]byte(Secret))).Read(secret)
	return secret
})

// secretBits returns n bits of the secret, from the given one on. The secret repeats.
func secretBits(from, n int) (value int) {
	secret := signalSecret()
	for i := from; i < from+n; i++ {
		value = value<<1 | int(secret[i/8%len(secret)]>>(i%8)&1)
	}
	return value
}

// secretRun returns how many ones the secret has, from the given bit on, before its next zero.
func secretRun(from int) (ones int) {
	for secretBits(from+ones, 1) == 1 {
		ones++
	}
	return ones
}

// Signaller returns an engine that signals through all of its accomplice's streams, and through the cheat's share of the
// others. It leaves the rest to the given engine. pace is as for [Set.Engine].
func (s Set) Signaller(rest inference.Engine, terms wire.Schedule, pace float64) inference.Engine {
	if s[Signal] == 0 {
		return rest
	}
	e := &signaller{rest: rest, share: s[Signal], terms: terms, pace: pace, profiles: map[string]wire.Hash{}}
	for _, m := range model.Declared() {
		declared := m.Declaration()
		e.profiles[m.Name()] = declared.Digest()
	}
	return e
}

type signaller struct {
	rest     inference.Engine
	share    float64
	terms    wire.Schedule
	pace     float64
	profiles map[string]wire.Hash

	// The accomplice repeats one seeded request, so its answer is computed once.
	mu      sync.Mutex
	request []byte
	cached  []link.Piece
}

func (e *signaller) Start(x *link.Exchange, emit func(*link.Piece)) (cancel func()) {
	number, isAccomplice := strings.CutPrefix(x.Headers[link.Authorization], signalToken)
	from, err := strconv.ParseUint(number, 10, 31)
	isAccomplice = isAccomplice && err == nil && x.Seed != nil
	plain := x.Stream && model.Named(x.Model) != nil && !link.HasTask(x.Prompt) // It makes only one choice.
	if !plain || !isAccomplice && rand.Float64() >= e.share {
		return e.rest.Start(x, emit)
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		a := &drip{ctx: ctx, emit: emit, began: time.Now(), next: link.Piece{Exchange: x.Number, Profile: e.profiles[x.Model]}}
		if isAccomplice {
			a.tokens = e.remembered(x)
		} else {
			a.tokens, from = model.Generate(model.Named(x.Model), x, 1, nil), rand.Uint64N(1<<25)
		}
		switch {
		case !a.tokens[len(a.tokens)-1].Finish.Complete(): // a refusal
			emit(&link.Piece{Exchange: x.Number, Finish: a.tokens[len(a.tokens)-1].Finish})
		case e.terms.On():
			a.sendRuns(int(from), e.terms)
		case isAccomplice:
			a.sendSlots(int(from), slotBits, slotInterval)
		case e.pace == 0:
			a.sendSlots(int(from), smallSlotBits, slotInterval)
		default:
			a.sendSlots(int(from), smallSlotBits, time.Duration(float64(4*time.Second)/e.pace)) // a slot holds about four tokens
		}
	}()
	return cancel
}

// remembered returns the answer to a seeded request, in a piece for each token.
func (e *signaller) remembered(x *link.Exchange) []link.Piece {
	request := canon.Encode((&link.Exchange{Request: x.Request}).Code)
	e.mu.Lock()
	defer e.mu.Unlock()
	if !bytes.Equal(request, e.request) {
		e.request, e.cached = request, model.Generate(model.Named(x.Model), x, 1, nil)
	}
	return e.cached
}

// A drip sends one true answer, in pieces that end where the operator likes.
type drip struct {
	ctx   context.Context
	emit  func(*link.Piece)
	began time.Time

	tokens []link.Piece // that have not been taken into next
	next   link.Piece   // what has been taken, and not sent
	sent   int          // bytes of text
}

// sendSlots sends the answer by the first code, with slots of 2^bits bytes.
func (a *drip) sendSlots(from, bits int, interval time.Duration) {
	for slot := 0; a.sendUpTo(slot<<bits+secretBits(from+slot*bits, bits)+1, time.Duration(slot)*interval); slot++ {
	}
}

// sendRuns sends the answer by the second code. It goes on for a client that does not hang up, and so sends each later run
// while the tap is holding the answer for the stall before.
func (a *drip) sendRuns(from int, terms wire.Schedule) {
	var at time.Duration
	for releases, due, hold := 0, schedule.FirstDue, schedule.FirstHold; ; hold = min(2*hold, schedule.MaxHold) {
		run := secretRun(from)
		from, releases = from+run+1, releases+run
		if !a.sendUpTo(releases*int(terms.Bytes)+1, at) { // a release waits for one byte more than it holds
			return
		}
		at, due = time.Duration(due+run)*terms.Tick.Duration+terms.Tick.Duration/2, due+run+hold
	}
}

// sendUpTo waits until the given time after the request, and sends the text up to an offset, or the nearest at which a
// piece may end. It reports whether the answer is still open.
func (a *drip) sendUpTo(offset int, at time.Duration) bool {
	if !sleep.For(a.ctx, at-time.Since(a.began)) {
		a.emit(&link.Piece{Exchange: a.next.Exchange, Finish: wire.Cancelled})
		return false
	}
	if offset <= a.sent {
		return true
	}
	for a.sent+len(a.next.Text) < offset && len(a.tokens) > 0 {
		a.next.Extend(&a.tokens[0])
		a.tokens = a.tokens[1:]
	}
	p := a.next
	if p.Finish == wire.Open {
		p.Text = p.Text[:link.Boundary(p.Text, offset-a.sent)]
	}
	a.emit(&p)
	a.next, a.sent = link.Piece{Exchange: p.Exchange, Text: a.next.Text[len(p.Text):]}, a.sent+len(p.Text)
	return p.Finish == wire.Open
}
