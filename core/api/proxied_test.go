package api_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	space "github.com/tapseal/tapseal/core/room"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

var fromLoopback = api.Options{ProxyProtocolFrom: []api.Network{{Prefix: netip.MustParsePrefix("127.0.0.1/32")}}, ClientTimeout: time.Second}

// proxyV2 returns a binary header with an extension after the addresses.
func proxyV2(command, family byte, source string) string {
	address := netip.MustParseAddr(source).AsSlice()
	rest := slices.Concat(address, make([]byte, len(address)), []byte{200, 0, 1, 187}, []byte{4, 0, 2, 0, 0})
	return "\r\n\r\n\x00\r\nQUIT\n" + string(binary.BigEndian.AppendUint16([]byte{command, family}, uint16(len(rest)))) + string(rest)
}

// askAfter sends a header and then a request, and returns whom the server charges for it. ok is false if it is not served.
func (s *stage) askAfter(header string) (_ space.Client, ok bool) {
	conn, err := net.Dial("tcp", s.address)
	if err != nil {
		s.Fatal(err)
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(30 * time.Second))
	request := head(len(unstreamed)) + unstreamed
	if s.tls == nil {
		request = header + request // in one packet
	} else {
		io.WriteString(conn, header)
		conn = tls.Client(conn, s.tls)
	}
	io.WriteString(conn, request)
	ended := make(chan bool, 1)
	go func() {
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		ended <- err == nil && response.StatusCode == http.StatusOK
	}()
	select {
	case call := <-s.calls:
		openaitest.To(call).Release(&link.Piece{Finish: wire.Stop}, nil)
		return call.Client, <-ended
	case <-ended:
		return space.Client{}, false
	}
}

func TestABalancerTellsItsClientsApartByThePROXYProtocol(t *testing.T) {
	withAndWithoutTLS(t, fromLoopback, func(s *stage) {
		var clients []space.Client
		for _, headers := range [][]string{
			{"PROXY TCP4 192.0.2.1 10.0.0.1 50000 443\r\n", proxyV2(0x21, 0x11, "192.0.2.1"), proxyV2(0x21, 0x21, "::ffff:192.0.2.1")},
			{"PROXY TCP4 192.0.2.2 10.0.0.1 50000 443\r\n"},
			{"PROXY TCP6 2001:db8::1 ::1 50000 443\r\n", proxyV2(0x21, 0x21, "2001:db8::2")},       // one network
			{"PROXY UNKNOWN\r\n", proxyV2(0x20, 0x11, "192.0.2.1"), proxyV2(0x21, 0, "192.0.2.1")}, // the balancer itself
		} {
			first, _ := s.askAfter(headers[0])
			if slices.Contains(clients, first) {
				s.Errorf("%q is taken for an earlier client", headers[0])
			}
			clients = append(clients, first)
			for _, header := range headers {
				if client, ok := s.askAfter(header); !ok || client != first {
					s.Errorf("after %q: served %t, as the same client %t", header, ok, client == first)
				}
			}
		}
	})
}

func TestOnlyANamedBalancerMaySendAPROXYHeaderAndItMust(t *testing.T) {
	const sound = "PROXY TCP4 192.0.2.1 10.0.0.1 50000 443\r\n"
	withAndWithoutTLS(t, fromLoopback, func(s *stage) {
		for _, header := range []string{"", "PROXY TCP4 nobody 10.0.0.1 1 2\r\n", "PROXY TCP4 192.0.2.1\r\n", proxyV2(0x22, 0x11, "192.0.2.1"),
			"PROXY UNKNOWN" + string(bytes.Repeat([]byte(" "), 100)) + "\r\n", sound + sound} {
			if _, ok := s.askAfter(header); ok {
				s.Errorf("a request was served after %q", header)
			}
		}
		s.elsewhere().wantStatus("a direct client", http.StatusOK)
	})
	withAndWithoutTLS(t, api.Options{}, func(s *stage) {
		if _, ok := s.askAfter(sound); ok {
			s.Error("anybody may choose an address")
		}
	})
}

func TestABalancersAddressIsReadAsPeopleTypeIt(t *testing.T) {
	for typed, want := range map[string]string{
		"10.0.0.7": "10.0.0.7/32", " 10.0.0.0/24 ": "10.0.0.0/24", "::ffff:10.0.0.7": "10.0.0.7/32", "fd00::/8": "fd00::/8",
		"balancer.example.com": "", "10.0.0.7:443": "", "": "",
	} {
		var n api.Network
		if err := n.UnmarshalText([]byte(typed)); (err != nil) != (want == "") || err == nil && n.String() != want {
			t.Errorf("%q gives %v and %v", typed, n, err)
		}
	}
}

func TestANamedProxyTellsItsClientsApartByXForwardedFor(t *testing.T) {
	chargedFor := func(s *stage, values ...string) space.Client {
		request := head(len(unstreamed)) + unstreamed
		for _, value := range values {
			request = strings.Replace(request, "\r\n\r\n", "\r\nX-Forwarded-For: "+value+"\r\n\r\n", 1)
		}
		_, in := s.dial(request)
		call := await(s.T, s.calls)
		openaitest.To(call).Release(&link.Piece{Finish: wire.Stop}, nil)
		s.read(in)
		return call.Client
	}
	withAndWithoutTLS(t, api.Options{ForwardedForFrom: fromLoopback.ProxyProtocolFrom}, func(s *stage) {
		var clients []space.Client
		for _, alike := range [][][]string{
			{{"192.0.2.1"}, {"192.0.2.2, 192.0.2.1"}, {"192.0.2.2", "192.0.2.1"}, {"192.0.2.1:50000"}, {"::ffff:192.0.2.1"}},
			{{"192.0.2.2"}},
			{{"2001:db8::1"}, {"[2001:db8::2]:50000"}}, // one network
			{nil, {"unknown"}, {"192.0.2.1, unknown"}}, // the proxy itself
		} {
			first := chargedFor(s, alike[0]...)
			if slices.Contains(clients, first) {
				s.Errorf("%q is taken for an earlier client", alike[0])
			}
			clients = append(clients, first)
			for _, values := range alike {
				if chargedFor(s, values...) != first {
					s.Errorf("%q is not the client of %q", values, alike[0])
				}
			}
		}
	})
	withAndWithoutTLS(t, api.Options{}, func(s *stage) {
		if chargedFor(s, "192.0.2.1") != chargedFor(s) {
			s.Error("anybody may choose an address")
		}
	})
}

// Traefik's check of a TCP service sends a fixed text, and speaks no TLS.
func TestATLSServerAnswersOnlyHealthInTheClear(t *testing.T) {
	var failing atomic.Bool
	options := fromLoopback
	options.Serves = func() bool { return !failing.Load() }
	s := newTLSStage(t, options)
	s.tls = nil
	want := func(path string, status int) {
		t.Helper()
		_, in := s.dial("PROXY UNKNOWN\r\nGET " + path + " HTTP/1.0\r\n\r\n")
		if r := s.read(in); r.StatusCode != status {
			t.Errorf("%s got %s, want %d", path, r.Status, status)
		}
	}
	want("/health", http.StatusOK)
	want("/v1/models", http.StatusBadRequest)
	failing.Store(true)
	want("/health", http.StatusServiceUnavailable)
}
