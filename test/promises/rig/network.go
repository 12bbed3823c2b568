//go:build linux

package rig

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A network is a star of veth pairs, with this process's namespace as the router. A partition is a
// routing rule that drops packets silently. A delay is one that sends them through this process.
type network struct {
	hosts  int
	rules  atomic.Int64
	delays [256]atomic.Int64 // by host
}

const router = "10.213.0.1"

func address(host int) string { return fmt.Sprint("10.213.1.", host+1) }

func (w *network) build() error {
	script := "link set lo up\naddress add " + router + "/32 dev lo\n" +
		"tuntap add slow mode tun\nlink set slow txqueuelen 10000 up\nroute add default dev slow table 100\n"
	err := errors.Join(
		os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0),
		os.WriteFile("/proc/sys/net/ipv4/conf/all/rp_filter", []byte("0"), 0),
		os.WriteFile("/proc/sys/net/ipv4/conf/default/rp_filter", []byte("0"), 0),
		// The router has its address on lo, so it would answer no ARP request if it inherited arp_ignore=1 from the host.
		os.WriteFile("/proc/sys/net/ipv4/conf/all/arp_ignore", []byte("0"), 0),
		os.WriteFile("/proc/sys/net/ipv4/conf/default/arp_ignore", []byte("0"), 0),
		run(script, "ip", "-batch", "-"))
	if err != nil {
		return err
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	request, _ := unix.NewIfreq("slow")
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return err
	}
	go w.holdUp(os.NewFile(uintptr(fd), "slow"))
	return nil
}

// addHost makes a namespace, and returns its number as a host.
func (w *network) addHost(name string) (host int, _ error) {
	host = w.hosts
	w.hosts++
	outside := fmt.Sprintf("netns add %s\nlink add name host%d type veth peer name eth0 netns %[1]s\n"+
		"link set host%[2]d up\nroute add %s dev host%[2]d\n", name, host, address(host))
	inside := fmt.Sprintf("link set lo up\nlink set eth0 up\naddress add %s/32 dev eth0\n"+
		"route add default via %s dev eth0 onlink\n", address(host), router)
	return host, errors.Join(run(outside, "ip", "-batch", "-"),
		run(inside, "nsenter", "--net=/run/netns/"+name, "ip", "-batch", "-"))
}

// holdUp hands each packet back to the router after its sender's delay, and up to a tenth more.
func (w *network) holdUp(tun *os.File) {
	for {
		packet := make([]byte, 1500)
		n, err := tun.Read(packet)
		must(err)
		const lastOfSource = 15
		delay := time.Duration(w.delays[packet[lastOfSource]-1].Load())
		time.AfterFunc(delay+rand.N(delay/10+1), func() { tun.Write(packet[:n]) })
	}
}

// add adds routing rules. Each set has a priority of its own, so that sets can overlap.
func (w *network) add(priority int64, rules []string) (remove func()) {
	priority += w.rules.Add(1) % 10000
	apply := func(verb string) {
		var script strings.Builder
		for _, rule := range rules {
			fmt.Fprintln(&script, "rule", verb, "priority", priority, rule)
		}
		must(run(script.String(), "ip", "-batch", "-"))
	}
	apply("add")
	return func() { apply("delete") }
}

// Cut drops what some nodes send to others, until heal is called.
func (r *Rig) Cut(from, to []*Node) (heal func()) {
	var rules []string
	for _, a := range from {
		for _, b := range to {
			rules = append(rules, fmt.Sprintf("iif host%d to %s blackhole", a.host, address(b.host)))
		}
	}
	return r.network.add(1, rules)
}

// Delay holds up what a node sends to the others, and reorders some of it, until heal is called.
func (r *Rig) Delay(n *Node, by time.Duration) (heal func()) {
	r.network.delays[n.host].Store(int64(by))
	return r.network.add(20000, []string{fmt.Sprintf("iif host%d lookup 100", n.host)})
}

// Peers returns the node at the other end of each TCP connection that n has, is trying to make, or has closed
// within the last minute.
func (n *Node) Peers() (peers []*Node) {
	table, err := exec.Command("nsenter", "--net=/run/netns/"+n.rig.prefix+n.machine, "cat", "/proc/net/tcp").Output()
	must(err)
	remote := map[string]*Node{} // by address, as the table writes it
	for _, other := range n.rig.Nodes {
		ip := netip.MustParseAddr(address(other.host)).As4()
		remote[fmt.Sprintf("%08X", binary.NativeEndian.Uint32(ip[:]))] = other
	}
	for line := range strings.Lines(string(table)) {
		ip, _, _ := strings.Cut(strings.Fields(line)[2], ":")
		if remote[ip] != nil {
			peers = append(peers, remote[ip])
		}
	}
	return peers
}
