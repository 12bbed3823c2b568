package rpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

// This file keeps the nodes on a request's path from working under old terms. A gateway that did would write to vaults
// that nobody reads any more, and a vault would wait for draws at an address that its taps have left.
//
// A framed stream begins with each end stating its version of the accord. From then on, an end that has amendments which
// the other lacks sends them ahead of its next packet, and the other adopts them before it reads on. So every message is
// handled under an accord that is at least as new as its sender's was. If the amendments do not apply, the stream ends.
// A tap is the exception, since it waits for a second replica's word (see gossip.go).
// An amendment therefore interrupts nothing, and at other times costs each packet one comparison of pointers.
//
// Amendments flow from replicas to taps, from taps to gateways, and every way among gateways and vaults. They never
// flow outward: see learnsFrom.

// learnsFrom reports whether a node adopts amendments on the word of a peer. A signed amendment need not be one that the
// ledger took (see gossip.go), so the peer must be nearer to the ledger, or be run by the same operator. In particular,
// nothing that a gateway says of the accord changes a tap's state, log or readiness, so it is no way to signal (P8).
func learnsFrom(own, peer wire.Role) bool {
	return peer == Upstream(own) || own.Inside() && peer.Inside()
}

// takesWordOf reports whether this node adopts the amendments that a peer sends.
func (e *Endpoint) takesWordOf(peer wire.Node) bool {
	return learnsFrom(e.node().Role, peer.Role) && e.config.CheckKey(peer) == nil
}

// An accordVersion is the body of a versionPacket.
type accordVersion struct {
	Hash       wire.Hash
	Amendments uint32
}

// A statement is a version that a peer has stated, and when.
type statement struct {
	accordVersion
	at time.Time
}

// statementLasts is how long a statement can keep a node unready. A peer that runs repeats it with each attempt at a stream.
const statementLasts = 2 * AnswerTimeout

var errOtherTerms = errors.New("the two ends hold different amendments under one number")

// compareVersions begins a stream, at either end. It ends the stream if that fails, or if ctx ends first.
func (s *Stream) compareVersions(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { s.fail(ctx.Err()) })()
	e, a := s.endpoint, s.endpoint.config.Accord()
	own := accordVersion{a.Version(), uint32(a.AmendmentCount())}
	s.write(versionPacket, func(b []byte) ([]byte, error) { return binary.Append(b, binary.BigEndian, own) })

	var theirs accordVersion
	kind, body, err := s.in.next()
	if err != nil {
		return s.check(err)
	}
	if n, err := binary.Decode(body, binary.BigEndian, &theirs); err != nil || n != len(body) || kind != versionPacket {
		return s.check(errMalformed)
	}
	// Of two different versions with as many amendments, only a tap's is known to be the ledger's.
	if e.node().Role.Inside() && (theirs.Amendments > own.Amendments || theirs.Amendments == own.Amendments && s.peer.Role == wire.Tap) {
		e.ahead.Store(s.peer.Name, statement{theirs, time.Now()})
	}
	if theirs.Amendments <= own.Amendments && !a.Includes(theirs.Hash) {
		return s.check(errOtherTerms)
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	s.peerHas, s.shared = theirs.Amendments, a.At(0)
	s.shareAmendments()
	s.push()
	return context.Cause(s.ctx)
}

// shareAmendments sends the amendments that the peer lacks, if it would take them. The caller holds s.mu.
func (s *Stream) shareAmendments() {
	a := s.endpoint.config.Accord()
	if s.shared == a || s.shared == nil {
		return
	}
	s.shared = a
	lacking := a.AmendmentsAfter(uint64(s.peerHas))
	if len(lacking) == 0 || !learnsFrom(s.peer.Role, s.endpoint.node().Role) {
		return
	}
	s.peerHas = uint32(a.AmendmentCount())
	s.queue(amendmentsPacket, func(b []byte) ([]byte, error) {
		body := bytes.NewBuffer(binary.BigEndian.AppendUint32(b, uint32(len(lacking))))
		err := WriteAmendments(body, lacking)
		return body.Bytes(), err
	})
}

// adopt verifies and applies the body of an amendmentsPacket.
func (s *Stream) adopt(body []byte) error {
	e := s.endpoint
	if len(body) < 4 || !e.takesWordOf(s.peer) {
		return errMalformed
	}
	a, err := ReadAmendments(bytes.NewReader(body[4:]), e.config.Accord(), binary.BigEndian.Uint32(body), MaxMessage)
	if err == nil {
		err = e.Hear(s.peer, a)
	}
	return err
}

// introduce compares amendments with a gateway or a vault to which a stream could not be opened. If an amendment that
// one of the two lacks has changed the other's key, they cannot connect until it has been passed on.
func (e *Endpoint) introduce(ctx context.Context, name string) {
	if peer, _ := e.config.Accord().Directory().Node(name); peer.Role.Inside() {
		_, _, _ = e.GossipWith(ctx, peer.Addr, e.takesWordOf(peer)) // The next attempt shows whether it helped.
	}
}

// Behind returns an error while this node is a gateway or a vault, and lacks a version of the accord that a peer has lately stated.
// Other nodes do not let one peer's unproved word make them unready.
func (e *Endpoint) Behind() error {
	for name, stated := range e.ahead.Range {
		if v, a := stated.(statement), e.config.Accord(); time.Since(v.at) < statementLasts && !a.Includes(v.Hash) {
			return fmt.Errorf("behind the accord: %s has a version with %d amendments, and this node has another with %d; if this lasts, restart it with the current accord.toml",
				name, v.Amendments, a.AmendmentCount())
		}
	}
	return nil
}
