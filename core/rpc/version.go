package rpc

import (
	"crypto/tls"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/wire"
)

// This file keeps apart builds that cannot understand each other, and says so. A node states its build and levels in its TLS
// certificate, which covers gRPC and framed streams alike, at no extra round trip. Two nodes connect if they share a level.
// What they then say goes by the accord's level, so there is nothing to negotiate. The names of the protocols in the TLS
// handshake (ALPN) must stay as they are, since a handshake that fails over those never gets as far as the certificates.
//
// The certificate states the accord's identity too. A successor accord keeps every key, name and address, and its hosts
// switch to it in any order, so a key does not show which accord its holder works under. Every call travels on a connection
// that has passed this check, so nothing that a node does under one accord has an effect under another.

// buildOf returns the build that a peer's certificate states, or nil.
func buildOf(state tls.ConnectionState) *build.Info {
	return build.Parse(state.PeerCertificates[0].Subject.CommonName)
}

// checkLevels returns an error unless this node shares a tap level with a peer, and also a level if neither is a tap.
func (e *Endpoint) checkLevels(peer wire.Node, theirs *build.Info) error {
	switch own := build.This; {
	case theirs == nil:
		return errors.New("it speaks no level, so it is of a release before 0.2.0")
	case !slices.ContainsFunc(theirs.TapLevels, own.TapLevels.Has):
		return fmt.Errorf("it speaks tap level %s, and this build speaks %s", theirs.TapLevels, own.TapLevels)
	case peer.Role != wire.Tap && e.node().Role != wire.Tap && !slices.ContainsFunc(theirs.Levels, own.Levels.Has):
		return fmt.Errorf("it speaks level %s, and this build speaks %s", theirs.Levels, own.Levels)
	}
	return nil
}

// Builds returns the peer of each open connection, with the build that it states.
func (e *Endpoint) Builds() iter.Seq2[wire.Node, *build.Info] {
	return func(yield func(wire.Node, *build.Info) bool) {
		for key := range e.peers.Range {
			state := key.(*peerConn).state
			if n, err := e.Peer(state); err == nil && buildOf(state) != nil && !yield(n, buildOf(state)) {
				return
			}
		}
	}
}

// versionChecks remembers the peers that were refused for their levels or their accord. The zero value is ready to use.
type versionChecks struct {
	refused sync.Map  // from a peer's name to the error of its latest connection
	logs    sync.Map  // from a peer's name to its *rate.Sometimes
	inside  sync.Once // logs the first of the operator's nodes that a tap refuses
}

// ErrOtherAccord refuses a peer that works under an accord with another identity.
var ErrOtherAccord = errors.New("it works under another accord")

// checkAccord returns an error unless a peer's certificate states this node's accord.
func (e *Endpoint) checkAccord(state tls.ConnectionState) error {
	var theirs wire.Hash
	_ = theirs.UnmarshalText([]byte(state.PeerCertificates[0].Subject.SerialNumber)) // Whatever is malformed differs.
	if own := e.config.Accord().ID(); theirs != own {
		return fmt.Errorf("%w, %s, and this is accord %s", ErrOtherAccord, theirs, own)
	}
	return nil
}

// checkVersion returns an error unless this node and an authenticated peer speak some level in common, and work under
// one accord. Both ends call it once the handshake is complete, so both can say what is wrong.
func (e *Endpoint) checkVersion(peer wire.Node, state tls.ConnectionState) error {
	err, message := e.checkAccord(state), "a node works under another accord than this one; restart whichever has the wrong accord.toml"
	if refusal := e.checkLevels(peer, buildOf(state)); refusal != nil {
		err, message = refusal, "a node speaks no level that this one does; upgrade the older of the two"
	}
	if err == nil {
		e.versions.refused.Delete(peer.Name)
		return nil
	}
	e.versions.refused.Store(peer.Name, err)
	if peer.Role.Inside() && !e.node().Role.Inside() {
		// The operator must not be able to write to a tap's log, not even by its choice of numbers and times.
		e.versions.inside.Do(func() { e.config.Log.Error(message, "peer", "a gateway or a vault, whose own log says more") })
		return err
	}
	sometimes, _ := e.versions.logs.LoadOrStore(peer.Name, &rate.Sometimes{Interval: time.Minute})
	sometimes.(*rate.Sometimes).Do(func() { e.config.Log.Error(message, "peer", peer.Name, "role", peer.Role, "error", err) })
	return err
}

// Incompatible returns an error if the latest connection with the named node was refused for its levels,
// or with [ErrOtherAccord].
func (e *Endpoint) Incompatible(name string) error {
	refusal, _ := e.versions.refused.Load(name)
	err, _ := refusal.(error)
	return err
}
