package wire

import (
	"crypto/tls"
	"math"

	"github.com/tapseal/tapseal/core/canon"
)

// A Connection is a tap's word that it is one end of a TLS connection. All that comes over that connection is then the
// tap's, however it ends. To sign the certificate's key would not prove that, since the operator may have it too.
type Connection struct {
	Binding Hash // which only the two ends know
	Signed
}

// ConnectionOf returns a connection's statement, unsigned. It is nil before TLS 1.3, where whoever has the
// certificate's key may be able to work out the connection's keys.
func ConnectionOf(state *tls.ConnectionState) *Connection {
	if state == nil || state.Version < tls.VersionTLS13 {
		return nil
	}
	binding, err := state.ExportKeyingMaterial("EXPORTER-Channel-Binding", nil, len(Hash{})) // RFC 9266
	if err != nil {
		return nil
	}
	return &Connection{Binding: Hash(binding)}
}

func (*Connection) Kind() string          { return "connection" }
func (h *Connection) Body(c *canon.Coder) { h.Binding.Code(c) }

// Verify takes no key that has been replaced or retired, since that may have been stolen.
func (h *Connection) Verify(a *Accord) error { return a.CheckSigned(h, math.MaxUint64, Tap) }
