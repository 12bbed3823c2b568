package api

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"
)

// This file takes a client's address from a balancer: by versions 1 and 2 of HAProxy's PROXY protocol, or from
// X-Forwarded-For if the balancer ends TLS. The address decides only whose share a connection and its calls count
// against. It is neither recorded nor passed on.

// A Network is an IP address, or a range of them such as 10.0.0.0/24.
type Network struct{ netip.Prefix }

func (n *Network) UnmarshalText(text []byte) error {
	typed := strings.TrimSpace(string(text))
	if ip, err := netip.ParseAddr(typed); err == nil {
		typed = netip.PrefixFrom(ip.Unmap(), ip.Unmap().BitLen()).String()
	}
	prefix, err := netip.ParsePrefix(typed)
	if err != nil {
		return fmt.Errorf("%q is neither an IP address such as 10.0.0.7, nor a range such as 10.0.0.0/24", text)
	}
	n.Prefix = prefix
	return nil
}

// peerOf returns the address at a connection's other end.
func peerOf(c net.Conn) netip.Addr {
	peer, _ := netip.ParseAddrPort(c.RemoteAddr().String())
	return peer.Addr().Unmap().WithZone("")
}

func within(networks []Network, peer netip.Addr) bool {
	return slices.ContainsFunc(networks, func(n Network) bool { return n.Contains(peer) })
}

// clientAddress returns the hash of the address that a request counts against. A named proxy appends its client's to
// X-Forwarded-For, perhaps with a port. Whatever comes before that is the client's own word.
func (s *socket) clientAddress(h *head) uint64 {
	if !s.forwards {
		return s.place.address
	}
	last := strings.TrimSpace(h.forwardedFor[strings.LastIndexByte(h.forwardedFor, ',')+1:])
	if host, _, err := net.SplitHostPort(last); err == nil {
		last = host
	}
	if client, err := netip.ParseAddr(last); err == nil {
		return addressOf(client.Unmap().WithZone(""))
	}
	return s.place.address
}

// adoptClient reads the PROXY header of a named balancer's connection, and moves the connection to its client's share.
// The header must be there. If it only might, a client behind a balancer that sends none could send its own.
func (s *socket) adoptClient() error {
	_ = s.SetReadDeadline(time.Now().Add(s.server.ClientTimeout))
	client, err := readProxyHeader(s)
	if err == nil && client.IsValid() {
		s.server.connPlaces.move(&s.place, addressOf(client.Unmap()))
	}
	return err
}

var errProxyHeader = errors.New("no PROXY header")

const (
	proxyV1, longestProxyV1 = "PROXY ", 107
	proxyV2                 = "\r\n\r\n\x00\r\nQUIT\n"
)

// readProxyHeader reads a header, and nothing that follows it. The address is not valid if the balancer speaks for itself,
// as in a health check.
func readProxyHeader(r io.Reader) (client netip.Addr, _ error) {
	var start [len(proxyV2)]byte // No header is shorter.
	_, err := io.ReadFull(r, start[:])
	switch {
	case err != nil:
		return client, err
	case string(start[:]) == proxyV2:
		return readProxyV2(r)
	case strings.HasPrefix(string(start[:]), proxyV1):
		return readProxyV1(r, start[:])
	}
	return client, errProxyHeader
}

// readProxyV1 reads the rest of a line such as "PROXY TCP4 192.0.2.1 10.0.0.7 50000 443".
func readProxyV1(r io.Reader, line []byte) (client netip.Addr, _ error) {
	for next := make([]byte, 1); !bytes.HasSuffix(line, []byte("\r\n")); line = append(line, next...) {
		if _, err := io.ReadFull(r, next); err != nil || len(line) == longestProxyV1 {
			return client, errProxyHeader
		}
	}
	switch fields := strings.Fields(string(line)); {
	case len(fields) >= 2 && fields[1] == "UNKNOWN":
		return client, nil
	case len(fields) == 6 && (fields[1] == "TCP4" || fields[1] == "TCP6"):
		return netip.ParseAddr(fields[2])
	}
	return client, errProxyHeader
}

// readProxyV2 reads what follows the signature: a command, a family, a length, the addresses, and extensions.
func readProxyV2(r io.Reader) (client netip.Addr, _ error) {
	const local, proxy, ipv4, ipv6 = 0x20, 0x21, 1, 2
	var head [4]byte
	if _, err := io.ReadFull(r, head[:]); err != nil || head[0] != local && head[0] != proxy {
		return client, errProxyHeader
	}
	rest := int64(binary.BigEndian.Uint16(head[2:]))
	if family := head[1] >> 4; head[0] == proxy && (family == ipv4 || family == ipv6) {
		source := make([]byte, map[byte]int{ipv4: net.IPv4len, ipv6: net.IPv6len}[family])
		rest -= int64(len(source))
		if rest < 0 {
			return client, errProxyHeader
		}
		if _, err := io.ReadFull(r, source); err != nil {
			return client, err
		}
		client, _ = netip.AddrFromSlice(source)
	}
	_, err := io.CopyN(io.Discard, r, rest)
	return client, err
}
