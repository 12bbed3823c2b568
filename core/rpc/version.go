package rpc

import (
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/core/wire"
)

// This file keeps apart builds that cannot understand each other, and says so. A node states the versions of the protocol
// that it speaks in its TLS certificate, which covers gRPC and framed streams alike, at no extra round trip.
//
// A change that an older build would misread needs a new version. One release speaks both the old and the new, so that a
// cluster can be upgraded a node at a time, and a later release may drop the old. The names of the protocols in the TLS
// handshake (ALPN) must stay as they are, since a handshake that fails over those never gets as far as the certificates.
//
// The certificate states the accord's identity too. A successor accord keeps every key, name and address, and its hosts
// switch to it in any order, so a key does not show which accord its holder works under. Every call travels on a connection
// that has passed this check, so nothing that a node does under one accord has an effect under another.

// versions is a range of versions of the protocol between nodes.
type versions struct{ oldest, newest uint16 }

// spoken are the versions that this build speaks. Builds of earlier versions lack messages on which safety now rests.
var spoken = versions{6, 6}

const versionsFormat = "tapseal protocol %d-%d"

// commonName returns the subject of a certificate that states the versions.
func (v versions) commonName() string { return fmt.Sprintf(versionsFormat, v.oldest, v.newest) }

// versionsOf returns the versions that a peer's certificate states. Builds that stated none spoke version 1.
func versionsOf(state tls.ConnectionState) (v versions) {
	if _, err := fmt.Sscanf(state.PeerCertificates[0].Subject.CommonName, versionsFormat, &v.oldest, &v.newest); err != nil {
		return versions{1, 1}
	}
	return v
}

func (v versions) String() string {
	if v.oldest == v.newest {
		return fmt.Sprint("version ", v.oldest)
	}
	return fmt.Sprintf("versions %d to %d", v.oldest, v.newest)
}

// versionChecks remembers the peers that were refused for their versions or their accord. The zero value is ready to use.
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

// checkVersion returns an error unless this node and an authenticated peer speak some version in common, and work under
// one accord. Both ends call it once the handshake is complete, so both can say what is wrong.
func (e *Endpoint) checkVersion(peer wire.Node, state tls.ConnectionState) error {
	err, message := e.checkAccord(state), "a node works under another accord than this one; restart whichever has the wrong accord.toml"
	if theirs := versionsOf(state); max(theirs.oldest, spoken.oldest) > min(theirs.newest, spoken.newest) {
		err = fmt.Errorf("it speaks protocol %s, and this build speaks %s", theirs, spoken)
		message = "a node speaks a protocol version that this one cannot; upgrade the older of the two"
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

// Incompatible returns an error if the latest connection with the named node was refused for its protocol version,
// or with [ErrOtherAccord].
func (e *Endpoint) Incompatible(name string) error {
	refusal, _ := e.versions.refused.Load(name)
	err, _ := refusal.(error)
	return err
}
