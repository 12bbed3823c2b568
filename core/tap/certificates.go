package tap

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// This file tells checkers which keys of TLS are the operator's. A link passes its probes only under such a key, and
// output without a receipt under one is concealment.

// ownsKey answers a [wire.CertificateQuestion] or a [wire.ProxyQuestion].
func (o Options) ownsKey(proxyKeys []wire.Hash, question string) bool {
	if slices.ContainsFunc(proxyKeys, func(key wire.Hash) bool { return question == fmt.Sprintf(wire.ProxyQuestion, key[:]) }) {
		return true
	}
	if o.TLS == nil || o.TLS.GetCertificate == nil {
		return false
	}
	c, err := o.TLS.GetCertificate(new(tls.ClientHelloInfo))
	return err == nil && question == fmt.Sprintf(wire.CertificateQuestion, sha256.Sum256(c.Leaf.RawSubjectPublicKeyInfo))
}

// followProxyKeys reads the proxies' keys every second until ctx ends, and returns a function that gives the latest. The
// operator may watch that file, so to read it for a question would show when checkers ask.
func (o Options) followProxyKeys(ctx context.Context, self *node.Self) (func() []wire.Hash, error) {
	var latest atomic.Pointer[[]wire.Hash]
	keys, err := o.proxyKeys(self)
	latest.Store(&keys)
	go func() {
		for len(keys) > 0 && sleep.Beat(ctx, time.Second) {
			now, err := o.proxyKeys(self)
			if before := latest.Swap(&now); err != nil && len(*before) > 0 {
				self.Log.Error("cannot confirm any proxy's certificate", "error", err)
			}
		}
	}()
	return func() []wire.Hash { return *latest.Load() }, err
}

// proxyKeys reads the hashes of the proxies' keys. It takes only certificates for the link's own host, since a chain
// also has those of authorities, which must not be able to speak for the operator.
func (o Options) proxyKeys(self *node.Self) (keys []wire.Hash, _ error) {
	if o.ProxyCertificates == "" {
		return nil, nil
	}
	link, err := url.Parse(self.Node().Public)
	if err != nil {
		return nil, err
	}
	text, err := config.ReadText(o.ProxyCertificates)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode([]byte(text)); block != nil; block, rest = pem.Decode(rest) {
		if c, err := x509.ParseCertificate(block.Bytes); err == nil && c.VerifyHostname(link.Hostname()) == nil {
			keys = append(keys, sha256.Sum256(c.RawSubjectPublicKeyInfo))
		}
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("--proxy-cert: %s has no certificate for %s, in PEM", o.ProxyCertificates, link.Hostname())
	}
	return keys, nil
}
