package daemon

import (
	"crypto/tls"
	"fmt"
	"net/url"

	"github.com/tapseal/tapseal/audit"
)

// TLSFlags name the certificate of a node that has a public address: a tap or the office.
type TLSFlags struct {
	TLSCert string `name:"tls-cert" type:"path" placeholder:"FILE" and:"tls" help:"Tap or office with an https address: its certificate chain, in PEM."`
	TLSKey  string `name:"tls-key" type:"path" placeholder:"FILE" and:"tls" help:"And that certificate's key."`
}

// PublicTLS returns the TLS settings for the node's public address, or nil for plain HTTP.
func (f TLSFlags) PublicTLS(n audit.Node) (*tls.Config, error) {
	public, err := url.Parse(n.Public)
	if err != nil {
		return nil, err
	}
	if (public.Scheme == "https") != (f.TLSCert != "") {
		return nil, fmt.Errorf("--tls-cert and --tls-key go with an https address in the accord, and %s has %q", n.Name, n.Public)
	}
	if f.TLSCert == "" {
		return nil, nil
	}
	certificate, err := tls.LoadX509KeyPair(f.TLSCert, f.TLSKey)
	return &tls.Config{Certificates: []tls.Certificate{certificate}}, err
}
