// Socketwrites measures what it costs to send one token to each of many sockets, in several ways. A second
// process reads them over loopback. From this folder's parent:
//
//	go run ./socketwrites
package main

import (
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"
	"unsafe"
)

const (
	streams = 1000
	burst   = 100                  // streams that get a token at once, as from one frame
	between = 2 * time.Millisecond // bursts, so that each stream gets 50 tokens a second
	rounds  = 1000                 // bursts in a measurement
)

var token = make([]byte, 220) // about the size of one, as an event in a TLS record

func main() {
	readFrom := flag.String("read", "", "be the process that reads from this address")
	flag.Parse()
	if *readFrom != "" {
		read(*readFrom)
		return
	}
	runtime.LockOSThread()
	sockets, stop := connect()
	defer stop()
	ring := newRing(burst)
	ways := []struct {
		name string
		send func([]int)
	}{{"write", write}, {"raw sendto", sendto}, {"io_uring", ring.send}}
	for range 3 {
		for _, way := range ways {
			cpuBefore, preemptedBefore := usage()
			tick := time.NewTicker(between)
			for i := range rounds {
				<-tick.C
				way.send(sockets[i*burst%streams:][:burst])
			}
			tick.Stop()
			cpu, preempted := usage()
			fmt.Printf("%-10s %.2f µs and %.2f preemptions a token\n", way.name,
				1e6*(cpu-cpuBefore).Seconds()/(rounds*burst), float64(preempted-preemptedBefore)/(rounds*burst))
		}
	}
}

// write is what the tap does.
func write(sockets []int) {
	for _, fd := range sockets {
		_, err := syscall.Write(fd, token)
		check(err)
	}
}

// sendto avoids the kernel's file layer, and Go's scheduler.
func sendto(sockets []int) {
	for _, fd := range sockets {
		_, _, errno := syscall.RawSyscall6(syscall.SYS_SENDTO, uintptr(fd), uintptr(unsafe.Pointer(&token[0])), uintptr(len(token)), 0, 0, 0)
		if errno != 0 {
			log.Fatal(errno)
		}
	}
}

// connect starts the reading process, and returns the sockets that lead to it.
func connect() (sockets []int, stop func()) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	self, err := os.Executable()
	check(err)
	reader := exec.Command(self, "-read", l.Addr().String())
	check(reader.Start())
	var conns []net.Conn
	for range streams {
		conn, err := l.Accept()
		check(err)
		raw, err := conn.(*net.TCPConn).SyscallConn()
		check(err)
		check(raw.Control(func(fd uintptr) { sockets = append(sockets, int(fd)) }))
		conns = append(conns, conn)
	}
	return sockets, func() {
		for _, conn := range conns {
			conn.Close()
		}
		check(reader.Wait())
	}
}

func read(address string) {
	done := make(chan error)
	for range streams {
		conn, err := net.Dial("tcp", address)
		check(err)
		go func() { _, err := io.Copy(io.Discard, conn); done <- err }()
	}
	for range streams {
		check(<-done)
	}
}

func usage() (cpu time.Duration, preempted int64) {
	var u syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano()), int64(u.Nivcsw)
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
