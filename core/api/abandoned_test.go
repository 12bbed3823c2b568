package api_test

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/api"
)

// To send a hello and hang up costs a flood nothing. If each cost the server a signature, everybody else would wait behind them.
func TestAHandshakeThatItsClientHasAbandonedCostsNoSignature(t *testing.T) {
	serverTLS, clientTLS := certificates()
	pipe, other := net.Pipe()
	go tls.Client(pipe, clientTLS).Handshake()
	hello := make([]byte, 16<<10)
	n, _ := other.Read(hello)
	other.Close()

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	for i := range 20 {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		conn.Write(hello[:n])
		if i%2 == 0 {
			conn.(*net.TCPConn).SetLinger(0) // a reset
		}
		conn.Close()
	}
	time.Sleep(100 * time.Millisecond) // for the kernel to deliver all that

	var signed atomic.Int64
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() {
		done <- api.Serve(ctx, listener, nil, api.Options{TLS: &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			signed.Add(1)
			return &serverTLS.Certificates[0], nil
		}}})
	}()
	conn, err := tls.Dial("tcp", listener.Addr().String(), clientTLS)
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
	stop()
	<-done
	if signed.Load() != 1 {
		t.Errorf("the server signed %d handshakes for its one client", signed.Load())
	}
}
