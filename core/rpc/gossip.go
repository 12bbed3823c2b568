package rpc

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/parallel"
	"github.com/tapseal/tapseal/core/wire"
)

// This file spreads amendments, the signed changes to the accord, directly from node to node.
//
// Nodes normally learn of amendments from the ledger, which the replicas keep. But a node
// that missed one may no longer know the replicas' keys or addresses. If that node is itself a replica,
// the ledger may even have no quorum without it. So any two nodes can also compare amendments, on a
// separate connection whose handshake accepts any key. Each sends how many amendments it has, and the one
// with more sends the rest.
//
// An amendment's signatures prove that the parties agreed to it, but not that the ledger adopted it. The
// ledger refuses an amendment that is submitted too late, and a different one may then take its place in
// the sequence. Hence three rules:
//
//   - A node adopts amendments only from peers that are replicas once they are applied, and only when as many have sent them
//     as two majorities share. Honest replicas hold only adopted amendments, so one liar can pass on no other.
//   - What any other peer sends is only a hint of where the replicas now are.
//   - A node asks for amendments only while it cannot reach the ledger, unless it is a checker. When it is
//     the one that is dialled, it takes them only while it is not ready.
//
// A node sends amendments only to a key that is in its accord, or that was until its node was retired, or that a
// connected checker names as its replayers'.
//
// The operator's nodes cannot reach the replicas. For them, read "tap" wherever this file says "replica". They also
// adopt what another of the operator's nodes sends, ready or not (current.go). For a replayer, read "its checker".

const gossipProtocol = "tapseal-amendments/1" // named in the TLS handshake

// LearnAmendments asks each replica for the amendments that this node lacks, which needs no quorum. If too few
// answer, the replicas may all have moved. It then asks a few other nodes for their amendments, and tries
// the replicas' addresses that those give. It reports whether enough replicas answered.
func (e *Endpoint) LearnAmendments(ctx context.Context) bool {
	const hints = 3
	known, role := e.config.Accord(), e.node().Role
	if e.gossipWithReplicas(ctx, known) {
		return true
	}
	others := slices.DeleteFunc(slices.Clone(known.Directory().StayingNodes()), func(n wire.Node) bool {
		return n.Addr == "" || n.Role == Upstream(role) || !MayTalk(role, n.Role) || n.Name == e.config.Name
	})
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return count(others[:min(hints, len(others))], func(n wire.Node) bool {
		hint, _, err := e.GossipWith(ctx, n.Addr, true)
		return err == nil && hint.AmendmentCount() > known.AmendmentCount() && e.gossipWithReplicas(ctx, hint)
	}) > 0
}

// errWithheld means that a peer has amendments which this node lacks, and hung up without sending them.
var errWithheld = errors.New("the peer withholds its amendments")

// KeyReplaced reports whether a replica withholds amendments from this node, as it does once one of them has replaced the
// node's key. That is only the replica's word, so use it to explain a failure, and for nothing else.
func (e *Endpoint) KeyReplaced(ctx context.Context) bool {
	return count(e.upstreamIn(e.config.Accord()), func(n wire.Node) bool {
		_, _, err := e.GossipWith(ctx, n.Addr, true)
		return errors.Is(err, errWithheld)
	}) > 0
}

// upstreamIn returns the replicas of the accord a, other than this node. Of many taps it returns a few, at random.
// Each costs a handshake, so asking them all would turn a moment's overload into a lasting one.
func (e *Endpoint) upstreamIn(a *wire.Accord) []wire.Node {
	const most = 8
	nodes := slices.DeleteFunc(slices.Clone(a.Directory().StayingNodes()), func(n wire.Node) bool {
		return n.Role != Upstream(e.node().Role) || n.Name == e.config.Name
	})
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:min(most, len(nodes))]
}

// gossipWithReplicas dials the other replicas at their addresses in the accord a, and reports whether enough
// answered to vouch for an amendment.
func (e *Endpoint) gossipWithReplicas(ctx context.Context, a *wire.Accord) bool {
	return count(e.upstreamIn(a), func(n wire.Node) bool {
		_, fromReplica, err := e.GossipWith(ctx, n.Addr, true)
		return err == nil && fromReplica
	}) >= e.witnesses(Upstream(e.node().Role))
}

// count calls try for all the nodes at once, waits for every call, and returns how many succeeded.
func count(nodes []wire.Node, try func(wire.Node) bool) int {
	var succeeded atomic.Int32
	parallel.Each(nodes, func(_ int, n wire.Node) {
		if try(n) {
			succeeded.Add(1)
		}
	})
	return int(succeeded.Load())
}

// GossipWith exchanges amendments with whoever listens at an address. [Endpoint.gossip] explains learn
// and the results.
func (e *Endpoint) GossipWith(ctx context.Context, addr string, learn bool) (_ *wire.Accord, fromReplica bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, AnswerTimeout)
	defer cancel()
	config := e.TLS("")
	config.NextProtos = []string{gossipProtocol}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if state.NegotiatedProtocol != gossipProtocol {
			return errors.New("the peer does not exchange amendments")
		}
		return nil
	}
	raw, err := e.config.Network.Dial(ctx, addr)
	if err != nil {
		return nil, false, err
	}
	conn := tls.Client(raw, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, false, err
	}
	return e.gossip(ctx, conn, conn.ConnectionState(), learn)
}

// admitGossip makes a server's configuration accept any key on a connection that is only for gossip.
func admitGossip(config *tls.Config) {
	pinned := config.VerifyConnection
	config.NextProtos = append(config.NextProtos, gossipProtocol)
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if state.NegotiatedProtocol == gossipProtocol {
			return nil
		}
		return pinned(state)
	}
}

