package harness

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// Get returns the status and the body at a URL, such as a page of the console or a node's /readyz. The status
// is 0 if there was no complete response.
func Get(url string) (status int, body string) {
	response, err := http.Get(url)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, ""
	}
	return response.StatusCode, string(data)
}

// SelfSigned writes a certificate that no authority has signed, and its key. It is for 127.0.0.1 and any other addresses given.
func SelfSigned(t testing.TB, others ...net.IP) (certFile, keyFile string) {
	t.Helper()
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	check(err)
	template := &x509.Certificate{NotAfter: time.Now().Add(24 * time.Hour), IPAddresses: append(others, net.IPv4(127, 0, 0, 1))}
	template.Subject.CommonName = "tap"
	cert, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	check(err)
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	check(err)
	dir := t.TempDir()
	certFile, keyFile = filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem")
	check(os.WriteFile(certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), 0o600))
	check(os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600))
	return certFile, keyFile
}

// Retrying returns a proxy to a link or a console. It repeats any request that is refused with 503, as one may honestly be on
// a busy machine, for tests that are about something else.
func Retrying(target string) http.Handler {
	address, _ := url.Parse(target)
	proxy := httputil.NewSingleHostReverseProxy(address)
	proxy.Transport = retryingTransport{}
	return proxy
}

type retryingTransport struct{}

func (retryingTransport) RoundTrip(r *http.Request) (_ *http.Response, err error) {
	var body []byte
	if r.Body != nil {
		if body, err = io.ReadAll(r.Body); err != nil {
			return nil, err
		}
	}
	for deadline := time.Now().Add(Timeout); ; time.Sleep(100 * time.Millisecond) {
		attempt := r.Clone(r.Context())
		if len(body) > 0 {
			attempt.Body = io.NopCloser(bytes.NewReader(body))
		}
		response, err := http.DefaultTransport.RoundTrip(attempt)
		if err != nil || response.StatusCode != http.StatusServiceUnavailable || time.Now().After(deadline) {
			return response, err
		}
		response.Body.Close()
	}
}
