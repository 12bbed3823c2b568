package wire

import (
	"github.com/tapseal/tapseal/core/canon"
)

// A Connection is a tap's word that it is one end of a TLS connection. All that comes over that connection is then the
// tap's, however it ends. To sign the certificate's key would not prove that, since the operator may have it too.
type Connection struct {
	Binding Hash // which only the two ends know
	Signed
}

func (*Connection) Kind() string          { return "connection" }
func (h *Connection) Body(c *canon.Coder) { h.Binding.Code(c) }

// Verify takes no key that has been replaced or retired, since that may have been stolen.
func (h *Connection) Verify(a *Accord) error { return a.CheckSigned(h) }
