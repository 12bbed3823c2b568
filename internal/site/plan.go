package site

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
)

// A Plan is everything about a new cluster but its keys. [Plan.Resolve] turns it into the terms of an
// accord, and an address for each node.
type Plan struct {
	Name   string
	Level  build.Level // if zero, this build's own
	Hosts  []Host
	Policy wire.Policy
	Models []wire.Model
	HTTPS  bool // taps and the console serve over TLS

	// HTTPSOffLoopback has them do so at least wherever another machine could reach them.
	HTTPSOffLoopback bool

	// FirstPort is the first port that is used on each host. Each node takes two ports, in the order of
	// the host's list: one for its service, and then one for its monitor, which serves its health and
	// metrics. A tap takes a third, for the operator's nodes.
	FirstPort int

	// FreePorts, if set, supplies the ports instead. That suits only a cluster that will run on this machine.
	FreePorts func(n int) ([]int, error)
}

// An Assignment says on which host and ports one node runs.
type Assignment struct {
	Name    string   `json:"name"`
	Host    string   `json:"host"`
	Monitor string   `json:"monitor"` // host:port
	Prefix  []string `json:"prefix,omitempty"`

	service string // host:port
	inner   string // a tap's host:port for the operator's nodes
	party   string
	rack    string
}

// assign gives every node its addresses, and returns the nodes sorted by role and number. Each role's
// numbers must run from 0 with none missing.
func (p Plan) assign() ([]Assignment, error) {
	var assigned []Assignment
	used := map[string]int{}
	for _, host := range p.Hosts {
		for _, name := range host.Nodes {
			need := 2
			if role, _ := SplitName(name); role == string(wire.Tap) {
				need++
			}
			ports, err := p.ports(used[host.Address], need)
			if err != nil {
				return nil, err
			}
			used[host.Address] += need
			addr := func(i int) string { return net.JoinHostPort(host.Address, strconv.Itoa(ports[i])) }
			assigned = append(assigned,
				Assignment{name, host.Address, addr(1), host.Prefix, addr(0), addr(need - 1), host.Party, host.Rack})
		}
	}
	slices.SortFunc(assigned, func(a, b Assignment) int {
		aRole, aNumber := SplitName(a.Name)
		bRole, bNumber := SplitName(b.Name)
		return cmp.Or(slices.Index(Roles, aRole)-slices.Index(Roles, bRole), aNumber-bNumber)
	})
	count := map[string]int{}
	for _, at := range assigned {
		role, number := SplitName(at.Name)
		if number != count[role] {
			return nil, fmt.Errorf("the hosts have %s but no %s-%d", at.Name, role, count[role])
		}
		count[role]++
	}
	return assigned, nil
}

// ports returns n more ports for a host. The argument used is how many the host has already been given.
func (p Plan) ports(used, n int) ([]int, error) {
	if p.FreePorts != nil {
		return p.FreePorts(n)
	}
	if p.FirstPort == 0 {
		return nil, errors.New("the first port cannot be 0")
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

// Resolve returns the terms of the plan's accord, with no keys in them yet, and each node's host and ports.
func (p Plan) Resolve() (wire.Terms, []Assignment, error) {
	assigned, err := p.assign()
	return p.terms(assigned), assigned, err
}

func (p Plan) terms(assigned []Assignment) wire.Terms {
	count := map[wire.Role]int{}
	var gatewayRacks []string
	for _, at := range assigned {
		role, _ := SplitName(at.Name)
		count[wire.Role(role)]++
		if wire.Role(role) == wire.Gateway {
			gatewayRacks = append(gatewayRacks, at.rack)
		}
	}
	terms := wire.Terms{Name: p.Name, Policy: p.Policy, Models: p.Models}
	terms.Level = cmp.Or(p.Level, build.Newest)
	if oldest := build.This.TapLevels[0]; oldest > 1 {
		terms.TapLevel = oldest
	}
	for _, at := range assigned {
		role, number := SplitName(at.Name)
		n := wire.Node{Name: at.Name, Role: wire.Role(role), Party: at.party}
		switch n.Role {
		case Replayer:
			continue
		case wire.Tap:
			n.Addr, n.Public = at.inner, p.publicURL(at)
			n.Gateways = inTwoRacks(gatewaysBehind(number, count[wire.Tap], count[wire.Gateway]), gatewayRacks)
		case wire.Office:
			n.Public = p.publicURL(at)
		case wire.Vault, wire.Gateway:
			n.Addr, n.Rack = at.service, at.rack
		default:
			n.Addr = at.service
		}
		terms.Nodes = append(terms.Nodes, n)
	}
	return terms
}

func (p Plan) publicURL(at Assignment) string {
	if p.HTTPS || p.HTTPSOffLoopback && !config.IsLoopback(at.Host) {
		return "https://" + at.service
	}
	return "http://" + at.service
}

// gatewaysBehind returns the names of the gateways that serve the tap with the given number, in a cluster
// with the given numbers of taps and gateways. The gateways are spread evenly over the taps. Unless the
// cluster has only one gateway, each tap gets at least two, so that its link survives the loss of one.
func gatewaysBehind(tap, taps, gateways int) []string {
	first := tap * gateways / taps
	var names []string
	for i := range min(gateways, max(2, (tap+1)*gateways/taps-first)) {
		names = append(names, fmt.Sprint("gateway-", (first+i)%gateways))
	}
	return names
}

// inTwoRacks adds the next gateway of another rack to a tap's gateways, if those all share one.
// racks has each gateway's.
func inTwoRacks(names, racks []string) []string {
	if len(names) == 0 {
		return nil
	}
	_, first := SplitName(names[0])
	for i := range racks {
		if other := (first + i) % len(racks); racks[other] != racks[first] {
			if i >= len(names) {
				names = append(names, fmt.Sprint("gateway-", other))
			}
			break
		}
	}
	return names
}
