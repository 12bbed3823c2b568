package rpc

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/wire"
)

// selfSigned wraps a key in a certificate. Peers read nothing from it but the key, the build, the
// accord's identity (version.go), and the key of a checker's replayers (gossip.go).
func selfSigned(key ed25519.PrivateKey, accord wire.Hash, replayers wire.Key) (tls.Certificate, error) {
	template := &x509.Certificate{Subject: pkix.Name{CommonName: build.This.String(), SerialNumber: accord.String()}}
	if replayers != (wire.Key{}) {
		template.Subject.OrganizationalUnit = []string{hex.EncodeToString(replayers[:])}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}

// ErrOtherSide refuses a connection between one of the operator's nodes and a node that is outside its site.
var ErrOtherSide = errors.New("the operator's nodes talk only to taps and to each other")

// MayTalk reports whether nodes of two roles may connect. A firewall must enforce the same rule, since the operator
// need not run this program (see docs/operate/deploy.md).
func MayTalk(a, b wire.Role) bool {
	return a == wire.Tap || b == wire.Tap || a.Inside() == b.Inside()
}

// Upstream returns the role from which nodes of the given role learn what the ledger holds.
func Upstream(r wire.Role) wire.Role {
	if r.Inside() {
		return wire.Tap
	}
	if r == wire.Replayer {
		return wire.Checker
	}
	return wire.Replica
}

// Peer returns the accord's node at the other end of a connection, if this node may talk to it.
func (e *Endpoint) Peer(state tls.ConnectionState) (wire.Node, error) {
	n, err := e.peerIn(e.config.Accord(), state)
	if err == nil && !MayTalk(e.node().Role, n.Role) {
		return wire.Node{}, ErrOtherSide
	}
	return n, err
}

// peerIn returns the node of an accord that is at the other end of a connection. A checker also knows its
// replayers, and a replayer knows only its checker.
func (e *Endpoint) peerIn(a *wire.Accord, state tls.ConnectionState) (wire.Node, error) {
	if len(state.PeerCertificates) > 0 {
		if key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok {
			if own := e.config.ReplayerKey; own != (wire.Key{}) && own == wire.Key(key) {
				return wire.Node{Name: e.config.Name, Role: wire.Replayer, Key: own}, nil
			}
			if n, ok := a.NodeWithKey(wire.Key(key)); ok && (!e.config.IsReplayer || n.Name == e.config.Name) {
				return n, nil
			}
		}
	}
	return wire.Node{}, errors.New("the peer's key is not in the accord")
}

// TLS returns a configuration for either end of a connection with the named node,
// or with any node of the accord if the name is empty.
func (e *Endpoint) TLS(name string) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{e.cert},
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true, // skips only chains and host names: VerifyConnection pins the key instead
		VerifyConnection: func(state tls.ConnectionState) error {
			n, err := e.Peer(state)
			if err == nil && name != "" && n.Name != name {
				return fmt.Errorf("dialled %s, but %s answered", name, n.Name)
			}
			return err
		},
	}
}
