package sites

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/office/register"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/sim"
)

// roundTrip is between the register and each site. Each site has a network of its own, so none can reach another.
const roundTrip = 70 * time.Millisecond

// A provider is some sites on the fake clock, with their roster and the register's folder.
type provider struct {
	t                *testing.T
	sites            []*bubble.Cluster
	operator, office config.Secrets
	roster           atomic.Pointer[evidence.Roster]
	data             string
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// newProvider starts a site for each list of flags.
func newProvider(t *testing.T, flags ...[]string) *provider { return newSkewedProvider(t, 0, flags...) }

// newSkewedProvider is like newProvider, with all the sites' clocks ahead of the register's.
func newSkewedProvider(t *testing.T, ahead time.Duration, flags ...[]string) *provider {
	p := &provider{t: t, data: t.TempDir()}
	p.operator.Signing, p.office.Signing = accord.NewSecret(), accord.NewSecret()
	p.roster.Store(new(evidence.Roster))
	p.publish(func(e *evidence.Edition) {
		e.Name, e.Register, e.Operator, e.Office = "test", "http://127.0.0.3:80", p.operator.Public(), p.office.Public()
		for i, own := range flags {
			c := bubble.New(t, append([]string{"--vaults=3", "--gateways=1", "--models=nano", "--samples=6"}, own...)...)
			s := evidence.SiteOf(fmt.Sprint("site-", i), c.Accord(), time.Now())
			s.Console = fmt.Sprint("http://127.0.0.3:", 8000+i) // since every network has the same addresses
			p.sites, e.Sites = append(p.sites, c), append(e.Sites, s)
		}
	})
	for _, c := range p.sites {
		for _, name := range c.Names() {
			c.Skew(name, ahead)
		}
		c.Restart(c.Names()...)
	}
	for _, c := range p.sites {
		c.WaitReady(c.Names()...)
	}
	t.Cleanup(func() { // Otherwise each would run on, for the minutes in which another is cleaned up.
		for _, c := range p.sites {
			c.Kill(c.Names()...)
		}
	})
	return p
}

// publish has both parties sign the next edition.
func (p *provider) publish(edit func(*evidence.Edition)) {
	roster := *p.roster.Load()
	e := roster.Draft()
	edit(&e)
	e.OperatorSignature, e.OfficeSignature = e.Sign(p.operator.SigningKey()), e.Sign(p.office.SigningKey())
	p.roster.Store(new(must(roster.With(e))))
}

func (p *provider) newRegister() *register.Register {
	log := slog.New(slog.DiscardHandler)
	return must(register.New(register.Config{
		Data: p.data, Log: log,
		Roster: func() (evidence.Roster, error) { return *p.roster.Load(), nil },
		Open: func(s evidence.Site) (*node.Self, error) {
			for _, c := range p.sites {
				if c.Accord().ID() == s.Accord {
					machine := c.Machine("register").(*sim.Process)
					machine.SetDistance(roundTrip / 2)
					return node.NewOn(machine, c.Accord(), "office-0", c.Secrets("office-0"), "", log)
				}
			}
			return nil, fmt.Errorf("%s has no folder", s.Name)
		},
	}))
}

// startRegister runs a register on the provider's folder, until stop is called or the test ends.
func (p *provider) startRegister() (r *register.Register, stop func()) {
	r = p.newRegister()
	ctx, cancel := context.WithCancel(p.t.Context())
	var wg sync.WaitGroup
	wg.Go(func() { r.Run(ctx) })
	stop = func() { cancel(); wg.Wait() }
	p.t.Cleanup(stop)
	return r, stop
}

// await returns the first judgement of the whole life that passes a test.
func (p *provider) await(r *register.Register, what string, test func(*register.Judgement) bool) (
	j *register.Judgement) {
	p.t.Helper()
	if !bubble.Within(bubble.Timeout, func() bool { j = r.Judge(recount.Span{}); return test(j) }) {
		p.t.Fatalf("gave up waiting for %s: %s, because %s", what, j.Overall, j.Because)
	}
	return j
}

func is(want standing.Compliance) func(*register.Judgement) bool {
	return func(j *register.Judgement) bool { return j.Overall == want }
}

// forward passes every connection at a listener on, as a load balancer would, until the listener is closed.
func forward(l net.Listener, dial func() (net.Conn, error)) {
	for {
		in, err := l.Accept()
		if err != nil {
			return
		}
		go func() {
			defer in.Close()
			out, err := dial()
			if err != nil {
				return
			}
			go func() { io.Copy(out, in); out.Close() }()
			io.Copy(in, out)
		}()
	}
}
