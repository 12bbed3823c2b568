package checker

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"
)

// This file says whether a customer would send a request again, and when. A front could otherwise refuse everybody once, and
// bypass only those who come back at a time at which no probe does.

// OpenAI's and Anthropic's libraries wait for firstBackoff, and twice as long each time up to lastBackoff, less up to a quarter.
// But they obey a server that asks for a wait of up to longestObeyed.
const (
	firstBackoff  = 500 * time.Millisecond
	lastBackoff   = 8 * time.Second
	longestObeyed = time.Minute
)

// wouldBeRetried reports whether those libraries would send the request again.
func (x probeResult) wouldBeRetried() bool {
	statuses := []int{http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests}
	return slices.Contains(statuses, x.status) || x.status >= 500 || x.status >= 400 && x.header.Get("X-Should-Retry") == "true" ||
		x.err != nil && !errors.Is(x.err, errNoRoom)
}

// pauseBeforeRetry returns how long to wait after a failure that followed n others. It is mostly as those libraries would.
// Other customers have loops of their own, which ignore the server, or obey it for longer.
func (x probeResult) pauseBeforeRetry(n int) time.Duration {
	asked := x.askedWait()
	switch {
	case oneIn(8):
		return anyOf([]time.Duration{0, time.Second, rand.N(lastBackoff), rand.N(longestObeyed)})
	case asked > 0 && (asked <= longestObeyed || oneIn(2)):
		return asked
	}
	backoff := min(firstBackoff<<min(n, 8), lastBackoff)
	return backoff - rand.N(backoff/4)
}

// askedWait returns the wait that the response's headers ask for, up to an hour, or 0. If they ask for two, it is either.
func (x probeResult) askedWait() time.Duration {
	var waits []float64 // in seconds
	if ms, err := strconv.ParseFloat(x.header.Get("Retry-After-Ms"), 64); err == nil {
		waits = append(waits, ms/1000)
	}
	if seconds, err := strconv.ParseFloat(x.header.Get("Retry-After"), 64); err == nil {
		waits = append(waits, seconds)
	} else if date, err := http.ParseTime(x.header.Get("Retry-After")); err == nil {
		waits = append(waits, time.Until(date).Seconds())
	}
	waits = slices.DeleteFunc(waits, func(wait float64) bool { return !(wait > 0) }) // It may be NaN.
	if len(waits) == 0 {
		return 0
	}
	return time.Duration(min(anyOf(waits), time.Hour.Seconds()) * float64(time.Second))
}

func oneIn(n int) bool { return rand.N(n) == 0 }

func anyOf[T any](items []T) T { return items[rand.N(len(items))] }
