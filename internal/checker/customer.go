package checker

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	utls "github.com/refraction-networking/utls"
	"golang.org/x/net/proxy"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/wire"
)

// This file gives probes the connections of real customers: those of a [library], which are sometimes used again.

// idleFor is how long the libraries keep a connection that is not in use.
const idleFor = 5 * time.Second

// A customer is one imitated client of one link, which sends one request at a time.
type customer struct {
	library   *library
	born      time.Time
	headers   map[string]string // of its last request
	transport *http.Transport
	http2     *http.Transport // if not nil, connections are each a [libraryConn], and transport has only those in HTTP/1.1
	inHTTP2   bool            // which of the two the link chose last
	passed    atomic.Pointer[passedConn]
	signed    *wire.Connection // the last statement, which a tap gives only in a connection's first response
}

// newCustomer returns a customer that reaches a link by the dialer, proxy and authorities of base.
func newCustomer(base *http.Transport, link string, l *library) *customer {
	c := &customer{library: l, born: time.Now(), transport: base.Clone()}
	c.transport.DisableKeepAlives, c.transport.IdleConnTimeout = false, idleFor
	to, err := url.Parse(link)
	var via *url.URL
	if err == nil && base.Proxy != nil {
		via, err = base.Proxy(&http.Request{URL: to})
	}
	if l.hello == "" || err != nil || via != nil && to.Scheme == "http" { // Such a proxy writes the request anew.
		return c
	}
	connect := func(ctx context.Context) (*libraryConn, error) {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		conn, err := dialThrough(ctx, base, via, addressOf(to))
		if err != nil {
			return nil, err
		} else if to.Scheme == "http" {
			return &libraryConn{Conn: conn}, nil
		}
		return l.shakeHands(ctx, conn, &utls.Config{
			ServerName: to.Hostname(), RootCAs: cmp.Or(base.TLSClientConfig, new(tls.Config)).RootCAs,
			DynamicRecordSizingDisabled: true, // Only Go begins with short records.
		})
	}
	c.transport.Proxy = nil
	c.http2 = withCurlsHTTP2(c.transport)
	c.transport.DialContext, c.http2.DialContext = c.dialFor(false, connect), c.dialFor(true, connect)
	return c
}

// A passedConn is on its way from one of a customer's transports to the other. Only the handshake tells which is needed.
type passedConn struct {
	conn    *libraryConn
	closing *time.Timer // whoever stops it owns conn
}

var errOtherProtocol = errors.New("the link chose the other version of HTTP")

// dialFor returns the dialer of one of the customer's transports.
func (c *customer) dialFor(http2 bool, connect func(context.Context) (*libraryConn, error)) func(
	context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, _, _ string) (_ net.Conn, err error) {
		var conn *libraryConn
		if passed := c.passed.Swap(nil); passed != nil && passed.closing.Stop() {
			conn = passed.conn
		} else if conn, err = connect(ctx); err != nil {
			return nil, err
		}
		if (conn.frames != nil) != http2 {
			c.passed.Store(&passedConn{conn, time.AfterFunc(idleFor, func() { conn.Close() })})
			return nil, errOtherProtocol
		}
		return conn, nil
	}
}

func (c *customer) closeIdleConnections() {
	c.transport.CloseIdleConnections()
	if c.http2 != nil {
		c.http2.CloseIdleConnections()
	}
}

// RoundTrip implements [http.RoundTripper].
func (c *customer) RoundTrip(r *http.Request) (*http.Response, error) {
	if c.http2 == nil {
		return c.transport.RoundTrip(r)
	}
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return nil, err
	}
	request := c.library.arrange(r, body)
	var conn *libraryConn
	r = r.Clone(httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		conn = got.Conn.(*libraryConn)
		conn.request.Store(request)
	}}))
	r.URL.Scheme = "http"
	for ; ; c.inHTTP2 = !c.inHTTP2 {
		transport, try := c.transport, *r
		if c.inHTTP2 {
			transport = c.http2
		}
		if r.Method != http.MethodGet {
			try.Body = io.NopCloser(bytes.NewReader(body))
		}
		response, err := transport.RoundTrip(&try)
		if err == nil {
			response.TLS = conn.state
		}
		if !errors.Is(err, errOtherProtocol) {
			return response, err
		}
	}
}

// A libraryConn lets package http keep a connection and read its responses, though that can write neither a library's
// handshake nor its headers. It sends its own request in place of whatever is written to it.
type libraryConn struct {
	net.Conn
	state   *tls.ConnectionState // nil without TLS
	binding *wire.Connection     // unsigned; nil before TLS 1.3
	frames  *curlFrames          // nil in HTTP/1.1
	request atomic.Pointer[libraryRequest]
}

func (c *libraryConn) Write(b []byte) (int, error) {
	if c.frames != nil {
		return len(b), c.frames.rewrite(b, c.request.Load())
	}
	if request := c.request.Swap(nil); request != nil {
		if n, err := c.Conn.Write(request.inHTTP1()); err != nil {
			return min(n, len(b)), err
		}
	}
	return len(b), nil
}

