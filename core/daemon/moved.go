package daemon

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
)

// ErrMoved is the error of a node that is started on a host from which an amendment has moved it. It keeps its key, so it would
// be a twin of the node on the new host: two taps would end each other's lanes, and two replicas would vote as one.
var ErrMoved = errors.New("an amendment has moved this node to another host")

// checkHost returns an error if the named node may be on a host that it has left. That is ErrMoved only if it is sure, since a
// supervisor then gives up for good. given is the accord that the node was started with, and a also has the amendments that it has
// saved. forwarded says that it was told where to listen.
func checkHost(given, a *wire.Accord, name string, forwarded bool, isLocal func(host string) (bool, error)) error {
	hostIn := func(terms *wire.Accord) string {
		n, _ := terms.Directory().Node(name)
		if console, err := url.Parse(n.Public); n.Role == wire.Office && err == nil {
			return console.Hostname()
		}
		host, _, _ := net.SplitHostPort(n.Addr)
		return host
	}
	host := hostIn(a)
	var left []string
	for terms := a; terms != nil; terms = terms.Previous() {
		if old := hostIn(terms); old != host && old != "" {
			left = append(left, old)
		}
	}
	if n, _ := a.Directory().Node(name); n.Role == wire.Office {
		// A console that served only its own machine is often put behind a proxy next, and every host has a loopback.
		left = slices.DeleteFunc(left, func(old string) bool { return !namesOneHost(old) && old != hostIn(given) })
	}
	// Behind a forwarder neither address is this host's. Then only the new host is given the amended accord.
	stale := slices.Contains(left, hostIn(given))
	if len(left) == 0 || forwarded && !stale {
		return nil
	}
	here, err := isLocal(host)
	wasHere := slices.ContainsFunc(left, func(old string) bool { local, _ := isLocal(old); return local })
	const remedy = "disable it here; if that address is forwarded to this host, give it --listen and the amended accord"
	switch {
	case here || !wasHere && !stale:
		return nil
	case err != nil:
		return fmt.Errorf("cannot tell whether the new address of %s is this host's: %w", name, err)
	case wasHere:
		return fmt.Errorf("%w: %s is now at %s, so %s", ErrMoved, name, host, remedy)
	}
	return fmt.Errorf("%s has been moved to %s, which is not this host's address at present: %s", name, host, remedy)
}

func namesOneHost(host string) bool { return host != "localhost" && !net.ParseIP(host).IsLoopback() }

// isLocal reports whether a name or an address is one of this machine's.
//
// That it can be bound shows nothing, since hosts with a load balancer often allow that of any address. But the kernel
// routes only from its own IPv4 addresses, and chooses only its own IPv6 addresses as a source. Nothing is sent. Listing
// the interfaces would need netlink, which the service's sandbox forbids.
func isLocal(host string) (bool, error) {
	addresses, err := net.LookupIP(host)
	return slices.ContainsFunc(addresses, func(ip net.IP) bool {
		c, err := net.DialUDP("udp", &net.UDPAddr{IP: ip.To4()}, &net.UDPAddr{IP: ip, Port: 9})
		return err == nil && c.Close() == nil && c.LocalAddr().(*net.UDPAddr).IP.Equal(ip)
	}), err
}
