package rpc

import (
	"crypto/tls"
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

// versions is a range of versions of the protocol between nodes.
type versions struct{ oldest, newest uint16 }

// spoken are the versions that this build speaks.
var spoken = versions{1, 1}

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

// versionChecks remembers the peers that were refused for their versions. The zero value is ready to use.
type versionChecks struct {
	refused sync.Map  // from a peer's name to the error of its latest connection
	logs    sync.Map  // from a peer's name to its *rate.Sometimes
	inside  sync.Once // logs the first of the operator's nodes that a tap refuses
}

// checkVersion returns an error unless this node and an authenticated peer speak some version in common. Both ends call
// it once the handshake is complete, so both can say what is wrong.
func (e *Endpoint) checkVersion(peer wire.Node, state tls.ConnectionState) error {
	theirs := versionsOf(state)
	if max(theirs.oldest, spoken.oldest) <= min(theirs.newest, spoken.newest) {
		e.versions.refused.Delete(peer.Name)
		return nil
	}
	err := fmt.Errorf("it speaks protocol %s, and this build speaks %s", theirs, spoken)
	e.versions.refused.Store(peer.Name, err)
	const message = "a node speaks a protocol version that this one cannot; upgrade the older of the two"
	if peer.Role.Inside() && !e.node().Role.Inside() {
		// The operator must not be able to write to a tap's log, not even by its choice of numbers and times.
		e.versions.inside.Do(func() { e.config.Log.Error(message, "peer", "a gateway or a vault, whose own log says more") })
		return err
	}
	sometimes, _ := e.versions.logs.LoadOrStore(peer.Name, &rate.Sometimes{Interval: time.Minute})
	sometimes.(*rate.Sometimes).Do(func() { e.config.Log.Error(message, "peer", peer.Name, "role", peer.Role, "error", err) })
	return err
}

// Incompatible returns an error if the latest connection with the named node was refused for its protocol version.
func (e *Endpoint) Incompatible(name string) error {
	refusal, _ := e.versions.refused.Load(name)
	err, _ := refusal.(error)
	return err
}
