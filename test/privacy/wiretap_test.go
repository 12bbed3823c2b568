package privacy

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/tapseal/tapseal/core/node"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A wiretap is a proxy that holds every node's key, and so can terminate their mutual TLS. It records, in the
// clear, all the traffic to and from the nodes whose addresses it has taken over.
type wiretap struct {
	selves map[string]*node.Self

	mu    sync.Mutex
	flows []*flow
}

// A flow is one direction of one connection.
type flow struct {
	from, to string
	tap      *wiretap
	data     []byte
}

func (f *flow) Write(p []byte) (int, error) {
	f.tap.mu.Lock()
	defer f.tap.mu.Unlock()
	f.data = append(f.data, p...)
	return len(p), nil
}

// newWiretap restarts the named nodes on other ports, and takes over their addresses.
func newWiretap(t *testing.T, c cluster, names ...string) *wiretap {
	w := &wiretap{selves: map[string]*node.Self{}}
	for _, n := range c.As("office-0").Accord().Own().Nodes {
		w.selves[n.Name] = c.As(n.Name)
	}
	for _, name := range names {
		// The same port on another loopback address is sure to be free.
		self := w.selves[name]
		_, port, _ := net.SplitHostPort(self.Node().Addr)
		behind := net.JoinHostPort("127.0.0.2", port)
		c.RestartWith(name, "--listen="+behind)
		l := tls.NewListener(must(self.Machine.Listen(self.Node().Addr)), anyProtocol(self.RPC.TLS("")))
		t.Cleanup(func() { l.Close() })
		go func() {
			for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
				go w.relay(conn.(*tls.Conn), self, behind)
			}
		}()
		c.WaitReady(name)
	}
	return w
}

// anyProtocol makes a listener agree to whichever protocol its caller asks for: gRPC, or a framed stream.
func anyProtocol(config *tls.Config) *tls.Config {
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		agreeing := config.Clone()
		agreeing.NextProtos = hello.SupportedProtos
		return agreeing, nil
	}}
}

// relay forwards one connection to the callee's real address, under the caller's own key, and records both
// directions.
func (w *wiretap) relay(in *tls.Conn, callee *node.Self, addr string) {
	defer in.Close()
	if in.Handshake() != nil {
		return
	}
	caller := must(callee.RPC.Peer(in.ConnectionState())).Name
	config := w.selves[caller].RPC.TLS(callee.Name)
	config.NextProtos = []string{in.ConnectionState().NegotiatedProtocol}
	conn, err := callee.Machine.Dial(context.Background(), addr)
	if err != nil {
		return
	}
	out := tls.Client(conn, config)
	if out.Handshake() != nil {
		out.Close()
		return
	}
	there, back := &flow{from: caller, to: callee.Name, tap: w}, &flow{from: callee.Name, to: caller, tap: w}
	w.mu.Lock()
	w.flows = append(w.flows, there, back)
	w.mu.Unlock()
	go func() {
		io.Copy(io.MultiWriter(there, out), in)
		out.Close()
	}()
	io.Copy(io.MultiWriter(back, in), out)
}

// heard returns all that nodes whose names start with from have sent to those whose names start with to.
func (w *wiretap) heard(from, to string) (data []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, f := range w.flows {
		if strings.HasPrefix(f.from, from) && strings.HasPrefix(f.to, to) {
			data = append(data, f.data...)
		}
	}
	return data
}
