package checker

import (
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/parallel"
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
	keysPerTap   = 16 // Beyond that the oldest is forgotten, until a probe sees it again. Each round asks a tap about this many.
)

// tapCertificates has the keys that each tap has confirmed, and not since denied. To lose them only leaves a bypass
// unproven until they are confirmed again. It is safe for concurrent use.
type tapCertificates struct {
	self *node.Self

	mu      sleep.Mutex // held while the file is written
	served  []servedKey // oldest first
	unsaved bool

	// proxies has the keys about which each tap was last asked, and whether they are declared as a proxy's. It is only in memory.
	proxies map[servedKey]bool

	starting sync.WaitGroup // is done once the taps have been asked about the keys in the file, which may since have been replaced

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
	t := &tapCertificates{self: self, proxies: map[servedKey]bool{}, seen: map[servedKey]chan struct{}{}}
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

// confirm asks every tap that has an https link about its keys, until ctx ends. The caller has added one to t.starting.
//
// The operator may watch the tap's wire. So the calls' times, number and sizes are the same whatever probes have seen. It could
// otherwise take one client's connection through a proxy with a new key, and see by the next questions whether that was a probe.
func (t *tapCertificates) confirm(ctx context.Context) {
	started := sync.OnceFunc(t.starting.Done)
	defer started()
	for ctx.Err() == nil {
		next := time.Now().Add(confirmEvery)
		seen, answers := t.takeQuestions()
		byTap := map[string][]*keyAnswer{}
		for _, answer := range answers {
			byTap[answer.tap] = append(byTap[answer.tap], answer)
		}
		var asking sync.WaitGroup
		for tap, answers := range byTap {
			asking.Go(func() { t.ask(ctx, tap, answers) })
		}
		asking.Wait()
		t.record(answers)
		for _, asked := range seen {
			close(asked)
		}
		started()
		sleep.For(ctx, time.Until(next))
	}
}

// A keyAnswer is what a tap says of a key.
type keyAnswer struct {
	servedKey
	given, own, proxy bool
}

// takeQuestions empties t.seen, and returns it with keysPerTap questions for each tap, which have yet to be answered. They are
// about its new keys, and its earlier ones, so that a key which was stolen and replaced is soon forgotten. Random keys fill the rest.
func (t *tapCertificates) takeQuestions() (seen map[servedKey]chan struct{}, questions []*keyAnswer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	seen, t.seen = t.seen, map[servedKey]chan struct{}{}
	known := slices.AppendSeq(slices.Clone(t.served), maps.Keys(seen))
	rand.Shuffle(len(known), func(i, j int) { known[i], known[j] = known[j], known[i] })
	directory := t.self.Accord().Directory()
	for _, tap := range directory.NamesSince(wire.Tap, t.self.Epoch()) {
		if n, _ := directory.Node(tap); !strings.HasPrefix(n.Public, "https:") {
			continue
		}
		keys := map[wire.Hash]bool{}
		for _, s := range known {
			if s.tap == tap && len(keys) < keysPerTap {
				keys[s.key] = true
			}
		}
		for len(keys) < keysPerTap {
			keys[sha256.Sum256([]byte(cryptorand.Text()))] = true
		}
		for key := range keys {
			questions = append(questions, &keyAnswer{servedKey: servedKey{tap, key}})
		}
	}
	return seen, questions
}

// ask fills in a tap's answers. The calls are pinned to the accord's keys, so no forger can answer.
func (t *tapCertificates) ask(ctx context.Context, tap string, answers []*keyAnswer) {
	ctx, cancel := context.WithTimeout(ctx, 2*rpc.AnswerTimeout)
	defer cancel()
	conn := t.self.RPC.DialNew(tap) // A shared one would dial for ever, if a firewall keeps checkers from the tap.
	defer conn.Close()
	says := func(format string, key wire.Hash) (bool, error) {
		question := &healthpb.HealthCheckRequest{Service: fmt.Sprintf(format, key[:])}
		reply, err := healthpb.NewHealthClient(conn).Check(ctx, question)
		return reply.GetStatus() == healthpb.HealthCheckResponse_SERVING, err
	}
	parallel.Each(answers, func(_ int, a *keyAnswer) {
		var errs [2]error
		a.proxy, errs[0] = says(wire.ProxyQuestion, a.key)
		a.own, errs[1] = says(wire.CertificateQuestion, a.key)
		a.given = errors.Join(errs[:]...) == nil
	})
}

// record takes one round's answers. A tap that is silent keeps its keys, since that is when a bypass is likeliest. But a key that
// one tap has given up may be stolen, so it goes for all but those that confirm it now.
func (t *tapCertificates) record(answers []*keyAnswer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	served, proxies := slices.Clone(t.served), map[servedKey]bool{}
	for _, a := range answers {
		proxies[a.servedKey] = a.given && a.proxy || !a.given && t.proxies[a.servedKey]
		if a.given && !a.own && !a.proxy && slices.Contains(t.served, a.servedKey) {
			served = slices.DeleteFunc(served, func(held servedKey) bool { return held.key == a.key })
		}
	}
	for _, a := range answers {
		if !a.given || !a.own && !a.proxy || slices.Contains(served, a.servedKey) {
			continue
		}
		others := slices.DeleteFunc(slices.Clone(served), func(held servedKey) bool { return held.tap != a.tap })
		if len(others) >= keysPerTap {
			served = slices.DeleteFunc(served, func(held servedKey) bool { return held == others[0] })
		}
		served = append(served, a.servedKey)
	}
	t.proxies = proxies
	t.keep(served)
}

// note records that a tap has signed a connection under a key. A new one replaces all its others, since the checker may
// have no way to ask about those. Its own former key may be stolen, so that goes for the other taps too, until they confirm it again.
func (t *tapCertificates) note(tap string, key wire.Hash) {
	t.mu.Lock()
	defer t.mu.Unlock()
	served := t.served
	if s := (servedKey{tap, key}); !slices.Contains(served, s) {
		served = append(slices.DeleteFunc(slices.Clone(served), func(held servedKey) bool {
			replaced := servedKey{tap, held.key}
			return slices.Contains(t.served, replaced) && (held.tap == tap || !t.proxies[replaced])
		}), s)
	}
	t.keep(served)
}

// keep replaces the confirmed keys, and saves them if need be. The caller holds t.mu.
func (t *tapCertificates) keep(served []servedKey) {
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

// isProxy reports whether a tap says that a key is that of a proxy in front of it. If the key is new, it waits until the
// tap has been asked.
func (t *tapCertificates) isProxy(ctx context.Context, tap string, key wire.Hash) bool {
	answer := func() (proxy, asked bool) {
		t.mu.Lock()
		defer t.mu.Unlock()
		proxy, asked = t.proxies[servedKey{tap, key}]
		return proxy, asked
	}
	t.starting.Wait()
	if _, asked := answer(); !asked {
		t.awaitAnswer(ctx, tap, key)
	}
	proxy, _ := answer()
	return proxy
}

// awaitAnswer waits until a tap has been asked about a key.
func (t *tapCertificates) awaitAnswer(ctx context.Context, tap string, key wire.Hash) {
	select {
	case <-t.see(tap, key):
	case <-ctx.Done():
	}
}

// couldConvict reports whether a bypass would have been proved where a tap's link, at the given URL, gave a receipt. If
// the key is new, it waits until the tap has been asked. Plain HTTP has no key, and the standing judges it by the accord.
func (t *tapCertificates) couldConvict(ctx context.Context, tap, link string, key wire.Hash) bool {
	if key == (wire.Hash{}) || t.blame(link, key) == evidence.ProbeBypass {
		return true
	}
	t.awaitAnswer(ctx, tap, key)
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
