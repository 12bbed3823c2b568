package nonblock

import (
	"io"
	"net"
	"testing"
)

// The kernel gives a closed socket's descriptor to the next connection, and a writer may still have output for the old one.
func TestAWriteToAClosedSocketReachesNoOtherClient(t *testing.T) {
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	dial := func() net.Conn {
		client, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { client.Close() })
		return client
	}
	accept := func() *Conn {
		tcp, err := l.AcceptTCP()
		if err != nil {
			t.Fatal(err)
		}
		s := new(Conn)
		s.Init(tcp, 0)
		s.SetMode(Direct)
		return s
	}
	for range 100 { // Something else in the process may take the descriptor first.
		dial()
		old, other := accept(), dial()
		fd := old.fd
		old.Close()
		next := accept()
		reused := next.fd == fd
		_, _ = old.Write([]byte("a secret"))
		if old.Flush() == nil {
			t.Error("the write did not fail")
		}
		next.Close()
		if got, _ := io.ReadAll(other); len(got) > 0 {
			t.Fatalf("the other client got %q", got)
		}
		if reused {
			return
		}
	}
	t.Fatal("no descriptor was used twice")
}
