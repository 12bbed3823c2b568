package checker

import (
	"net/http"
	"slices"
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

func TestAProxyIsNotedInFrontOfATapThatIsDueToRetire(t *testing.T) {
	c := nodetest.New(t, nodetest.Counts{wire.Tap: 2})
	tap, _ := c.Accord.Own().Node("tap-0")
	a := c.Amend(func(terms *wire.Terms) {
		terms.Nodes = slices.DeleteFunc(terms.Nodes, func(n wire.Node) bool { return n.Name == tap.Name })
	})
	s := &sender{accord: func() *wire.Accord { return a }}
	s.noteProxy(tap.Public, &http.Response{StatusCode: http.StatusOK})
	if due := s.paths.corrections(nil, "checker-0"); len(due) != 1 || due[0].Profile != wire.ProxiedLink(tap.Name) {
		t.Errorf("the checker would attest %+v", due)
	}
}