// shakeHands begins TLS with the library's first message. It closes conn if that fails.
func (l *library) shakeHands(ctx context.Context, conn net.Conn, config *utls.Config) (_ *libraryConn, err error) {
	defer func() {
		if err != nil {
			conn.Close()
		}
	}()
	hello, err := hellos.ReadFile("hellos/" + l.hello)
	if err != nil {
		return nil, err
	}
	spec, err := (&utls.Fingerprinter{AllowBluntMimicry: true}).RawClientHello(hello)
	if err != nil {
		return nil, err
	}
	secure := utls.UClient(conn, config, utls.HelloCustom)
	if err := secure.ApplyPreset(spec); err != nil {
		return nil, err
	}
	err = secure.HandshakeContext(ctx)
	if refused, ok := errors.AsType[*utls.CertificateVerificationError](err); ok {
		return nil, &tls.CertificateVerificationError{Err: refused.Err}
	} else if header, ok := errors.AsType[utls.RecordHeaderError](err); ok {
		return nil, tls.RecordHeaderError{Msg: header.Msg, RecordHeader: header.RecordHeader}
	} else if err != nil {
		return nil, err
	}
	state := secure.ConnectionState()
	own := &libraryConn{
		Conn: secure, state: &tls.ConnectionState{PeerCertificates: state.PeerCertificates},
		binding: api.ConnectionOf(state.Version, state.ExportKeyingMaterial),
	}
	if state.NegotiatedProtocol == "h2" { // Only curl offers it.
		own.frames = newCurlFrames(secure)
	}
	return own, nil
}

func addressOf(u *url.URL) string {
	return net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), map[string]string{"http": "80", "https": "443"}[u.Scheme]))
}

type dialer func(network, address string) (net.Conn, error)

func (d dialer) Dial(network, address string) (net.Conn, error) { return d(network, address) }

// dialThrough connects to an address as package http would: through the proxy via, unless that is nil.
func dialThrough(ctx context.Context, base *http.Transport, via *url.URL, address string) (net.Conn, error) {
	if via == nil {
		return base.DialContext(ctx, "tcp", address)
	}
	keep := func() bool { return false }
	toProxy := dialer(func(network, address string) (net.Conn, error) {
		conn, err := base.DialContext(ctx, network, address)
		if err == nil {
			keep = context.AfterFunc(ctx, func() { conn.Close() })
		}
		return conn, err
	})
	conn, err := tunnel(toProxy, via, address)
	if err != nil {
		return nil, &net.OpError{Op: "proxyconnect", Net: "tcp", Err: err}
	}
	keep()
	return conn, nil
}

// tunnel has a proxy connect to an address.
func tunnel(dial dialer, via *url.URL, address string) (net.Conn, error) {
	if socks, err := proxy.FromURL(via, dial); err == nil {
		return socks.Dial("tcp", address)
	}
	conn, err := dial("tcp", addressOf(via))
	if err != nil {
		return nil, err
	}
	if via.Scheme == "https" {
		conn = tls.Client(conn, &tls.Config{ServerName: via.Hostname()})
	}
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if password, _ := via.User.Password(); via.User != nil {
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(via.User.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return nil, err
	}
	// The link says nothing before the handshake, so no byte of its can be left in the buffer.
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, probeCost)), request)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("the proxy answered with the status %d", response.StatusCode)
	}
	return conn, err
}

// idleCustomers holds the customers whose connections may be used again. It is safe for concurrent use. The zero value is ready.
type idleCustomers struct{ byKind sync.Map }

// A customerKind is the requests that one customer could send.
type customerKind struct {
	link      string
	anthropic bool
	headers   string // if they are from a file
}

// take returns a customer for a request, and a function that gives it back. Only half of the requests may use an old
// connection, which would still reach the tap after something else had taken over its address.
//
// No connection is used for longer than an epoch. A firewall that closes a link lets old connections go on, and probes
// alone would then make a site serve after its last epoch.
func (idle *idleCustomers) take(base *http.Transport, link string, d probeTemplate, epoch time.Duration) (
	_ *customer, giveBack func()) {
	kind := customerKind{link: link, anthropic: d.api.isAnthropics()}
	if !d.madeUp {
		kind.headers = fmt.Sprint(d.Headers)
	}
	last, _ := idle.byKind.LoadAndDelete(kind)
	c, _ := last.(*customer)
	if c != nil && (rand.N(2) == 0 || time.Since(c.born) >= epoch) {
		c.closeIdleConnections()
		c = nil
	}
	if c == nil {
		c = newCustomer(base, link, libraryOf(d.retried(0).Headers["User-Agent"]))
		c.headers = d.Headers
	}
	return c, func() { idle.byKind.Store(kind, c) }
}
