package daemon

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func newPair(t *testing.T, host string, from, until time.Time) pemPair {
	public, private, keyErr := ed25519.GenerateKey(nil)
	template := &x509.Certificate{DNSNames: []string{host}, NotBefore: from, NotAfter: until}
	certificate, certErr := x509.CreateCertificate(rand.Reader, template, template, public, private)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	if err := errors.Join(keyErr, certErr, err); err != nil {
		t.Fatal(err)
	}
	encode := func(kind string, der []byte) string {
		return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
	}
	return pemPair{encode("CERTIFICATE", certificate), encode("PRIVATE KEY", key)}
}

func TestOnlyASoundPairThatHasStoppedChangingReplacesTheCertificate(t *testing.T) {
	const host = "link.example"
	now, dir := time.Now(), t.TempDir()
	earlier, later := now.Add(-time.Hour), now.Add(time.Hour)
	files := TLSFlags{filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem")}
	write := func(p pemPair) {
		err := errors.Join(os.WriteFile(files.TLSCert, []byte(p.chain), 0o600), os.WriteFile(files.TLSKey, []byte(p.key), 0o600))
		if err != nil {
			t.Fatal(err)
		}
	}
	old, next := newPair(t, host, earlier, later), newPair(t, host, earlier, later)
	write(old)
	c := &renewableCertificate{files: files, host: host, log: slog.New(slog.DiscardHandler)}
	if err := c.load(); err != nil {
		t.Fatal(err)
	}
	first := c.inUse.Load()

	for name, bad := range map[string]pemPair{
		"empty files":            {},
		"the old key":            {next.chain, old.key},
		"half a certificate":     {next.chain[:100], next.key},
		"half a key":             {next.chain, next.key[:50]},
		"half an intermediate":   {next.chain + old.chain[:100], next.key},
		"one byte of the second": {next.chain + "-", next.key},
		"expired":                newPair(t, host, earlier.Add(-time.Hour), earlier),
		"not valid yet":          newPair(t, host, later, later.Add(time.Hour)),
		"another host":           newPair(t, "other.example", earlier, later),
	} {
		for refused, pair := range []pemPair{old, bad} {
			write(pair)
			c.poll(now)
			c.poll(now)
			if c.inUse.Load() != first || int(c.refused.Load()) != refused {
				t.Fatalf("%s: replaced %t, refused %d, want %d", name, c.inUse.Load() != first, c.refused.Load(), refused)
			}
		}
	}

	write(next)
	c.poll(now)
	if c.inUse.Load() != first {
		t.Fatal("it took a pair that it had read only once, whose intermediates might have been still to come")
	}
	write(pemPair{next.chain + old.chain, next.key})
	c.poll(now)
	c.poll(now)
	if chain := c.inUse.Load().Certificate; len(chain) != 2 || c.refused.Load() != 0 {
		t.Errorf("it serves a chain of %d, and refused is %d", len(chain), c.refused.Load())
	}
}
