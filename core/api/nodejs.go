package api

import (
	"crypto/tls"
	"slices"
)

// nodeSuites begins the cipher suites that Node.js offers by default. Python lists the same protocols, but not these.
var nodeSuites = []uint16{
	tls.TLS_AES_256_GCM_SHA384, tls.TLS_CHACHA20_POLY1305_SHA256, tls.TLS_AES_128_GCM_SHA256, tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
}

// sparingNode returns a GetConfigForClient that calls check, and gives Node's fetch HTTP/1.1 if it lists that first. Over
// HTTP/2 it loses requests in a drain, and no version's timer counts interim responses: see journal/todays-clients.md.
func sparingNode(config *tls.Config, check func(*tls.ClientHelloInfo) error) func(*tls.ClientHelloInfo) (*tls.Config, error) {
	older := config.Clone()
	older.NextProtos = []string{"http/1.1"}
	return func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		suites := hello.CipherSuites[:min(len(hello.CipherSuites), len(nodeSuites))]
		if slices.Equal(hello.SupportedProtos, []string{"http/1.1", "h2"}) && slices.Equal(suites, nodeSuites) {
			return older, check(hello)
		}
		return nil, check(hello)
	}
}
