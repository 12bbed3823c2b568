package checker

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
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
)

// This file decides whether output without a receipt was the operator's. A certificate does not show that, since any
// authority can issue a false one. But a tap that signs a connection has served that connection's certificate, whose key is
// therefore the operator's. A proxy can keep every probe's connection from the tap, so the tap is also asked directly.

// certificatesFile is the state file that holds the [tapCertificates].
const certificatesFile = "certificates"

const confirmEvery = 10 * time.Second

// tapCertificates has the key of the certificate that each tap was last seen to serve. To lose them only leaves a bypass
// unproven until a probe reaches a tap again. It is safe for concurrent use.
type tapCertificates struct {
	self *node.Self
	seen sync.Map // from a tap's name to a key under which its link has answered, and that it has yet to be asked about

	mu      sleep.Mutex // held while the file is written
	served  []servedKey
	unsaved bool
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
	t := &tapCertificates{self: self}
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

// confirm asks the taps about the keys in t.seen, until ctx ends. It keeps its own time, so as not to give a probe away.
func (t *tapCertificates) confirm(ctx context.Context) {
	for sleep.For(ctx, confirmEvery) {
		var asking sync.WaitGroup
		for tap, key := range t.seen.Range {
			t.seen.Delete(tap)
			asking.Go(func() { t.ask(ctx, tap.(string), key.(wire.Hash)) })
		}
		asking.Wait()
	}
}

// ask notes a key if the tap says that it serves it. The call is pinned to the accord's keys, so no forger can answer.
func (t *tapCertificates) ask(ctx context.Context, tap string, key wire.Hash) {
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerTimeout)
	defer cancel()
	conn := t.self.RPC.DialNew(tap) // A shared one would dial for ever, if a firewall keeps checkers from the tap.
	defer conn.Close()
	question := &healthpb.HealthCheckRequest{Service: fmt.Sprintf(wire.CertificateQuestion, key[:])}
	if reply, _ := healthpb.NewHealthClient(conn).Check(ctx, question); reply.GetStatus() == healthpb.HealthCheckResponse_SERVING {
		t.note(tap, key)
	}
}

// note records that a tap serves a certificate with the given key.
func (t *tapCertificates) note(tap string, key wire.Hash) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.unsaved && slices.Contains(t.served, servedKey{tap, key}) {
		return
	}
	t.served = append(slices.DeleteFunc(t.served, func(s servedKey) bool { return s.tap == tap }), servedKey{tap, key})
	err := t.self.Save(certificatesFile, canon.Encode(t.code))
	if err != nil && !t.unsaved {
		t.self.Log.Warn("cannot save which certificates the taps serve", "error", err)
	}
	t.unsaved = err != nil
}

// blame returns the outcome of a probe that got output without a receipt from the link at the given URL, under a
// certificate with the given key. Such output is proof against the operator only if nobody else could have sent it.
func (t *tapCertificates) blame(link string, key wire.Hash) evidence.ProbeOutcome {
	t.mu.Lock()
	defer t.mu.Unlock()
	taps := t.self.Accord().NamesSince(wire.Tap, t.self.Epoch())
	isATaps := func(s servedKey) bool { return s.key == key && slices.Contains(taps, s.tap) }
	u, err := url.Parse(link)
	if slices.ContainsFunc(t.served, isATaps) || err == nil && net.ParseIP(u.Hostname()).IsLoopback() {
		return evidence.ProbeBypass
	}
	return evidence.ProbeUnproven
}
