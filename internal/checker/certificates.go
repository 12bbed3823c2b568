package checker

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/standing"
)

// This file decides whether a link answered under a key of the operator's. A certificate does not show that, since any
// authority can issue a false one. The tap must confirm the key: by signing a connection that it served with it, or,
// behind a proxy, when it is asked.
//
// Output without a receipt is concealment only under such a key. So a receipt tests a link only under such a key too,
// or the operator could pass under a key that could never convict it.

// certificatesFile is the state file that holds the [tapCertificates].
const certificatesFile = "certificates"

const (
	confirmEvery = 10 * time.Second
	keysPerTap   = 16 // Beyond that the oldest is forgotten, until a probe sees it again.
)

// tapCertificates has the keys that each tap has confirmed, and not since denied. To lose them only leaves a bypass
// unproven until they are confirmed again. It is safe for concurrent use.
type tapCertificates struct {
	self *node.Self

	mu      sleep.Mutex // held while the file is written
	served  []servedKey // oldest first
	unsaved bool
	proxies map[servedKey]bool // those of served that are declared as a proxy's; it is only in memory
	asked   map[string]bool    // the taps that this process has asked about a key in seen, whether or not they answered

	// seen has the keys under which links have answered, on connections that no tap signed, since the taps were last
	// asked. Each has a channel that is closed once its tap has been.
	seen map[servedKey]chan struct{}
}

type servedKey struct {
	tap string
	key wire.Hash
}

func (t *tapCertificates) code(c *canon.Coder) {
	canon.List(c, &t.served, func(s *servedKey, c *canon.Coder) {
		c.Name(&s.tap)
		s.key.Code(c)
	})
}

func loadTapCertificates(self *node.Self) *tapCertificates {
	t := &tapCertificates{self: self, proxies: map[servedKey]bool{}, asked: map[string]bool{}, seen: map[servedKey]chan struct{}{}}
	body, err := self.Load(certificatesFile)
	if !errors.Is(err, fs.ErrNotExist) && canon.Decode(body, t.code) != nil {
		t.served, t.unsaved = nil, true
	}
	return t
}

// certificateKey returns the hash of the key with which a connection's server proved itself, or zero without TLS.
func certificateKey(state *tls.ConnectionState) wire.Hash {
	if state == nil || len(state.PeerCertificates) == 0 {
		return wire.Hash{}
	}
	return sha256.Sum256(state.PeerCertificates[0].RawSubjectPublicKeyInfo)
}

// see notes that a tap's link has answered under a key. The channel is closed once the tap has been asked about it.
func (t *tapCertificates) see(tap string, key wire.Hash) <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := servedKey{tap, key}
	if t.seen[s] == nil {
		t.seen[s] = make(chan struct{})
	}
	return t.seen[s]
}

// confirm asks the taps about their keys, until ctx ends. It keeps its own time, so as not to give a probe away.
func (t *tapCertificates) confirm(ctx context.Context) {
	for sleep.For(ctx, confirmEvery) {
		seen, byTap := t.takeQuestions()
		var asking sync.WaitGroup
		for tap, keys := range byTap {
			asking.Go(func() { t.ask(ctx, tap, keys) })
		}
		asking.Wait()
		for _, asked := range seen {
			close(asked)
		}
	}
}

// takeQuestions empties t.seen, and returns it with the keys to ask each tap about. Those include its earlier ones, so
// that a key which was stolen and replaced is soon forgotten. A tap with one key and no proxy is asked nothing.
func (t *tapCertificates) takeQuestions() (seen map[servedKey]chan struct{}, byTap map[string][]wire.Hash) {
	t.mu.Lock()
	defer t.mu.Unlock()
	seen, t.seen, byTap = t.seen, map[servedKey]chan struct{}{}, map[string][]wire.Hash{}
	proxied := map[string]bool{}
	for _, s := range t.served {
		byTap[s.tap] = append(byTap[s.tap], s.key)
	}
	for s := range seen {
		proxied[s.tap], t.asked[s.tap] = true, true
		if !slices.Contains(byTap[s.tap], s.key) {
			byTap[s.tap] = append(byTap[s.tap], s.key)
		}
	}
	maps.DeleteFunc(byTap, func(tap string, keys []wire.Hash) bool { return len(keys) == 1 && !proxied[tap] })
	return seen, byTap
}

