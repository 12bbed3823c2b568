package cluster

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"syscall"
)

// Nodes listen below the ports that the kernel gives to outgoing connections. A port from
// net.Listen(":0") would not do: any connection could take it while its node is down.
// Nor would 10080 or several lower ones, which browsers and Node's fetch refuse.
const firstPort = 10081

// lastListeningPort returns the last port below those of outgoing connections. They usually start at 32768, which it
// assumes if the kernel does not say, or leaves too few below them.
func lastListeningPort() int {
	var outgoing int
	setting, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(setting), &outgoing); err != nil || outgoing < firstPort+2000 {
		outgoing = 32768
	}
	return outgoing - 1
}

// FreePorts returns n loopback ports on which nothing is listening.
//
// An idle port may still belong to a cluster that is starting or stopped. All of one user's clusters
// therefore take their ports in sequence. A locked file in /tmp holds the last port that was tried, so a
// port is offered again only after thousands of others.
func FreePorts(n int) ([]int, error) {
	cursor, err := os.OpenFile(fmt.Sprintf("/tmp/tapseal-ports-%d", os.Getuid()), os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	defer cursor.Close()
	if err := syscall.Flock(int(cursor.Fd()), syscall.LOCK_EX); err != nil {
		return nil, err
	}
	last, err := io.ReadAll(cursor)
	if err != nil {
		return nil, err
	}
	lastPort := lastListeningPort()
	port, err := strconv.Atoi(string(last))
	if err != nil || port < firstPort {
		port = firstPort + rand.N(lastPort-firstPort)
	}

	var ports []int
	for tried := 0; len(ports) < n; tried++ {
		if tried > lastPort-firstPort {
			return nil, errors.New("too few free loopback ports")
		}
		port++
		if port > lastPort {
			port = firstPort
		}
		// Dial, not listen: a child that is forked meanwhile would hold the
		// listener open for a moment after it is closed here.
		if conn, err := net.Dial("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(port))); err == nil {
			conn.Close()
			continue
		}
		ports = append(ports, port)
	}
	_, err = cursor.WriteAt([]byte(strconv.Itoa(port)), 0)
	return ports, err
}