// serveGossip answers GossipWith. A known caller's connection counts against its quota.
func (srv *Server) serveGossip(conn net.Conn, state tls.ConnectionState) {
	ctx, cancel := context.WithTimeout(srv.running, AnswerTimeout)
	defer cancel()
	caller, err := srv.endpoint.Peer(state)
	if errors.Is(err, ErrOtherSide) {
		conn.Close()
		return
	}
	if err != nil {
		caller = srv.endpoint.replayerAt(state)
	}
	if caller.Name != "" {
		if metered := srv.endpoint.meter(conn, caller); metered != nil {
			conn = metered
		}
	}
	// Outside the operator's site, a node that is ready gets its amendments from the ledger.
	learn := srv.endpoint.node().Role.Inside() || srv.endpoint.config.Ready() != nil
	srv.endpoint.gossip(ctx, conn, state, learn) // after an error, the caller tries again
}

// replayerAt returns a connection's peer, if a connected checker names its key, and otherwise the zero Node. Its name
// is not the checker's, so that it cannot use up that one's quota.
func (e *Endpoint) replayerAt(state tls.ConnectionState) wire.Node {
	key, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	named := hex.EncodeToString(key)
	for conn := range e.peers.Range {
		if other := conn.(*peerConn).state; slices.Contains(other.PeerCertificates[0].Subject.OrganizationalUnit, named) {
			if n, _ := e.Peer(other); n.Role == wire.Checker {
				return wire.Node{Name: "the replayers of " + n.Name, Role: wire.Replayer}
			}
		}
	}
	return wire.Node{}
}

// gossip runs either end of the comparison of amendments, and closes conn. It reads the peer's extra
// amendments only if learn is set. It returns a copy of this node's accord with those applied, and whether
// the peer is a replica in that copy. If this node takes that peer's word, it may also have adopted the amendments.
// Otherwise its own accord is unchanged, and the copy is only a hint.
func (e *Endpoint) gossip(ctx context.Context, conn net.Conn, state tls.ConnectionState, learn bool) (_ *wire.Accord, fromReplica bool, _ error) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.SetDeadline(time.Now()) })()
	if err := e.checkAccord(state); err != nil {
		return nil, false, err
	}
	a := e.config.Accord()
	mine := uint32(a.AmendmentCount())
	if err := binary.Write(conn, binary.BigEndian, mine); err != nil {
		return nil, false, err
	}
	var theirs uint32
	if err := binary.Read(conn, binary.BigEndian, &theirs); err != nil {
		return nil, false, err
	}
	peer, err := e.peerIn(a, state)
	switch known := err == nil; {
	case theirs < mine && (known || e.replayerAt(state).Name != ""):
		err = WriteAmendments(conn, a.AmendmentsAfter(uint64(theirs)))
	case theirs > mine && learn:
		limit := uint32(wire.MaxAmendment)
		if known && e.takesWordOf(peer) { // Ledgers of data format 3 took larger ones.
			limit = MaxMessage
		}
		a, err = ReadAmendments(conn, a, theirs-mine, limit)
		if err == io.EOF {
			err = errWithheld
		}
	}
	if err != nil {
		return nil, false, err
	}
	peer, err = e.peerIn(a, state)
	if err != nil || !e.takesWordOf(peer) {
		return a, false, nil
	}
	return a, peer.Role == Upstream(e.node().Role), e.Hear(peer, a)
}

// witnesses returns how many nodes of a role must hold an amendment for this one to adopt it.
func (e *Endpoint) witnesses(role wire.Role) int {
	if role == wire.Replica {
		return e.config.Accord().Overlap()
	}
	return 1
}

// Hear takes the word of a peer that it holds the accord a, and adopts as much of that as enough peers hold.
func (e *Endpoint) Hear(peer wire.Node, a *wire.Accord) error {
	e.heard.Store(peer.Name, a)
	for ; a.AmendmentCount() > e.config.Accord().AmendmentCount(); a = a.Previous() {
		holders := 0
		for _, held := range e.heard.Range {
			if held.(*wire.Accord).Includes(a.Version()) {
				holders++
			}
		}
		if holders >= e.witnesses(peer.Role) {
			var shared uint64
			if own := e.config.Accord(); a.Includes(own.Version()) {
				shared = own.AmendmentCount()
			}
			_, err := e.config.Adopt(a.AmendmentsAfter(shared))
			return err
		}
	}
	return nil
}

// WriteAmendments sends each amendment as a 4-byte length and its canonical encoding.
func WriteAmendments(w io.Writer, amendments []wire.Amendment) error {
	for i := range amendments {
		data := wire.Marshal(&amendments[i])
		if _, err := w.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(data))), data...)); err != nil {
			return err
		}
	}
	return nil
}

// ReadAmendments reads n amendments and returns a with those applied that it lacks. It verifies each before it
// reads the next, so a stranger can make this node buffer at most one, of up to limit bytes.
func ReadAmendments(r io.Reader, a *wire.Accord, n, limit uint32) (*wire.Accord, error) {
	for range n {
		var size uint32
		if err := binary.Read(r, binary.BigEndian, &size); err != nil {
			return nil, err
		}
		if size > limit {
			return nil, errors.New("the amendment is too large")
		}
		data, err := io.ReadAll(io.LimitReader(r, int64(size)))
		if err != nil {
			return nil, err
		}
		var m wire.Amendment
		if err := wire.Unmarshal(data, &m); err != nil {
			return nil, err
		}
		if a, err = a.Merge([]wire.Amendment{m}); err != nil {
			return nil, err
		}
	}
	return a, nil
}