// ask records what a tap says of some keys. The call is pinned to the accord's keys, so no forger can answer. A tap
// that is silent keeps its keys, since that is when a bypass is likeliest.
func (t *tapCertificates) ask(ctx context.Context, tap string, keys []wire.Hash) {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(len(keys))*rpc.AnswerTimeout)
	defer cancel()
	conn := t.self.RPC.DialNew(tap) // A shared one would dial for ever, if a firewall keeps checkers from the tap.
	defer conn.Close()
	says := func(format string, key wire.Hash) (bool, error) {
		question := &healthpb.HealthCheckRequest{Service: fmt.Sprintf(format, key[:])}
		reply, err := healthpb.NewHealthClient(conn).Check(ctx, question)
		return reply.GetStatus() == healthpb.HealthCheckResponse_SERVING, err
	}
	for _, key := range keys {
		proxy, err := says(wire.ProxyQuestion, key)
		confirmed := proxy
		if err == nil && !proxy {
			confirmed, err = says(wire.CertificateQuestion, key)
		}
		if err != nil {
			return
		}
		t.record(servedKey{tap, key}, confirmed, proxy)
	}
}

// record takes a tap's answer about a key.
func (t *tapCertificates) record(s servedKey, confirmed, proxy bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	served := slices.Clone(t.served)
	if !confirmed {
		served = slices.DeleteFunc(served, func(held servedKey) bool { return held == s })
	} else if !slices.Contains(served, s) {
		others := slices.DeleteFunc(slices.Clone(served), func(held servedKey) bool { return held.tap != s.tap })
		if len(others) >= keysPerTap {
			served = slices.DeleteFunc(served, func(held servedKey) bool { return held == others[0] })
		}
		served = append(served, s)
	}
	t.proxies[s] = proxy
	t.keep(served)
}

// note records that a tap has signed a connection under a key. A new one replaces all its others, since the checker may
// have no way to ask about those.
func (t *tapCertificates) note(tap string, key wire.Hash) {
	t.mu.Lock()
	defer t.mu.Unlock()
	served := t.served
	if s := (servedKey{tap, key}); !slices.Contains(served, s) {
		served = append(slices.DeleteFunc(slices.Clone(served), func(held servedKey) bool { return held.tap == tap }), s)
	}
	t.keep(served)
}

// keep replaces the confirmed keys, and saves them if need be. The caller holds t.mu.
func (t *tapCertificates) keep(served []servedKey) {
	maps.DeleteFunc(t.proxies, func(s servedKey, proxy bool) bool { return !proxy || !slices.Contains(served, s) })
	if !t.unsaved && slices.Equal(served, t.served) {
		return
	}
	t.served = served
	err := t.self.Save(certificatesFile, canon.Encode(t.code))
	if err != nil && !t.unsaved {
		t.self.Log.Warn("cannot save which certificates the taps serve", "error", err)
	}
	t.unsaved = err != nil
}

// isProxy reports whether a tap has said that a key is that of a proxy in front of it.
func (t *tapCertificates) isProxy(tap string, key wire.Hash) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.proxies[servedKey{tap, key}]
}

// hasAsked reports whether this process has had a chance to learn of a tap's proxies.
func (t *tapCertificates) hasAsked(tap string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.asked[tap]
}

// couldConvict reports whether a bypass would have been proved where a tap's link, at the given URL, gave a receipt. If
// the key is new, it waits until the tap has been asked. Plain HTTP has no key, and the standing judges it by the accord.
func (t *tapCertificates) couldConvict(ctx context.Context, tap, link string, key wire.Hash) bool {
	if key == (wire.Hash{}) || t.blame(link, key) == evidence.ProbeBypass {
		return true
	}
	select {
	case <-t.see(tap, key):
	case <-ctx.Done():
	}
	return t.blame(link, key) == evidence.ProbeBypass
}

// blame returns the outcome of a probe that got output without a receipt from the link at the given URL, under a
// certificate with the given key. Such output is proof against the operator only if nobody else could have sent it.
func (t *tapCertificates) blame(link string, key wire.Hash) evidence.ProbeOutcome {
	t.mu.Lock()
	defer t.mu.Unlock()
	taps := t.self.Accord().Directory().NamesSince(wire.Tap, t.self.Epoch())
	isATaps := func(s servedKey) bool { return s.key == key && slices.Contains(taps, s.tap) }
	if slices.ContainsFunc(t.served, isATaps) || standing.OnLoopback(link) {
		return evidence.ProbeBypass
	}
	return evidence.ProbeUnproven
}
