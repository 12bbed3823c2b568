package checker

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

// This file says whether a customer would send a request again, and when. A front could otherwise refuse everybody once, and
// bypass only those who come back at a time at which no probe does.
//
// A made-up probe has a key of its own, so it can have any habits. A key from a file is secret, and a real key belongs to one
// program. So its probes always do just what their library does, or a front could pick it out by refusing it a few times.

// OpenAI's and Anthropic's libraries try libraryRetries more times. They wait for firstBackoff, and twice as long each time up to
// lastBackoff, less up to a quarter. But they obey a server that asks for a wait. OpenAI's give up if that is over longestObeyed.
const (
	libraryRetries = 2
	firstBackoff   = 500 * time.Millisecond
	lastBackoff    = 8 * time.Second
	longestObeyed  = 2 * time.Minute
)

// retryAfter returns how long the template's customer waits after a failure that followed n others, and whether it then tries again.
func (d probeTemplate) retryAfter(x probeResult, n int) (_ time.Duration, again bool) {
	if d.madeUp {
		return x.pauseBeforeRetry(n), !oneIn(3)
	}
	headers, retries := d.retried(n).Headers, 0
	if d.Retries != nil {
		retries = int(*d.Retries)
	} else if headers[retryCount] != "" {
		retries = libraryRetries
	}
	asked := x.askedWait()
	givesUp := x.header.Get("X-Should-Retry") == "false" || asked > longestObeyed && strings.Contains(headers["User-Agent"], "OpenAI/")
	return cmp.Or(asked, backoff(n)), n < retries && !givesUp
}

// wouldBeRetried reports whether those libraries would send the request again.
func (x probeResult) wouldBeRetried() bool {
	statuses := []int{http.StatusRequestTimeout, http.StatusConflict, http.StatusTooManyRequests}
	return slices.Contains(statuses, x.status) || x.status >= 500 || x.status >= 400 && x.header.Get("X-Should-Retry") == "true" ||
		x.err != nil && !errors.Is(x.err, errNoRoom)
}

// pauseBeforeRetry returns how long a made-up probe waits after a failure that followed n others. It is mostly as those libraries would.
// Other customers have loops of their own, which ignore the server, or obey it for longer.
func (x probeResult) pauseBeforeRetry(n int) time.Duration {
	asked := x.askedWait()
	if oneIn(2) { // Some read only the standard header.
		asked = cmp.Or(probeResult{header: http.Header{"Retry-After": x.header["Retry-After"]}}.askedWait(), asked)
	}
	switch {
	case oneIn(8):
		return anyOf([]time.Duration{0, time.Second, rand.N(lastBackoff), rand.N(time.Minute)})
	case asked > 0 && (asked <= longestObeyed || oneIn(2)):
		return asked
	}
	return backoff(n)
}

func backoff(n int) time.Duration {
	most := min(firstBackoff<<min(n, 8), lastBackoff)
	return most - rand.N(most/4)
}

// askedWait returns the wait that the response's headers ask for, up to an hour, or 0. If they ask for two, it is the one in milliseconds.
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
	return time.Duration(min(waits[0], time.Hour.Seconds()) * float64(time.Second))
}

func oneIn(n int) bool { return rand.N(n) == 0 }

func anyOf[T any](items []T) T { return items[rand.N(len(items))] }
