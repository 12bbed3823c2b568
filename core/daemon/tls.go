package daemon

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// TLSFlags name the certificate of a node that has a public address: a tap or the office.
type TLSFlags struct {
	TLSCert string `name:"tls-cert" type:"path" placeholder:"FILE" and:"tls" help:"Tap or office with an https address: its certificate chain, in PEM. It is read again when it changes."`
	TLSKey  string `name:"tls-key" type:"path" placeholder:"FILE" and:"tls" help:"And that certificate's key."`
}

// PublicTLS returns the TLS settings for the node's public address, or nil for plain HTTP. Until ctx ends,
// new connections get a renewed certificate soon after it appears in the files. Open connections are left alone.
func (f TLSFlags) PublicTLS(ctx context.Context, self *node.Self) (*tls.Config, error) {
	return f.TLSFor(ctx, self, self.Node())
}

// TLSFor is like PublicTLS, for the name and the public address in n.
func (f TLSFlags) TLSFor(ctx context.Context, self *node.Self, n wire.Node) (*tls.Config, error) {
	public, err := url.Parse(n.Public)
	if err != nil {
		return nil, err
	}
	if (public.Scheme == "https") != (f.TLSCert != "") {
		return nil, fmt.Errorf("--tls-cert and --tls-key go with an https address in the accord, and %s has %q", n.Name, n.Public)
	}
	c := &renewableCertificate{files: f, host: public.Hostname(), log: self.Log}
	if n.Public != "" {
		self.Gauge("certificate_expiry_timestamp_seconds", "When the HTTPS certificate in use expires, as a Unix time. Infinite without HTTPS.", c.expiry)
		self.Gauge("certificate_refused", "1 while the certificate's files hold something that the node will not serve.", func() float64 {
			return float64(c.refused.Load())
		})
	}
	if f.TLSCert == "" {
		return nil, nil
	}
	if err := c.load(); err != nil {
		return nil, err
	}
	go func() {
		for sleep.Beat(ctx, config.RereadEvery) {
			c.poll(time.Now())
		}
	}()
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.inUse.Load(), nil }}, nil
}

// A pemPair is the text of a certificate chain and of its key.
type pemPair struct{ chain, key string }

func (f TLSFlags) read() (pemPair, error) {
	chain, chainErr := config.ReadText(f.TLSCert)
	key, keyErr := config.ReadText(f.TLSKey)
	return pemPair{chain, key}, errors.Join(chainErr, keyErr)
}

// parse is stricter than [tls.X509KeyPair], which accepts a chain that is cut off after its first certificate.
func (p pemPair) parse() (*tls.Certificate, error) {
	certificate, err := tls.X509KeyPair([]byte(p.chain), []byte(p.key))
	if err != nil {
		return nil, err
	}
	rest := []byte(p.chain)
	for block := new(pem.Block); block != nil; {
		block, rest = pem.Decode(rest)
	}
	if bytes.HasPrefix(bytes.TrimSpace(rest), []byte("-")) || bytes.Contains(rest, []byte("-----BEGIN")) {
		return nil, errors.New("the chain ends in the middle of a certificate")
	}
	certificate.Leaf, err = x509.ParseCertificate(certificate.Certificate[0])
	return &certificate, err
}

// A renewableCertificate is the certificate that a node serves. Any goroutine may read the atomic fields,
// and the rest belong to the one that calls poll.
type renewableCertificate struct {
	inUse   atomic.Pointer[tls.Certificate] // nil until load has succeeded
	refused atomic.Int32                    // 1 if the files differ from inUse, and cannot replace it

	files  TLSFlags
	host   string
	log    *slog.Logger
	loaded pemPair // the text of inUse
	seen   pemPair // what the last poll read
	reason string  // the last reason for a refusal that was logged
}

// load reads the first certificate.
func (c *renewableCertificate) load() error {
	pair, err := c.files.read()
	if err != nil {
		return err
	}
	certificate, err := pair.parse()
	if err != nil {
		return fmt.Errorf("%s and %s: %w", c.files.TLSCert, c.files.TLSKey, err)
	}
	c.loaded, c.seen = pair, pair
	c.inUse.Store(certificate)
	return nil
}

func (c *renewableCertificate) expiry() float64 {
	if certificate := c.inUse.Load(); certificate != nil {
		return float64(certificate.Leaf.NotAfter.Unix())
	}
	return math.Inf(1)
}

// poll reads the files, and serves what they hold if that is new and sound. It acts only on text that it has
// read twice running, so it neither takes nor complains of files that are still being written.
func (c *renewableCertificate) poll(now time.Time) {
	pair, err := c.files.read()
	if pair != c.seen {
		c.seen = pair
		return
	}
	if err == nil && pair != c.loaded {
		err = c.renew(pair, now)
	}
	if err == nil {
		c.refused.Store(0)
		c.reason = ""
	} else if err.Error() != c.reason {
		c.refused.Store(1)
		c.reason = err.Error()
		c.log.Error("keeping the old certificate", "file", c.files.TLSCert, "error", err)
	}
}

// renew serves a new certificate, unless clients would certainly reject it.
func (c *renewableCertificate) renew(pair pemPair, now time.Time) error {
	next, err := pair.parse()
	if err != nil {
		return err
	}
	leaf := next.Leaf
	if now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
		return fmt.Errorf("the new one is valid only from %s to %s", leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339))
	}
	if err := checkIssuer(c.inUse.Load(), next, now); err != nil {
		return err
	}
	// Behind a proxy, the old certificate need not have named the accord's host either.
	err = leaf.VerifyHostname(c.host)
	if err != nil && c.inUse.Load().Leaf.VerifyHostname(c.host) == nil {
		return err
	}
	c.inUse.Store(next)
	c.loaded = pair
	c.log.Info("serving a new certificate", "serial", leaf.SerialNumber.Text(16), "expires", leaf.NotAfter)
	return nil
}

// checkIssuer refuses a chain whose issuer has expired, or that has none although clients needed the old one's.
func checkIssuer(old, next *tls.Certificate, now time.Time) error {
	if len(next.Certificate) > 1 {
		issuer, err := x509.ParseCertificate(next.Certificate[1])
		if err == nil && now.After(issuer.NotAfter) {
			return errors.New("the new one's issuer has expired")
		}
		return err
	}
	top, err := x509.ParseCertificate(old.Certificate[len(old.Certificate)-1])
	if err == nil && len(old.Certificate) > 1 && !bytes.Equal(next.Leaf.RawIssuer, top.RawIssuer) {
		return errors.New("the new file lacks its issuer's certificate: give the whole chain, or restart the node")
	}
	return nil
}
