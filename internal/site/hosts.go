package site

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/internal/accord"
)

// Replayer is the role of a worker that runs the model again for a checker. It is a role in a list of
// hosts, but not in the accord, because a replayer's key is made from its checker's.
const Replayer = "replayer"

// maxNodeNumber is the largest N in a name ROLE-N, so that a mistyped range cannot ask for a billion nodes.
const maxNodeNumber = 9999

// Roles lists the roles that a host can run. A role comes before the roles that depend on it.
var Roles = []string{"replica", "vault", "gateway", "office", "checker", Replayer, "tap"}

// A Host is a machine or a network namespace, and the nodes that run on it.
type Host struct {
	Address string   // a name or an IP address, without a port
	Nodes   []string // names of the form ROLE-N
	Prefix  []string // words to put before each node's command; the prefix must exec that command
	Party   string   // who runs them, or ""
	Rack    string   // of its vaults and gateways, or ""
}

// bracketedHost matches a line that starts with an IPv6 address as a URL has it.
var bracketedHost = regexp.MustCompile(`^\[([[:xdigit:].]*:[[:xdigit:].]*:[[:xdigit:]:.]*)\]`)

// ParseHosts reads a list of hosts, one a line: an address, its nodes or ranges
// of them, and optionally "--" and a command prefix. A name in brackets says who runs the hosts below it.
// "rack=NAME" among the nodes says where the host stands.
//
//	# a comment
//	[Example AI]
//	10.0.0.1  gateway-0 vault-0..2 rack=a
//	10.0.0.2  tap-0..15 -- ip netns exec taps
func ParseHosts(text string) ([]Host, error) {
	var hosts []Host
	var party string
	lineOf := map[string]int{}
	for i, line := range strings.Split(text, "\n") {
		line = strings.TrimSpace(line)
		if strings.HasPrefix(line, "[") && !bracketedHost.MatchString(line) {
			var err error
			if party, err = parseHeading(line); err != nil {
				return nil, fmt.Errorf("line %d: %w", i+1, err)
			}
			continue
		}
		line, _, _ = strings.Cut(line, "#")
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		if strings.HasSuffix(words[0], "]") {
			words[0] = bracketedHost.ReplaceAllString(words[0], "$1")
		}
		host := Host{Address: strings.ToLower(words[0]), Party: party}
		words = words[1:]
		if slices.Contains(words, "--") {
			at := slices.Index(words, "--")
			words, host.Prefix = words[:at], words[at+1:]
		}
		words, err := host.takeRack(words)
		if err := errors.Join(err, accord.CheckHost(host.Address)); err != nil {
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		}
		if len(words) == 0 {
			return nil, fmt.Errorf("line %d: %q has no nodes: if it is a party, put it in brackets", i+1, host.Address)
		}
		for _, word := range words {
			names, err := expand(word)
			if err != nil {
				return nil, fmt.Errorf("line %d: %w", i+1, err)
			}
			for _, name := range names {
				if lineOf[name] != 0 {
					return nil, fmt.Errorf("line %d: %s is already on line %d", i+1, name, lineOf[name])
				}
				lineOf[name] = i + 1
			}
			host.Nodes = append(host.Nodes, names...)
		}
		if at := slices.IndexFunc(hosts, host.inAnotherRack); at >= 0 {
			return nil, fmt.Errorf("line %d: %s is already in the rack %s", i+1, host.Address, hosts[at].Rack)
		}
		hosts = append(hosts, host)
	}
	return hosts, nil
}

var rackSetting = regexp.MustCompile(`(?i)(?:^| )rack ?= ?(\S*)`)

// takeRack sets the host's rack if some words of its line name one, and returns the other words.
func (h *Host) takeRack(words []string) ([]string, error) {
	line := strings.Join(words, " ")
	for i, setting := range rackSetting.FindAllStringSubmatch(line, -1) {
		h.Rack = strings.ToLower(strings.Trim(setting[1], `"'“”‘’`))
		if i > 0 || h.Rack == "" {
			return nil, errors.New("give a host one rack, as in rack=a")
		}
	}
	return strings.Fields(rackSetting.ReplaceAllString(line, "")), nil
}

// inAnotherRack reports whether two lines put one machine in different racks. A trial on loopback may.
func (h *Host) inAnotherRack(other Host) bool {
	differ := h.Rack != other.Rack && h.Rack != "" && other.Rack != ""
	return differ && h.Address == other.Address && !config.IsLoopback(h.Address)
}

// parseHeading returns the name in the brackets that start a line. It may hold "#", and brackets in pairs.
func parseHeading(line string) (string, error) {
	depth := 0
	end := strings.IndexFunc(line, func(r rune) bool {
		switch r {
		case '[':
			depth++
		case ']':
			depth--
		}
		return depth == 0
	})
	if end < 0 {
		return "", errors.New("the party's name lacks its closing bracket")
	}
	name, rest := strings.TrimSpace(line[1:end]), strings.TrimSpace(line[end+1:])
	switch {
	case rest != "" && rest[0] != '#':
		return "", fmt.Errorf("%q follows the party's name: put each host on a line of its own", rest)
	case name == "" || !canon.IsLabel(name):
		return "", fmt.Errorf("a party's name is 1 to %d bytes of UTF-8, with no control or direction characters, not %q",
			canon.MaxName, name)
	}
	return name, nil
}

// expand turns "tap-0..2" into tap-0, tap-1 and tap-2.
func expand(word string) ([]string, error) {
	role, span, _ := strings.Cut(word, "-")
	if !slices.Contains(Roles, role) {
		return nil, fmt.Errorf("%q has no known role; the roles are %s", word, strings.Join(Roles, ", "))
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

// SplitName splits a node's name, such as "tap-3", into its role and its number.
func SplitName(name string) (role string, number int) {
	role, digits, _ := strings.Cut(name, "-")
	number, _ = strconv.Atoi(digits)
	return role, number
}
