// Httpservers measures what a link's HTTP server costs, with each of the servers that were
// considered for it in front of an engine that does no work. See journal/http-server.md.
//
//	go run ./httpservers [-rate 20000] [SERVER...]
package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"runtime/debug"
	"sync"
	"time"

	"github.com/tapseal/tapseal/lab/load"
)

const (
	pace    = 20
	streams = 8000
	measure = 3 * time.Second
)

var insecure = &tls.Config{InsecureSkipVerify: true} // the server is our own child, on loopback

func main() {
	child := flag.String("serve", "", "be the named server")
	paced := flag.Bool("paced", false, "with -serve, emit 20 tokens a second")
	rate := flag.Float64("rate", 20_000, "requests a second")
	flag.Parse()
	debug.SetGCPercent(400)
	if *child != "" {
		serve(*child, *paced)
		return
	}
	names := flag.Args()
	if len(names) == 0 {
		names = []string{"net/http", "fasthttp", "tapseal", "tls", "h2"}
	}
	fmt.Println("server    µs/request (p99 ms): reference, unstreamed, a third unruly | paced: µs/release, KB/stream live, resident, % still generating after their clients left")
	for _, name := range names {
		fmt.Printf("%-9s", name)
		if name == "h2" {
			fmt.Printf(" %s", unpaced(name, load.Config{Rate: *rate}))
		} else {
			for _, c := range []load.Config{{Unstreamed: 0.2}, {Unstreamed: 1}, {Unstreamed: 0.2, Unruly: 1.0 / 3}} {
				c.Rate = *rate
				if c.Unruly > 0 && name == "tls" {
					continue // it would measure only handshakes
				}
				fmt.Printf(" %s", unpaced(name, c))
			}
		}
		fmt.Println(" |", openStreams(name))
	}
}

// A process is a server that answers each line of its input with its usage.
type process struct {
	name, url string
	cmd       *exec.Cmd
	in        io.WriteCloser
	out       *json.Decoder
}

func start(name string, paced bool) *process {
	p := &process{name: name, cmd: exec.Command(must(os.Executable()), "-serve", name, fmt.Sprint("-paced=", paced))}
	p.cmd.Stderr = os.Stderr
	p.in, p.out = must(p.cmd.StdinPipe()), json.NewDecoder(must(p.cmd.StdoutPipe()))
	check(p.cmd.Start())
	check(p.out.Decode(&p.url))
	return p
}

func (p *process) usage(command string) (u usage) {
	must(fmt.Fprintln(p.in, command))
	check(p.out.Decode(&u))
	return u
}

func (p *process) stop() {
	p.in.Close()
	check(p.cmd.Wait())
}

// send returns the p99 of ordinary requests.
func (p *process) send(ctx context.Context, c load.Config) time.Duration {
	if p.name == "h2" {
		c.Streams = 100
	}
	c.Links, c.TLS = []string{p.url}, insecure
	result := must(load.Run(ctx, c))
	if t := result.Group(load.Ordinary); t.Answered != t.Sent || result.Counts().Wrong > 0 {
		log.Printf("%s: %+v: %v; unruly: %v", p.name, t.Counts, t.Reasons, result.Group(load.Unruly).Reasons)
	}
	return result.Group(load.Ordinary).Total.At(99)
}

func unpaced(name string, c load.Config) string {
	p := start(name, false)
	defer p.stop()
	c.Warmup, c.Duration = time.Second, measure
	p99 := make(chan time.Duration)
	go func() { p99 <- p.send(context.Background(), c) }()
	time.Sleep(c.Warmup)
	before := p.usage("")
	time.Sleep(c.Duration)
	cost := 1e6 * (p.usage("").CPU - before.CPU) / (c.Rate * c.Duration.Seconds())
	if d := <-p99; d > 0 {
		return fmt.Sprintf("%5.1f (%.1f)", cost, 1e3*d.Seconds())
	}
	return fmt.Sprintf("%5.1f", cost)
}

func openStreams(name string) string {
	p := start(name, true)
	defer p.stop()
	idle := p.usage("collect")
	ctx, leave := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	clients.Go(func() { p.send(ctx, load.Config{Rate: streams / 2, Duration: 2 * time.Second, Unstreamed: 0.2}) })
	time.Sleep(2200 * time.Millisecond)
	before := p.usage("collect")
	time.Sleep(measure)
	after := p.usage("")
	leave()
	clients.Wait()
	time.Sleep(200 * time.Millisecond)
	open := float64(before.Open)
	return fmt.Sprintf("%4.1f %4.1f %4.1f %3.0f", 1e6*(after.CPU-before.CPU)/float64(after.Releases-before.Releases),
		float64(before.Live-idle.Live)/open/1e3, float64(before.Resident-idle.Resident)/open/1e3,
		100*float64(p.usage("").Open)/float64(after.Open))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
