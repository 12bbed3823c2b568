// Package rpc carries calls between the nodes of an accord, the agreement that lists every node's name,
// role, address and public key.
//
// Every connection is mutual TLS, pinned to the public keys that the accord lists. There is no
// certificate authority and certificates do not expire, so no clock matters (tls.go). A certificate also
// names its node's accord, and nodes of two accords refuse each other even if both list the same keys (version.go).
//
// Most calls are ordinary gRPC. But three two-way streams are on a request's path: tap to gateway,
// gateway to vault, and tap to replica. Those use a cheaper protocol, the framed stream, which sends
// length-prefixed messages on a TLS connection of its own (stream.go). One port serves both kinds.
//
// The operator's nodes may connect only to taps and to each other, and a replayer calls only its checker (tls.go).
//
// Nodes belong to parties that distrust each other, so a server protects itself in two ways. Each
// method lists the roles that may call it, and a method that lists none cannot be called
// (server.go). And a caller from another party has a quota of connections, calls and bytes, so
// that it cannot starve the other callers (quota.go).
package rpc

import (
	"crypto/ed25519"
	"crypto/tls"
	"log/slog"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/wire"
)

// Config says which node an [Endpoint] speaks for.
type Config struct {
	Name string
	Key  ed25519.PrivateKey
	Log  *slog.Logger

	Network Network

	// The accord lists no replayers. A replayer sets IsReplayer, and gives its checker's name as its own. A checker
	// sets ReplayerKey, and admits that key with the role wire.Replayer.
	IsReplayer  bool
	ReplayerKey wire.Key

	// Accord returns the accord with every amendment known so far.
	Accord func() *wire.Accord
	// Adopt verifies and applies amendments that were learned from a peer (gossip.go, current.go).
	Adopt func([]wire.Amendment) (*wire.Accord, error)
	// CheckKey returns an error for a dead key. Its holder is not dialled, and calls with the role wire.Retired.
	CheckKey func(wire.Node) error

	// Ready returns nil if the node can do its work, and Answer answers a yes-or-no question about its
	// health. Other nodes reach both through gRPC health checks (health.go).
	Ready  func() error
	Answer func(question string) (yes, known bool)
}

// An Endpoint makes and accepts one node's connections. Its methods are safe for concurrent use.
type Endpoint struct {
	// Bind is where Serve listens, if that is not the node's address in the accord.
	Bind string
	// Hooks must be set before the endpoint is used. A deployed node has none.
	Hooks Hooks

	config    Config
	cert      tls.Certificate
	peers     sync.Map     // the set of open connections, as *peerConn
	accounts  sync.Map     // from a caller's name to its *account
	throttled atomic.Int64 // how often a caller has been held to its quota
	versions  versionChecks
	ahead     sync.Map // from a peer's name to its last statement that may show this node to be behind; see Behind
	heard     sync.Map // from a peer's name to the last *wire.Accord that it was found to hold; see Hear

	vaultThrottled atomic.Bool // see VaultThrottled

	mu     sync.Mutex
	shared map[string]*grpc.ClientConn // the connections that Dial returns, by node name
	closed bool
}

// Hooks let a test change whatever a node sends, and so make it lie: see test/liar.
type Hooks struct {
	Dial    []grpc.DialOption                                               // for the node's calls
	Service func(*grpc.ServiceDesc) *grpc.ServiceDesc                       // for its replies
	Post    func(peer string, m proto.Message, post func(...proto.Message)) // for its framed streams
}

// NewEndpoint returns an endpoint that has no connections yet.
func NewEndpoint(config Config) (*Endpoint, error) {
	cert, err := selfSigned(config.Key, config.Accord().ID(), config.ReplayerKey)
	if err != nil {
		return nil, err
	}
	return &Endpoint{config: config, cert: cert, shared: map[string]*grpc.ClientConn{}}, nil
}

// node returns this node's own entry in the accord.
func (e *Endpoint) node() wire.Node {
	n, _ := e.config.Accord().Directory().Node(e.config.Name)
	if e.config.IsReplayer {
		n.Role = wire.Replayer
	}
	return n
}

// Throttled returns how many times a caller has been held to its quota.
func (e *Endpoint) Throttled() int64 { return e.throttled.Load() }

// VaultThrottled reports whether a vault has been held to its quota since the last call. The operator decides that, so it
// belongs in no log or metric.
func (e *Endpoint) VaultThrottled() bool { return e.vaultThrottled.Swap(false) }

// CloseRetired closes every connection whose peer's key is replaced, or whose peer is no longer admitted. Call it
// when either may have changed, because a stream's caller is checked only when the stream opens, and a stream can last for days.
func (e *Endpoint) CloseRetired() {
	for key := range e.peers.Range {
		conn := key.(*peerConn)
		if n, err := e.Peer(conn.state); err != nil || e.config.CheckKey(n) != nil {
			conn.Close()
		}
	}
}

// Close closes the connections that Dial made, and any that it makes later: a call to a majority leaves stragglers behind.
func (e *Endpoint) Close() {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, conn := range e.shared {
		conn.Close()
	}
	e.closed = true
}
