package gateway

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// tapsGrace is how long after its start a gateway waits for its taps to connect. A running tap dials at least four times
// a second, so one that takes this long is taken to be down.
const tapsGrace = 5 * time.Second

var errChecking = errors.New("waiting for an engine to give the known answers")

// readyForTaps is what /readyz reports. It is like ready, but also waits until the gateway's taps have been told that it is
// serving. Otherwise a rolling upgrade could stop a link's other gateway while the tap has no connection to this one.
// For the same reason it waits for the first check of the engines.
func (g *gateway) readyForTaps() error {
	if g.engines.Starting != nil && g.engines.Starting() {
		return errChecking
	}
	if err := g.ready(); err != nil || time.Since(g.started) > tapsGrace {
		return err
	}
	for _, tap := range g.self.Accord().Directory().StayingNodes() {
		if _, told := g.told.Load(tap.Name); !told && slices.Contains(tap.Gateways, g.self.Name) {
			return fmt.Errorf("waiting a few seconds for %s to connect", tap.Name)
		}
	}
	return nil
}
