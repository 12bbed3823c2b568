package accord

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
)

// This file finds slips of the hand that leave terms valid, but not as they were meant. Nodes do not look for them,
// since an accord that is in force must go on opening.

var (
	hostName   = regexp.MustCompile(`^(\w([\w-]{0,61}\w)?\.)*\w([\w-]{0,61}\w)?\.?$`)
	endsNumber = regexp.MustCompile(`(^|\.)\d+\.?$`)
)

// CheckHost returns an error unless host is an IP address or a host's name, with no port.
func CheckHost(host string) error {
	if ip, err := netip.ParseAddr(host); err == nil && ip.Zone() == "" {
		return nil
	}
	switch _, _, err := net.SplitHostPort(host); {
	case err == nil && !strings.Contains(host, "/"):
		return fmt.Errorf("%q has a port or a colon: give only the host, since ports count up from --first-port", host)
	case !hostName.MatchString(host):
		return fmt.Errorf("%q is not a host's name or address", host)
	case endsNumber.MatchString(host):
		return fmt.Errorf("%q is not an IP address, which has four numbers from 0 to 255 with no leading zeros", host)
	}
	return nil
}

// CheckAddresses returns an error for each address of a node that nobody could dial, unless a node had it before.
// It also refuses plain HTTP off loopback, unless the nodes before used that too.
func CheckAddresses(before, nodes []wire.Node) error {
	old := map[string]bool{"": true}
	for _, n := range before {
		old[n.Addr], old[n.Public] = true, true
	}
	var errs []error
	wasExposed := slices.ContainsFunc(before, isExposed)
	for _, n := range nodes {
		if isExposed(n) && !wasExposed {
			errs = append(errs, fmt.Errorf("anybody on the way to %s could read what is sent to %s: use https://",
				n.Public, n.Name))
		}
		for _, address := range []string{n.Addr, n.Public} {
			if err := checkAddress(address); err != nil && !old[address] {
				errs = append(errs, fmt.Errorf("the address of %s: %w", n.Name, err))
			}
		}
	}
	return errors.Join(errs...)
}

func isExposed(n wire.Node) bool {
	return !strings.HasPrefix(n.Public, "https://") && isRemote(n.Public)
}

// OnOneMachine reports whether all the nodes' addresses are on loopback.
func OnOneMachine(nodes []wire.Node) bool {
	return !slices.ContainsFunc(nodes, func(n wire.Node) bool { return isRemote(n.Addr) || isRemote(n.Public) })
}

// isRemote reports whether another machine might reach an address, which may be empty.
func isRemote(address string) bool {
	host, _, _ := splitAddress(address)
	return address != "" && !config.IsLoopback(host)
}

func splitAddress(address string) (host, port string, _ error) {
	return net.SplitHostPort(address[strings.LastIndex(address, "/")+1:])
}

// checkAddress checks HOST:PORT, which may follow a scheme.
func checkAddress(address string) error {
	host, port, err := splitAddress(address)
	if err != nil {
		return err
	}
	if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 {
		return fmt.Errorf("the port %s is not from 1 to 65535", port)
	}
	return CheckHost(host)
}

// CheckBudgetsStated returns an error if the file that p was read from leaves out a budget, which would then be zero.
func CheckBudgetsStated(path string, p *wire.Policy) error {
	var stated, whole map[string]any
	text, err := toml.Marshal(map[string]any{"policy": p})
	if err := errors.Join(err, toml.Unmarshal(text, &whole), config.Read(path, &stated)); err != nil {
		return err
	}
	// Terms with no policy at all fail their validation, which says more.
	if missing := missingBudgets("", whole, stated); len(missing) > 0 && *p != (wire.Policy{}) {
		return fmt.Errorf("%s lacks %s: state each budget, even one of 0", path, strings.Join(missing, ", "))
	}
	return nil
}

func missingBudgets(prefix string, whole, stated map[string]any) (missing []string) {
	values := map[string]any{}
	for key, value := range stated {
		values[strings.ToLower(key)] = value // as the decoder matches keys
	}
	for _, key := range slices.Sorted(maps.Keys(whole)) {
		if table, isTable := whole[key].(map[string]any); isTable {
			inner, _ := values[key].(map[string]any)
			missing = append(missing, missingBudgets(prefix+key+".", table, inner)...)
		} else if strings.HasSuffix(key, "budget") && values[key] == nil {
			missing = append(missing, prefix+key)
		}
	}
	return missing
}
