// Package node is what every role starts from: who it is, the accord, and connections to other nodes.
//
// All connections are mutual TLS, pinned to the keys in the accord. There is no certificate
// authority and no expiry, so no clock matters. A method that names no roles cannot be called.
// A caller from another party has a ration of connections, calls and bytes, so that it cannot starve the rest.
package node

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
)

// Self is one running node. Its methods are safe for concurrent use.
type Self struct {
	Name    string
	Dir     string // holds all of its state; may be missing or old
	Secrets accord.Secrets
	Key     ed25519.PrivateKey
	Log     *slog.Logger
	Metrics *prometheus.Registry
	Bind    string        // where Serve listens, if not at the node's address in the accord
	Drain   time.Duration // how long exchanges under way may run on, once the node is asked to stop

	accord  atomic.Pointer[audit.Accord]
	sealed  atomic.Uint64
	ready   atomic.Pointer[func() error]
	details atomic.Pointer[Details]
	cert    tls.Certificate

	adopting sync.Mutex // keeps a slow reader from replacing the accord with an older one
	standing context.Context
	replace  context.CancelCauseFunc // ends standing
	peers    sync.Map                // a set of *peerConn
	accounts sync.Map                // a caller's name to its *account
	rationed atomic.Int64            // times that a caller was held to its ration

	mu    sync.Mutex
	conns map[string]*grpc.ClientConn
}

// New returns the named node of the accord.
func New(a *audit.Accord, name string, secrets accord.Secrets, dir string, log *slog.Logger) (*Self, error) {
	if n, ok := a.Node(name); !ok {
		return nil, fmt.Errorf("the accord has no node named %q", name)
	} else if n.Key != secrets.Public() {
		return nil, fmt.Errorf("this is not the key that the accord lists for %s", name)
	}
	s := &Self{
		Name: name, Dir: dir, Secrets: secrets, Key: secrets.SigningKey(), Log: log, Drain: 5 * time.Second,
		Metrics: prometheus.NewRegistry(), conns: map[string]*grpc.ClientConn{},
	}
	s.accord.Store(a)
	s.standing, s.replace = context.WithCancelCause(context.Background())
	var err error
	s.cert, err = selfSigned(s.Key)
	return s, err
}

// Accord returns the accord, with every amendment that the node has heard of.
func (s *Self) Accord() *audit.Accord { return s.accord.Load() }

// Epoch returns the open epoch, or an earlier one if the node has not heard of the last seals.
func (s *Self) Epoch() uint64 { return s.sealed.Load() + 1 }

// SetSealed tells the node of the last seal.
func (s *Self) SetSealed(epoch uint64) { s.sealed.Store(epoch) }

// Node returns the node's own entry in the accord.
func (s *Self) Node() audit.Node {
	n, _ := s.Accord().Node(s.Name)
	return n
}

// Sign signs a statement in place.
func (s *Self) Sign(st audit.Statement) { audit.Sign(s.Accord(), st, s.Name, s.Key) }

// SetReady tells the node how to find out whether its role is being served, and if not, why.
func (s *Self) SetReady(ready func() error) { s.ready.Store(&ready) }

// Details is what a role says about its health, beyond whether it is ready.
type Details struct {
	// Note returns a line for /readyz to print while the node is ready.
	Note func() string
	// Answer answers a yes or no question from any node of the accord, which names it as the service of a gRPC health check.
	Answer func(question string) bool
}

// SetDetails tells the node how to find its role's details.
func (s *Self) SetDetails(d Details) { s.details.Store(&d) }

// Ready returns nil if the node is serving its role.
func (s *Self) Ready() error {
	if ready := s.ready.Load(); ready != nil {
		return (*ready)()
	}
	return errors.New("starting")
}

// Gauge registers a metric named tapseal_<name>, which is read when it is scraped.
func (s *Self) Gauge(name, help string, read func() float64) {
	s.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Namespace: "tapseal", Name: name, Help: help}, read))
}

// Stage registers a histogram named tapseal_<name>_seconds, and returns the
// function that adds to it the time since a piece of work began.
func (s *Self) Stage(name, help string) func(began time.Time) {
	h := prometheus.NewHistogram(prometheus.HistogramOpts{
		Namespace: "tapseal", Name: name + "_seconds", Help: help, Buckets: prometheus.ExponentialBuckets(125e-6, 2, 16),
	})
	s.Metrics.MustRegister(h)
	return func(began time.Time) { h.Observe(time.Since(began).Seconds()) }
}

// Close closes the connections that Dial made.
func (s *Self) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, conn := range s.conns {
		conn.Close()
	}
	clear(s.conns)
}

// Sleep waits for d, or until ctx ends, and reports whether ctx is still alive.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
