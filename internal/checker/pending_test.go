package checker

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// Probes that are all small are easily told from customers' requests, and so let around a bypass.
func TestProbesKeepTheirSizeUntilNewTermsAreInForce(t *testing.T) {
	c := nodetest.New(t, nil, func(terms *wire.Terms) {
		terms.Policy.Probe.Duration, terms.Policy.Epoch.Duration = time.Minute, time.Hour
	})
	a := c.Amend(func(terms *wire.Terms) { terms.Policy.Probe.Duration = time.Second })
	self := c.Self("checker-0")
	p := newProber(self, ledger.New(self), nil)
	longest := func() (bytes int) {
		for range 300 {
			bytes = max(bytes, len(p.template(a, probeForm{}).Body))
		}
		return bytes
	}
	before := longest()
	self.SetSealed(a.LastAmendment().From)
	if after := longest(); before < after+300 {
		t.Errorf("probes have up to %d bytes under the first terms, and %d under the new", before, after)
	}
}
