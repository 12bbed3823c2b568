package bubble

import (
	"crypto/x509"
	"net/http"
	"os"
	"path/filepath"
	"sync"

	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cluster"
)

// certificate is the one that every cluster with --https serves, since a process has only one set of authorities.
var certificate struct {
	sync.Once
	chain, key []byte
}

// Certificate returns the files of the links' certificate and of its key, as the operator has them.
func (c *Cluster) Certificate() (chain, key string) {
	return filepath.Join(c.dir, "cert.pem"), filepath.Join(c.dir, "key.pem")
}

// serveHTTPS gives the taps and the office the certificate, and has the whole process trust it.
func (c *Cluster) serveHTTPS() {
	certificate.Do(func() {
		d, roots := site.Dir(c.dir), x509.NewCertPool()
		read := func(file string) []byte {
			data, err := os.ReadFile(file)
			c.check(err)
			return data
		}
		c.check(cluster.WriteCertificate(d, []site.Host{{Address: "127.0.0.1"}, {Address: "10.0.0.1"}}))
		certificate.chain, certificate.key = read(cluster.CertificateFile(d)), read(cluster.CertificateKeyFile(d))
		roots.AppendCertsFromPEM(read(cluster.AuthorityFile(d)))
		c.check(os.Setenv("GODEBUG", os.Getenv("GODEBUG")+",x509usefallbackroots=1"))
		x509.SetFallbackRoots(roots)
	})
	chain, key := c.Certificate()
	c.check(os.WriteFile(chain, certificate.chain, 0o600))
	c.check(os.WriteFile(key, certificate.key, 0o600))
	for _, role := range []string{"tap", "office"} {
		c.flags[role] = append(c.flags[role], "--tls-cert="+chain, "--tls-key="+key)
	}
	c.HTTP.Transport.(*http.Transport).ForceAttemptHTTP2 = true
}
