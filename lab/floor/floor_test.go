package floor

import (
	"net"
	"sync"
	"testing"
	"time"
)

const delay = time.Second

// A lateListener takes that long to accept a connection.
type lateListener struct{ net.Listener }

func (l lateListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	time.Sleep(delay)
	return conn, err
}

// serve starts four servers, of which some are late, and returns their addresses.
func serve(t *testing.T, late int) (addresses []string) {
	dir := t.TempDir()
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	for i := range 4 {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		addresses = append(addresses, l.Addr().String())
		if i < late {
			l = lateListener{l}
		}
		servers.Go(func() {
			if err := Serve(t.Context(), l, dir); err != nil {
				t.Error(err)
			}
		})
	}
	return addresses
}

func TestTheFloorWaitsForAMajorityAndNoMore(t *testing.T) {
	for late, slowed := range []bool{false, false, true} {
		waits, err := Measure(t.Context(), serve(t, late), time.Millisecond, 5*time.Millisecond)
		if err != nil || len(waits) != 5 || waits.At(0) <= 0 || (waits.At(50) > delay*3/4) != slowed {
			t.Errorf("with %d of 4 servers late: %v, %v", late, waits, err)
		}
	}
}

func TestAServerThatHangsUpGivesNoFigure(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	go func() {
		if conn, err := l.Accept(); err == nil {
			conn.Close()
		}
	}()
	if waits, err := Measure(t.Context(), []string{l.Addr().String()}, time.Millisecond, 5*time.Millisecond); err == nil {
		t.Errorf("got %v", waits)
	}
}
