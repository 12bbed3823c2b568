package cluster

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"

	"github.com/tapseal/tapseal/audit"
)

// A Plan is everything about a new cluster but its keys.
type Plan struct {
	Name   string
	Hosts  []Host
	Policy audit.Policy
	Models []audit.Model
	HTTPS  bool // taps and the console serve over TLS

	// FirstPort is where each host's ports start: two for each node, in the
	// order of the list, for its service and then its monitor. If it is 0, the
	// ports are ones that are free on this machine.
	FirstPort int
}

// A layout is a folder's nodes.json: the nodes that run from it.
type layout struct {
	Version int         `json:"version"`
	Nodes   []placement `json:"nodes"`
}

const layoutVersion = 1

// A placement says where and how one node runs.
type placement struct {
	Name    string   `json:"name"`
	Host    string   `json:"host"`
	Monitor string   `json:"monitor"` // host:port
	Prefix  []string `json:"prefix,omitempty"`

	service string // host:port
}

// place gives every node its addresses, and returns them by role and number.
func (p Plan) place() ([]placement, error) {
	var placed []placement
	used := map[string]int{}
	for _, host := range p.Hosts {
		ports, err := p.ports(used[host.Address], 2*len(host.Nodes))
		if err != nil {
			return nil, err
		}
		used[host.Address] += len(ports)
		addr := func(i int) string { return net.JoinHostPort(host.Address, strconv.Itoa(ports[i])) }
		for i, name := range host.Nodes {
			placed = append(placed, placement{name, host.Address, addr(2*i + 1), host.Prefix, addr(2 * i)})
		}
	}
	slices.SortFunc(placed, func(a, b placement) int {
		aRole, aNumber := splitName(a.Name)
		bRole, bNumber := splitName(b.Name)
		return cmp.Or(slices.Index(roles, aRole)-slices.Index(roles, bRole), aNumber-bNumber)
	})
	count := map[string]int{}
	for _, at := range placed {
		role, number := splitName(at.Name)
		if number != count[role] {
			return nil, fmt.Errorf("the hosts have %s but no %s-%d", at.Name, role, count[role])
		}
		count[role]++
	}
	return placed, nil
}

// ports returns n ports for a host on which some are used already.
func (p Plan) ports(used, n int) ([]int, error) {
	if p.FirstPort == 0 {
		return freePorts(n)
	}
	if last := p.FirstPort + used + n - 1; last > math.MaxUint16 {
		return nil, fmt.Errorf("a host would need ports up to %d; start them lower", last)
	}
	ports := make([]int, n)
	for i := range ports {
		ports[i] = p.FirstPort + used + i
	}
	return ports, nil
}

// Terms returns the terms of the plan's accord, with no keys in them yet.
func (p Plan) Terms() (audit.Terms, error) {
	placed, err := p.place()
	return p.terms(placed), err
}

func (p Plan) terms(placed []placement) audit.Terms {
	count := map[audit.Role]int{}
	for _, at := range placed {
		role, _ := splitName(at.Name)
		count[audit.Role(role)]++
	}
	scheme := "http://"
	if p.HTTPS {
		scheme = "https://"
	}
	terms := audit.Terms{Name: p.Name, Policy: p.Policy, Models: p.Models}
	for _, at := range placed {
		role, number := splitName(at.Name)
		n := audit.Node{Name: at.Name, Role: audit.Role(role)}
		switch n.Role {
		case replayer:
			continue
		case audit.Tap:
			n.Public = scheme + at.service
			n.Gateways = gatewaysBehind(number, count[audit.Tap], count[audit.Gateway])
		case audit.Office:
			n.Public = scheme + at.service
		default:
			n.Addr = at.service
		}
		terms.Nodes = append(terms.Nodes, n)
	}
	return terms
}

// gatewaysBehind deals the gateways out evenly over the taps. Each link gets at
// least two, so that it survives losing one.
func gatewaysBehind(tap, taps, gateways int) []string {
	first := tap * gateways / taps
	var names []string
	for i := range min(gateways, max(2, (tap+1)*gateways/taps-first)) {
		names = append(names, fmt.Sprint("gateway-", (first+i)%gateways))
	}
	return names
}

// keyOwner returns the node whose key the named one holds. That is its own, except
// that a replayer holds its checker's. Replayers are dealt out over the checkers in turn.
func keyOwner(name string) string {
	if role, number := splitName(name); role == replayer {
		return fmt.Sprint("checker-", number%audit.Checkers)
	}
	return name
}
