package daemon

import (
	"errors"
	"net"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestAMovedNodeStartsOnlyOnItsNewHost(t *testing.T) {
	c := nodetest.New(t, nil)
	first := c.Accord
	tap, _ := first.Own().Node("tap-0")
	old, _, _ := net.SplitHostPort(tap.Addr)
	moved := c.Amend(func(t *wire.Terms) {
		t.Nodes[slices.IndexFunc(t.Nodes, func(n wire.Node) bool { return n.Name == "tap-0" })].Addr = "new:7002"
	})
	for name, c := range map[string]struct {
		given     *wire.Accord
		local     []string
		forwarded bool
		starts    bool
	}{
		"the new host":                          {moved, []string{"new"}, false, true},
		"another address of the same host":      {first, []string{old, "new"}, false, true},
		"the old host":                          {first, []string{old}, false, false},
		"the old host, with the amended accord": {moved, []string{old}, false, false},
		"the old host, behind a forwarder":      {first, nil, true, false},
		"the new host, behind a forwarder":      {moved, nil, true, true},
		"the same host, now behind a forwarder": {moved, []string{old}, true, true},
	} {
		err := checkHost(c.given, moved, "tap-0", c.forwarded, func(host string) (bool, error) { return slices.Contains(c.local, host), nil })
		if forGood := !c.starts && c.local != nil; (err == nil) != c.starts || errors.Is(err, ErrMoved) != forGood {
			t.Errorf("%s: got %v", name, err)
		}
	}
	noDNS := func(host string) (bool, error) {
		if host == old {
			return true, nil
		}
		return false, errors.New("no such host")
	}
	if err := checkHost(first, moved, "tap-0", false, noDNS); err == nil || errors.Is(err, ErrMoved) {
		t.Errorf("while the new name does not resolve, got %v, and it should be tried again", err)
	}
	for host, want := range map[string]bool{"127.0.0.1": true, "192.0.2.1": false} {
		if got, _ := isLocal(host); got != want {
			t.Errorf("%s is local: %v", host, got)
		}
	}
}

func TestAMovedOfficeDoesNotStartOnItsOldHost(t *testing.T) {
	c := nodetest.New(t, nil)
	at := func(host string) *wire.Accord {
		return c.Amend(func(t *wire.Terms) {
			t.Nodes[slices.IndexFunc(t.Nodes, func(n wire.Node) bool { return n.Name == "office-0" })].Public = "https://" + host + ":7000"
		})
	}
	at("localhost")
	if proxied := at("proxy"); checkHost(proxied, proxied, "office-0", false, func(host string) (bool, error) { return host != "proxy", nil }) != nil {
		t.Error("a console that was on loopback cannot be put behind a proxy")
	}
	if renamed := at("proxy2"); checkHost(renamed, renamed, "office-0", false, func(host string) (bool, error) { return host == "localhost", nil }) != nil {
		t.Error("a console that was once on loopback cannot be given another proxy")
	}
	before := at("old")
	moved := at("new")
	on := func(local string) func(string) (bool, error) {
		return func(host string) (bool, error) { return host == local, nil }
	}
	for name, given := range map[string]*wire.Accord{"old": before, "amended": moved} {
		if err := checkHost(given, moved, "office-0", false, on("old")); !errors.Is(err, ErrMoved) {
			t.Errorf("on the old host, with the %s accord, got %v", name, err)
		}
	}
	for local, listen := range map[string]bool{"new": false, "old": true, "one behind a proxy": false} {
		if err := checkHost(moved, moved, "office-0", listen, on(local)); err != nil {
			t.Errorf("with the amended accord, on the host %s, got %v", local, err)
		}
	}
}
