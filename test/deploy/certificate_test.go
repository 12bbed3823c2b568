package deploy

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// Each request here makes a new connection, so a moment without a sound certificate would fail one.
func TestATapRenewsItsCertificateWithoutAGap(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	pair := func() (cert, key []byte) {
		certFile, keyFile := harness.SelfSigned(t)
		return must(os.ReadFile(certFile)), must(os.ReadFile(keyFile))
	}
	oldCert, oldKey := pair()
	newCert, newKey := pair()
	c := harness.New(t)
	certFile, keyFile := filepath.Join(c.Dir, "tls", "cert.pem"), filepath.Join(c.Dir, "tls", "key.pem")
	install := func(cert, key []byte) {
		err := errors.Join(os.MkdirAll(filepath.Dir(certFile), 0o700), os.WriteFile(certFile, cert, 0o600), os.WriteFile(keyFile, key, 0o600))
		if err != nil {
			t.Fatal(err)
		}
	}
	install(oldCert, oldKey)
	if err := os.WriteFile(cluster.AuthorityFile(site.Dir(c.Dir)), slices.Concat(oldCert, newCert), 0o600); err != nil {
		t.Fatal(err)
	}
	flags := []string{"--https", "--pace=100"}
	for _, role := range []string{"tap", "office"} {
		flags = append(flags, "--node-flag="+role+"=--tls-cert="+certFile, "--node-flag="+role+"=--tls-key="+keyFile)
	}
	c.Up(flags...)

	trust := must(cluster.ClientTLS(site.Dir(c.Dir)))
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: trust.Clone(), DisableKeepAlives: true}}
	post := func(body string) *http.Response {
		response, err := client.Post(c.Links[0]+"/v1/chat/completions", "application/json", strings.NewReader(body))
		if err != nil {
			t.Fatal(err)
		}
		return response
	}
	var answers []harness.Answer
	chat := func() {
		body := harness.Request("short", 3, len(answers)%2 == 0)
		answer := harness.ReadAnswer(body, post(body))
		if !answer.Whole() {
			t.Fatalf("a request got status %d and %q", answer.Status, answer.Response)
		}
		answers = append(answers, answer)
	}
	serves := func(address string, cert []byte) bool {
		conn := must(tls.Dial("tcp", strings.TrimPrefix(address, "https://"), trust))
		defer conn.Close()
		block, _ := pem.Decode(cert)
		return bytes.Equal(conn.ConnectionState().PeerCertificates[0].Raw, block.Bytes)
	}

	// This stream lasts five minutes, which is longer than the test may take.
	stream := post(harness.Request("long", 30000, true))
	defer stream.Body.Close()
	events := watchStream(stream)

	install(newCert, oldKey)
	harness.Eventually(t, "the tap to refuse half a pair", func() bool {
		chat()
		return c.Metric("tap-0", "certificate_refused") == 1
	})
	if !serves(c.Links[0], oldCert) {
		t.Error("the tap does not serve the old certificate")
	}
	install(newCert, newKey)
	harness.Eventually(t, "the tap and the office to serve the new certificate", func() bool {
		chat()
		return serves(c.Links[0], newCert) && serves(c.Console, newCert) && c.Metric("tap-0", "certificate_refused") == 0
	})
	chat()

	before := events.Load()
	harness.Eventually(t, "the stream to go on", func() bool { return events.Load() > before+100 || events.Load() < 0 })
	if events.Load() < 0 {
		t.Error("the stream that began under the old certificate was cut")
	}
	stream.Body.Close()
	c.WantClean()
	c.WantSealed(answers...)
	if findings := c.Findings(); len(findings) > 0 {
		t.Errorf("findings: %v", findings)
	}
}

// watchStream reads a response, and counts its lines. The count turns negative when the response ends.
func watchStream(response *http.Response) *atomic.Int64 {
	count := new(atomic.Int64)
	go func() {
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			count.Add(1)
		}
		count.Store(-1)
	}()
	return count
}
