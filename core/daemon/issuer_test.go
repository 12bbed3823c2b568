package daemon

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"log/slog"
	"testing"
	"time"
)

func TestARenewalMayNotLoseItsIssuerOrBringAnExpiredOne(t *testing.T) {
	now := time.Now()
	leaf := newPair(t, "link.example", now.Add(-time.Hour), now.Add(time.Hour))
	issuedUntil := func(end time.Time) pemPair {
		public, private, _ := ed25519.GenerateKey(nil)
		template := &x509.Certificate{Subject: pkix.Name{CommonName: "authority"}, NotAfter: end}
		der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
		if err != nil {
			t.Fatal(err)
		}
		return pemPair{leaf.chain + string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})), leaf.key}
	}
	old, _ := issuedUntil(now.Add(time.Hour)).parse()
	for pair, sound := range map[pemPair]bool{leaf: false, issuedUntil(now.Add(-time.Hour)): false, issuedUntil(now.Add(time.Hour)): true} {
		c := &renewableCertificate{log: slog.New(slog.DiscardHandler)}
		c.inUse.Store(old)
		if err := c.renew(pair, now); (err == nil) != sound {
			t.Errorf("a chain that is sound (%t) gives %v", sound, err)
		}
	}
}
