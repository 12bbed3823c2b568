package distance

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

const (
	leastTrip = 1400 * time.Microsecond // the shortest round trip to a vault or a replica
	jitter    = 560 * time.Microsecond  // the mean of a random wait each way, on a usual host
	syncTime  = 500 * time.Microsecond  // added to each reply
)

// unevenness multiplies the jitter of a role's hosts, in turn.
var unevenness = []float64{1, 0.7, 1.4, 1, 2.2, 0.7, 1, 1.4, 0.7}

// A delay returns how long the next message takes.
type delay func() time.Duration

// wayTo returns the delay of either way between a link and the node of a given number.
func wayTo(number int) delay {
	mean := float64(jitter) * unevenness[number%len(unevenness)]
	return func() time.Duration { return leastTrip/2 + time.Duration(rand.ExpFloat64()*mean) }
}

// A line accepts TCP connections, and joins each to a server. Bytes arrive late, but whole and in order.
type line struct {
	listener net.Listener
	cut      context.CancelFunc // closes every connection
	running  sync.WaitGroup
}

func newLine(addr, server string, there, back delay) (*line, error) {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	ctx, cut := context.WithCancel(context.Background())
	l := &line{listener: listener, cut: cut}
	l.running.Go(func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			l.running.Go(func() { join(ctx, client, server, there, back) })
		}
	})
	return l, nil
}

func (l *line) close() {
	l.listener.Close()
	l.cut()
	l.running.Wait()
}

// join carries one connection until either side, or ctx, ends it.
func join(ctx context.Context, client net.Conn, addr string, there, back delay) {
	defer client.Close()
	server, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return
	}
	defer context.AfterFunc(ctx, func() { client.Close(); server.Close() })()
	var ways sync.WaitGroup
	ways.Go(func() { carry(server, client, there) })
	carry(client, server, back)
	ways.Wait()
}

// A packet is the bytes of one read, on their way.
type packet struct {
	data []byte
	due  time.Time
}

// carry copies one direction of a connection, and then closes its destination. It reads on while earlier packets are
// under way, so their delays overlap, as on a network.
func carry(to, from net.Conn, takes delay) {
	defer to.Close()
	clock, err := newAlarm()
	if err != nil { // The node sees a broken connection, and makes another.
		return
	}
	defer clock.close()
	underWay := make(chan packet, 1024)
	go func() {
		defer close(underWay)
		for buffer := make([]byte, 256<<10); ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			underWay <- packet{bytes.Clone(buffer[:n]), time.Now().Add(takes())}
		}
	}()
	for p := range underWay {
		clock.wait(p.due)
		if _, err := to.Write(p.data); err != nil {
			from.Close() // which ends the reader
		}
	}
}
