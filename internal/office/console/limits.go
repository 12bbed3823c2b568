package console

import (
	"context"
	"hash/maphash"
	"net/http"
	"net/netip"
	"time"

	"golang.org/x/time/rate"
)

// This file bounds the work that strangers can cause. The office calls the replicas for them under its own key, with
// which it must also draw samples, so a flood of lookups must never use up that key's quota.

// Work is counted in units. One is about the cost of looking up one release: a signature to check, and a record to read.
const (
	requestCost = 1  // of any request, to its caller's allowance alone
	accordCost  = 16 // of sending the accord
	proofCost   = 16 // of verifying a seal, which the proofs of its epoch share

	hintCost = callerRate // of taking a hint, which may be large
	hintRate = 4          // hints a second, from all addresses together

	callerRate = 500  // units a second from one address, with a burst of twice that
	totalRate  = 2000 // likewise from all addresses together

	freeGuesses = 20          // wrong tokens from one address, and then one a minute, before it is slowed
	guessDelay  = time.Second // what each of its tokens then waits

	complaintRate    = 100             // complaints a second; counted apart, so that lookups cannot crowd them out
	modestComplaints = 4               // at once, from one address
	replicaCalls     = 4               // how many lookups may be at the replicas at once
	queueTimeout     = 5 * time.Second // how long a lookup waits to be one of those
)

var errBusy = &refusal{http.StatusTooManyRequests, "Too many requests at once. Try again in a second."}

const callerSlots = 1024

// A sharedLimiter is a token bucket for all callers. It keeps its lower half for the modest ones, who ask for no more than
// an equal share of its rate. So no lasting flood, from any number of addresses, can keep them out.
type sharedLimiter struct {
	*rate.Limiter
	shares [callerSlots]*rate.Limiter
}

// A modest caller may spend modestBurst at once.
func newSharedLimiter(perSecond, modestBurst int) *sharedLimiter {
	s := &sharedLimiter{Limiter: rate.NewLimiter(rate.Limit(perSecond), 2*perSecond)}
	for i := range s.shares {
		s.shares[i] = rate.NewLimiter(s.Limit()/callerSlots, modestBurst)
	}
	return s
}

func (s *sharedLimiter) allow(now time.Time, slot uint64, cost int) bool {
	left := s.TokensAt(now) - float64(cost)
	modest := s.shares[slot].AllowN(now, cost) // Even a request that is refused spends that.
	return (modest || 2*left >= float64(s.Burst())) && s.AllowN(now, cost)
}

// publicLimits are the token buckets of the public routes. They are safe for concurrent use.
type publicLimits struct {
	// Addresses share a fixed number of buckets, so that no number of callers can use up memory. The seed keeps an
	// attacker from choosing whose bucket it shares.
	callers, guessers [callerSlots]*rate.Limiter
	seed              maphash.Seed

	total, complaints *sharedLimiter
	hints             *rate.Limiter
	calls             chan struct{} // holds one element for each lookup at the replicas
	now               func() time.Time
}

func newPublicLimits() *publicLimits {
	l := &publicLimits{
		seed: maphash.MakeSeed(), now: time.Now, calls: make(chan struct{}, replicaCalls),
		total: newSharedLimiter(totalRate, 2*maxLookups), complaints: newSharedLimiter(complaintRate, modestComplaints),
		hints: rate.NewLimiter(hintRate, hintRate),
	}
	for i := range l.callers {
		l.callers[i] = rate.NewLimiter(callerRate, 2*callerRate)
		l.guessers[i] = rate.NewLimiter(rate.Every(time.Minute), freeGuesses)
	}
	return l
}

// allow charges work to the caller, and then to everyone. A caller who is over its own limit costs the others nothing.
func (l *publicLimits) allow(r *http.Request, cost int) bool {
	return l.allowCaller(r, cost) && l.total.allow(l.now(), l.slot(r.RemoteAddr), cost)
}

func (l *publicLimits) allowComplaint(r *http.Request) bool {
	return l.complaints.allow(l.now(), l.slot(r.RemoteAddr), 1)
}

func (l *publicLimits) allowCaller(r *http.Request, cost int) bool {
	return l.bucket(r.RemoteAddr).AllowN(l.now(), cost)
}

// bucket returns a caller's bucket.
func (l *publicLimits) bucket(hostPort string) *rate.Limiter { return l.callers[l.slot(hostPort)] }

// guesses returns the bucket that a caller's wrong guesses at the token are taken from.
func (l *publicLimits) guesses(hostPort string) *rate.Limiter { return l.guessers[l.slot(hostPort)] }

func (l *publicLimits) slot(hostPort string) uint64 {
	return maphash.Comparable(l.seed, callerAt(hostPort)) % uint64(len(l.callers))
}

// callerAt returns who is at an address. An IPv6 caller is known by its /64, because it can use any address in that.
func callerAt(hostPort string) netip.Addr {
	remote, _ := netip.ParseAddrPort(hostPort)
	caller := remote.Addr().Unmap()
	if caller.Is6() {
		caller = netip.PrefixFrom(caller, 64).Masked().Addr()
	}
	return caller
}

// takeTurn waits until a lookup may call the replicas. Unless it fails, the caller must call done afterwards.
func (l *publicLimits) takeTurn(ctx context.Context) (done func(), _ error) {
	ctx, cancel := context.WithTimeout(ctx, queueTimeout)
	defer cancel()
	select {
	case l.calls <- struct{}{}:
		return func() { <-l.calls }, nil
	case <-ctx.Done():
		return nil, errBusy
	}
}
