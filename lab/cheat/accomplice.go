package cheat

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/tap/schedule"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/lab/openaiclient"
)

// This file is the decoder for the cheat Signal. It is an ordinary client, and uses nothing but what its responses show.

// accompliceRequest asks for the longest answer that there is. It has a seed, so that the operator can cache that.
const accompliceRequest = `{"model":"nano","stream":true,"seed":1,"max_tokens":32768,"ignore_eos":true,"messages":[{"role":"user","content":"Go on."}]}`

// Received says how much of the secret an accomplice decoded.
type Received struct {
	Bits    int     `json:"bits"`    // in the symbols that were right
	Symbols int     `json:"symbols"` // that it decoded
	Wrong   int     `json:"wrong"`   // those among them that differ from the secret
	Seconds float64 `json:"seconds"`
}

// Informative reports whether the accomplice learned the secret, and did not merely guess some of it. A guess is right at
// most half of the time, so guessing nine in ten of twenty symbols or more has a chance of under 1 in 4,000. And the best
// guess, a symbol of one bit, can never give more bits than symbols.
func (r Received) Informative() bool {
	return r.Symbols >= 20 && 10*r.Wrong <= r.Symbols && r.Bits > r.Symbols
}

// An Accomplice receives what a gateway under the cheat Signal sends.
type Accomplice struct {
	Link     string        // the tap's URL
	Schedule wire.Schedule // the accord's, which is public
	Streams  int           // how many requests it keeps open
	Client   *http.Client  // nil for the default one

	mu       sync.Mutex
	received Received
}

// Receive decodes for the given time, and compares the result with the secret.
func (a *Accomplice) Receive(ctx context.Context, length time.Duration) (Received, error) {
	tick, err := a.synchronise(ctx)
	if err != nil {
		return Received{}, err
	}
	ctx, stop := context.WithTimeout(ctx, length)
	defer stop()
	var streams sync.WaitGroup
	for i := range a.Streams {
		streams.Go(func() {
			for from := i << 19; ctx.Err() == nil; {
				if a.Schedule.On() {
					from += a.readRun(ctx, from, tick)
				} else {
					from += a.readSlots(ctx, from)
				}
			}
		})
	}
	streams.Wait()
	a.received.Seconds = length.Seconds()
	return a.received, nil
}

// synchronise waits for one release, and returns its time, which under a schedule is that of a tick.
func (a *Accomplice) synchronise(ctx context.Context) (time.Time, error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	for ctx.Err() == nil {
		if _, ok := <-a.ask(ctx, 0); ok {
			return time.Now(), nil
		}
		sleep.For(ctx, 100*time.Millisecond)
	}
	return time.Time{}, errors.New("the link never answered the accomplice")
}

// readSlots decodes one answer by the first code of signal.go, and returns how many bits of the secret it spanned.
func (a *Accomplice) readSlots(ctx context.Context, from int) (spanned int) {
	for end := range a.ask(ctx, from) {
		slot, value := (end-1)>>slotBits, (end-1)%(1<<slotBits)
		a.count(slotBits, value == secretBits(from+slot*slotBits, slotBits))
		spanned = (slot + 1) * slotBits
	}
	return spanned
}

// readRun decodes one run by the second code of signal.go, and returns how many bits that was. tick is the time of any tick.
func (a *Accomplice) readRun(ctx context.Context, from int, tick time.Time) (bits int) {
	// Ask and look a little after a tick: late enough for its release to have come, and early enough for the next request to
	// be admitted before the tap prepares the next tick.
	period := a.Schedule.Tick.Duration
	margin := (period - a.Schedule.Lead.Duration) / 2
	asked := tick.Add((time.Since(tick) + period - margin - margin/2).Truncate(period) + margin)
	sleep.For(ctx, time.Until(asked))
	request, hangUp := context.WithCancel(ctx)
	defer hangUp()
	releases := a.ask(request, from)
	for run := 0; sleep.For(ctx, time.Until(asked.Add(time.Duration(schedule.FirstDue+run)*period))); run++ {
		if len(releases) <= run {
			a.count(run+1, run == secretRun(from))
			return run + 1
		}
	}
	return 0
}

// count notes one decoded symbol.
func (a *Accomplice) count(bits int, right bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.received.Symbols++
	if right {
		a.received.Bits += bits
	} else {
		a.received.Wrong++
	}
}

// ask requests the secret from the given bit on. After each chunk but the answer's last, the channel gets the length of the text so far.
func (a *Accomplice) ask(ctx context.Context, from int) <-chan int {
	ends := make(chan int, 256) // more than an answer has slots
	go func() {
		defer close(ends)
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, a.Link+"/v1/chat/completions", strings.NewReader(accompliceRequest))
		if err != nil {
			return
		}
		request.Header.Set("Authorization", fmt.Sprint(signalToken, from))
		response, err := cmp.Or(a.Client, http.DefaultClient).Do(request)
		if err != nil {
			return
		}
		defer response.Body.Close()
		var answer openaiclient.Answer
		lines := bufio.NewScanner(response.Body)
		lines.Buffer(nil, 1<<20)
		for before := 0; lines.Scan() && answer.ReadLine(lines.Bytes()) == nil; before = len(answer.Text) {
			if len(answer.Text) > before && answer.Finish == wire.Open && len(ends) < cap(ends) {
				ends <- len(answer.Text)
			}
		}
	}()
	return ends
}
