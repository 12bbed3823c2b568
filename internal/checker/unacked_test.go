package checker

import (
	"crypto/tls"
	"net"
	"net/http"
	"runtime"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

func TestAProbeOnAnOldConnectionWaitsForASlowLinkButNotForOneThatDropsItsPackets(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		nodes := nodetest.New(t, nil)
		self := nodes.Self("checker-0")
		listener, err := nodes.Self("tap-0").Machine.Listen("127.0.0.1:80")
		if err != nil {
			t.Fatal(err)
		}
		const slow, link = 3 * probeTimeout, "http://127.0.0.1:80"
		server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(slow) })}
		defer server.Close()
		go server.Serve(listener)
		for _, l := range libraries {
			s, c := &sender{accord: self.Accord}, newCustomer(&http.Transport{DialContext: rpc.DialFunc(self.Machine)}, link, l)
			wait := func() time.Duration {
				began := time.Now()
				s.send(t.Context(), link, probeTemplate{customer: c}, clientTimeout)
				return time.Since(began).Truncate(time.Second)
			}
			first, second := wait(), wait()
			heal := sim.NetworkOf(t).AddCut(func(sim.Route) bool { return true })
			if third := wait(); first != slow || second != slow || third != probeTimeout {
				t.Errorf("as %s, probes wait for %v, %v and %v", l.agent, first, second, third)
			}
			heal()
			time.Sleep(slow + time.Second)
		}
	})
}

func TestTheKernelSaysWhetherARequestWasAcknowledged(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	wrapped := &libraryConn{Conn: tls.Client(conn, nil)}
	before := isUnacknowledged(wrapped)
	go conn.Write(make([]byte, 32<<20)) // more than the peer's kernel takes
	if before {
		t.Error("an unused connection has bytes outstanding")
	}
	nodetest.Eventually(t, "bytes to be outstanding", func() bool { return isUnacknowledged(wrapped) || runtime.GOOS != "linux" })
}
