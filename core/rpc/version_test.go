package rpc_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// admits reports whether a server says anything to a caller whose certificate has the given subject.
func admits(t *testing.T, server, caller *node.Self, subject string) bool {
	template := &x509.Certificate{Subject: pkix.Name{CommonName: subject, SerialNumber: caller.Accord().ID().String()}}
	der, err := x509.CreateCertificate(rand.Reader, template, template, caller.Key.Public(), caller.Key)
	if err != nil {
		t.Fatal(err)
	}
	config := caller.RPC.TLS(server.Name)
	config.Certificates, config.NextProtos = []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: caller.Key}}, []string{"h2"}
	var conn *tls.Conn
	nodetest.Eventually(t, "the server to listen", func() bool {
		conn, _ = tls.Dial("tcp", server.Node().Addr, config)
		return conn != nil
	})
	defer conn.Close()
	_, err = conn.Read(make([]byte, 1))
	return err == nil
}

func TestAPeerWithNoLevelInCommonIsRefusedAndNamedUnlessItIsTheOperators(t *testing.T) {
	c := nodetest.New(t, nil)
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	tap, err := node.New(c.Self("tap-0").Accord(), "tap-0", c.Self("tap-0").Secrets, "", slog.New(slog.NewTextHandler(log, nil)))
	if err != nil {
		t.Fatal(err)
	}
	go tap.RPC.Serve(t.Context(), tap.RPC.Server())

	const later = "9.0.0 commit abc levels 900,901 tap-levels " // A tap goes by the tap levels alone.
	for _, caller := range []string{"replica-0", "gateway-0", "vault-0"} {
		for _, subject := range []string{later + "700,900", later + "1,900", later + "800", "tapseal protocol 5-5", ""} {
			want := strings.Contains(subject, " 1,900")
			if got := admits(t, tap, c.Self(caller), subject); got != want || (tap.RPC.Incompatible(caller) == nil) != want {
				t.Errorf("%s with %q: admitted %t, and %v", caller, subject, got, tap.RPC.Incompatible(caller))
			}
		}
	}
	text, _ := os.ReadFile(log.Name())
	for part, want := range map[string]int{"replica-0": 1, "it speaks tap level 700,900": 1, "a gateway or a vault": 1, "gateway-0": 0, "vault-0": 0} {
		if strings.Count(string(text), part) != want {
			t.Errorf("the log should have %q %d times:\n%s", part, want, text)
		}
	}
}

func TestNodesOtherThanTapsMustShareALevel(t *testing.T) {
	c := nodetest.New(t, nil)
	replica := c.Self("replica-0")
	go replica.RPC.Serve(t.Context(), replica.RPC.Server())
	for levels, want := range map[string]bool{"1": true, "1,900": true, "900,901": false} {
		subject := "9.0.0 commit abc levels " + levels + " tap-levels 1 and something new"
		if admits(t, replica, c.Self("checker-0"), subject) != want || !admits(t, replica, c.Self("tap-0"), subject) {
			t.Errorf("with levels %s, a checker should be admitted: %t, and a tap always", levels, want)
		}
	}
}
