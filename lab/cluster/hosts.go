package cluster

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

const loopback = "127.0.0.1"

// replayer is a role for hosts, though not in the accord.
const replayer = "replayer"

// maxNodeNumber bounds the N of ROLE-N, so that a slip cannot ask for a billion.
const maxNodeNumber = 9999

// roles lists what a host can run, with those that others depend on first.
var roles = []string{"replica", "vault", "gateway", "office", "checker", replayer, "tap"}

// A Host is a machine or a network namespace, and the nodes that run on it.
type Host struct {
	Address string   // a name or an IP address, without a port
	Nodes   []string // each ROLE-N
	Prefix  []string // put before each node's command, which it must exec
}

// ParseHosts reads a list of hosts, one a line: an address, its nodes or ranges
// of them, and optionally "--" and a command prefix.
//
//	# a comment
//	10.0.0.1  replica-0 vault-0..2
//	10.0.0.2  tap-0..15 -- ip netns exec taps
func ParseHosts(text string) ([]Host, error) {
	var hosts []Host
	placed := map[string]int{}
	for i, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		host := Host{Address: words[0]}
		words = words[1:]
		if slices.Contains(words, "--") {
			at := slices.Index(words, "--")
			words, host.Prefix = words[:at], words[at+1:]
		}
		if strings.Contains(host.Address, "/") || strings.HasPrefix(host.Address, ".") {
			return nil, fmt.Errorf("line %d: %q is not a host's name or address", i+1, host.Address)
		}
		for _, word := range words {
			names, err := expand(word)
			if err != nil {
				return nil, fmt.Errorf("line %d: %w", i+1, err)
			}
			for _, name := range names {
				if placed[name] != 0 {
					return nil, fmt.Errorf("line %d: %s is already on line %d", i+1, name, placed[name])
				}
				placed[name] = i + 1
			}
			host.Nodes = append(host.Nodes, names...)
		}
		hosts = append(hosts, host)
	}
	return hosts, nil
}

// expand turns "tap-0..2" into tap-0, tap-1 and tap-2.
func expand(word string) ([]string, error) {
	role, span, _ := strings.Cut(word, "-")
	if !slices.Contains(roles, role) {
		return nil, fmt.Errorf("%q has no known role; the roles are %s", word, strings.Join(roles, ", "))
	}
	from, to, isRange := strings.Cut(span, "..")
	if !isRange {
		to = from
	}
	first, firstErr := strconv.Atoi(from)
	last, lastErr := strconv.Atoi(to)
	if firstErr != nil || lastErr != nil || first < 0 || last < first || last > maxNodeNumber {
		return nil, fmt.Errorf("%q should be like %s-0 or %[2]s-0..3", word, role)
	}
	return numbered(role, first, last+1), nil
}

// numbered returns the names of a role's nodes from first to end-1.
func numbered(role string, first, end int) []string {
	var names []string
	for n := first; n < end; n++ {
		names = append(names, role+"-"+strconv.Itoa(n))
	}
	return names
}

// splitName takes apart a name that numbered made.
func splitName(name string) (role string, number int) {
	role, digits, _ := strings.Cut(name, "-")
	number, _ = strconv.Atoi(digits)
	return role, number
}

// OneHost places so many nodes of each role on this machine's loopback address.
func OneHost(counts map[string]int) []Host {
	host := Host{Address: loopback}
	for _, role := range roles {
		host.Nodes = append(host.Nodes, numbered(role, 0, counts[role])...)
	}
	return []Host{host}
}
