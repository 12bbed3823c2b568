package rpc

import (
	"context"
	"net"
)

// A Network makes and accepts connections. Its addresses are host:port.
type Network interface {
	Dial(ctx context.Context, addr string) (net.Conn, error)
	Listen(addr string) (net.Listener, error)
}

// TCP is the operating system's Network.
type TCP struct{}

func (TCP) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", addr)
}

func (TCP) Listen(addr string) (net.Listener, error) { return Listen(addr) }

// DialFunc returns a network's Dial in the form that [net/http.Transport] takes.
func DialFunc(n Network) func(ctx context.Context, _, addr string) (net.Conn, error) {
	return func(ctx context.Context, _, addr string) (net.Conn, error) { return n.Dial(ctx, addr) }
}
