package checker

import (
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"io/fs"
	"net"
	"net/url"
	"slices"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file decides whether output without a receipt was the operator's. A certificate does not show that, since any
// authority can issue a false one. But a tap that signs a connection has served that connection's certificate, whose key is
// therefore the operator's.

// certificatesFile is the state file that holds the [tapCertificates].
const certificatesFile = "certificates"

// tapCertificates has the key of the certificate that each tap was last seen to serve. To lose them only leaves a bypass
// unproven until a probe reaches a tap again. It is safe for concurrent use.
type tapCertificates struct {
	self *node.Self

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

// note records that a tap has signed a connection whose certificate has the given key.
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
