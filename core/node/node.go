// Package node is one running process's identity: its name, its keys and its copy of the accord,
// with the log, metrics and connections that every role needs. Each role's Run takes a [Self].
package node

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/monitor"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
)

// Self is one running node. Its methods are safe for concurrent use.
type Self struct {
	Name    string // a replayer has its checker's
	Dir     string // the data folder, with all of the node's state; at a start it may be missing or out of date
	Run     string // random, and so tells this run of the node from every other
	Machine Machine
	Secrets config.Secrets
	Key     ed25519.PrivateKey
	Log     *slog.Logger
	*monitor.Metrics
	RPC      *rpc.Endpoint // its connections to other nodes
	Drain    time.Duration // how long exchanges in progress may continue once the node is asked to stop
	Linger   time.Duration // how much of Drain a tap serves even if it is idle
	Memory   int64         // the most that its machine and its control groups allow, or 0 if that is not known
	Balanced *bool         // whether it then closes its port; nil lets it judge by its clients

	// BeforeRaise, if set, is called before the node adopts terms that raise a level. An error ends [Self.Current].
	BeforeRaise func(*wire.Version) error

	Checks singleflight.Group // lets all of its calls share one check of a slow server

	accord   atomic.Pointer[wire.Accord]
	sealed   atomic.Uint64                 // the last sealed epoch that the node has heard of
	progress atomic.Pointer[wire.Progress] // nil until it is known; see Advance
	ready    atomic.Pointer[func() error]
	details  atomic.Pointer[Details]
	damaged  sync.Map // has the names of state files; see ReportDamage

	withdrawn atomic.Pointer[func(wire.Node) bool] // see SetWithdrawn

	adopting sync.Mutex // serialises Adopt and Advance, so that a slow caller cannot put back an older value

	current   context.Context         // ends when an amendment changes or retires this node; see Current
	supersede context.CancelCauseFunc // ends current
}

// ErrInterrupted is the cause of a role's context that SIGINT has ended. Its drain then lasts at most QuickDrain.
var ErrInterrupted = fmt.Errorf("interrupted: %w", context.Canceled)

const QuickDrain = 5 * time.Second // see [ErrInterrupted]

// New returns the named node of the accord, if secrets holds that node's key. The caller closes it.
func New(a *wire.Accord, name string, secrets config.Secrets, dir string, log *slog.Logger) (*Self, error) {
	return NewOn(System{}, a, name, secrets, dir, log)
}

// NewOn is like [New], for a node that runs on the given machine.
func NewOn(m Machine, a *wire.Accord, name string, secrets config.Secrets, dir string, log *slog.Logger) (*Self, error) {
	if n, ok := a.Directory().Node(name); !ok {
		return nil, fmt.Errorf("the accord has no node named %q", name)
	} else if n.Key != cmp.Or(secrets.ReplaysFor, secrets.Public()) {
		return nil, fmt.Errorf("this is not the key that the accord lists for %s", name)
	}
	s := &Self{
		Name: name, Dir: dir, Machine: m, Secrets: secrets, Key: secrets.SigningKey(), Log: log, Drain: QuickDrain,
		Run: rand.Text(), Metrics: new(monitor.Metrics),
	}
	s.accord.Store(a)
	s.SetWithdrawn(nil)
	s.current, s.supersede = context.WithCancelCause(context.Background())
	config := rpc.Config{
		Name: name, Key: s.Key, Log: log, Network: m, IsReplayer: secrets.IsReplayer(),
		Accord: s.Accord, Adopt: s.Adopt, CheckKey: s.CheckKey, Ready: s.Ready, Answer: s.answer,
	}
	if s.Node().Role == wire.Checker {
		config.ReplayerKey = secrets.Replayer().Public()
	}
	var err error
	s.RPC, err = rpc.NewEndpoint(config)
	return s, err
}

// Accord returns the accord, with every amendment that the node has heard of.
func (s *Self) Accord() *wire.Accord { return s.accord.Load() }

// Epoch returns the open epoch, which is the one after the last that the replicas have sealed. It is an
// earlier one if the node has not yet heard of the latest seals.
func (s *Self) Epoch() uint64 { return s.sealed.Load() + 1 }

// Policy returns the policy that is in force in the open epoch, as far as [Self.Epoch] knows that.
func (s *Self) Policy() *wire.Policy { return &s.Accord().InForce(s.Epoch()).Policy }

// Level returns the level that is in force in the open epoch, as far as [Self.Epoch] knows that. It never runs ahead.
func (s *Self) Level() build.Level { return s.Accord().InForce(s.Epoch()).Level }

// SetSealed records the last sealed epoch, from which Epoch is derived.
func (s *Self) SetSealed(epoch uint64) { s.sealed.Store(epoch) }

// Node returns the node's own entry in the accord. For a replayer it is its checker's, with the role [wire.Replayer].
func (s *Self) Node() wire.Node {
	n, _ := s.Accord().Directory().Node(s.Name)
	if s.Secrets.IsReplayer() {
		n.Role = wire.Replayer
	}
	return n
}

// Sign signs a statement in place.
func (s *Self) Sign(st wire.Statement) { wire.Sign(s.Accord(), st, s.Name, s.Key) }

// SetReady installs the role's readiness check. The check returns nil if the role can do its work, and
// otherwise an error that says why it cannot.
func (s *Self) SetReady(ready func() error) { s.ready.Store(&ready) }

// Details is what a role says about its health, beyond whether it is ready.
type Details struct {
	// Note, if set, returns a line for /readyz to print while the node is ready.
	Note func() string
	// Answer answers a yes-or-no question from another node. The role defines the questions, and only
	// taps, replicas, checkers and the operator's nodes have any. The question arrives as the service name in a gRPC health check, and any node
	// of the accord may ask it.
	Answer func(question string) bool
}

// SetDetails installs the role's details. Answer must be set.
func (s *Self) SetDetails(d Details) { s.details.Store(&d) }

// answer passes another node's question to the role. If the role has installed no details, known is false.
func (s *Self) answer(question string) (yes, known bool) {
	if question == AskDamaged {
		return s.CountDamaged() > 0, true
	}
	details := s.details.Load()
	if details == nil {
		return false, false
	}
	return details.Answer(question), true
}

// Ready returns nil if the node is serving its role.
func (s *Self) Ready() error {
	if err := s.RPC.Behind(); err != nil {
		return err
	}
	if ready := s.ready.Load(); ready != nil {
		return (*ready)()
	}
	return errors.New("starting")
}

// Close closes the node's shared connections to other nodes.
func (s *Self) Close() { s.RPC.Close() }

// ListenPublic listens at the node's public URL in the accord. Only two roles have one: a tap for its
// clients, and the office for its web console.
func (s *Self) ListenPublic() (net.Listener, error) {
	u, err := url.Parse(s.Node().Public)
	if err != nil {
		return nil, err
	}
	return s.Machine.Listen(u.Host)
}
