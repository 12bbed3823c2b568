package gateway

import "github.com/tapseal/tapseal/core/rpc"

// connectedTo reports whether a tap has a connection to the gateway.
func (g *gateway) connectedTo(tap string) bool {
	for c := range g.conns.Range {
		if rpc.Caller(c.(*conn).stream.Context()).Name == tap {
			return true
		}
	}
	return false
}
