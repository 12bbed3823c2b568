package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"log"
	"net"
	"net/http/httptest"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/lab/bare"
)

type usage struct {
	CPU            float64 // seconds
	Releases, Open int64
	Live, Resident int64 // bytes
}

// serve prints its URL, and then its usage for each line of input.
func serve(name string, paced bool) {
	engine := &frames{paced: paced}
	go engine.run()
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	url, options := "http://"+l.Addr().String(), api.Options{}
	switch name {
	case "tapseal", "fasthttp":
	case "net/http":
		l = opaque{l}
	case "tls", "h2":
		donor := httptest.NewTLSServer(nil) // of a certificate
		donor.Close()
		url, options.TLS = "https://"+l.Addr().String(), &tls.Config{Certificates: donor.TLS.Certificates}
	default:
		log.Fatalf("there is no server %q", name)
	}
	go func() {
		if name == "fasthttp" {
			log.Fatal(serveFastHTTP(l, engine))
		}
		log.Fatal(bare.Serve(context.Background(), l, engine, []*wire.Model{{Name: "nano", Profile: wire.Profile{Accepts: wire.Features}}}, options))
	}()

	out := json.NewEncoder(os.Stdout)
	check(out.Encode(url))
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		var memory runtime.MemStats
		if in.Text() == "collect" {
			runtime.GC()
			runtime.ReadMemStats(&memory)
		}
		stat := must(must(procfs.Self()).Stat())
		check(out.Encode(usage{
			CPU: stat.CPUTime(), Releases: engine.releases.Load(), Open: engine.open.Load(),
			Live: int64(memory.HeapAlloc + memory.StackInuse), Resident: int64(stat.ResidentMemory()),
		}))
	}
}

// opaque hides that its connections are TCP, so the product's server leaves all of them to net/http.
type opaque struct{ net.Listener }

func (l opaque) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return struct{ net.Conn }{conn}, nil
}

const frameTime = 2 * time.Millisecond

// frames is an engine that costs nothing, and emits as a tap releases: from one goroutine, in
// bursts. A stream gets one token and then the rest, or if paced a token every 50 ms.
type frames struct {
	paced          bool
	releases, open atomic.Int64

	mu    sync.Mutex
	inbox []*answer
}

type answer struct {
	emit      func(*link.Piece)
	stream    bool
	made, all int // tokens
	sent      int
	cancelled atomic.Bool
}

func (f *frames) Start(x *link.Exchange, emit func(*link.Piece)) func() {
	a := &answer{emit: emit, stream: x.Stream, all: int(x.MaxTokens)}
	f.open.Add(1)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.inbox = append(f.inbox, a)
	return func() { a.cancelled.Store(true) }
}

func (f *frames) run() {
	text := bytes.Repeat([]byte(" the"), openai.MaxTokens)
	cohorts := make([][]*answer, 1)
	if f.paced {
		cohorts = make([][]*answer, time.Second/pace/frameTime)
	}
	var piece link.Piece
	for turn, began := 0, time.Now(); ; turn++ {
		time.Sleep(time.Until(began.Add(time.Duration(turn) * frameTime)))
		cohort := &cohorts[turn%len(cohorts)]
		f.mu.Lock()
		*cohort, f.inbox = append(*cohort, f.inbox...), nil
		f.mu.Unlock()
		*cohort = slices.DeleteFunc(*cohort, func(a *answer) bool {
			a.made++
			if !f.paced && (a.made > 1 || !a.stream) {
				a.made = a.all
			}
			piece = link.Piece{Text: text[:4*(a.made-a.sent)]}
			switch {
			case a.cancelled.Load():
				piece.Finish = wire.Cancelled
			case a.made == a.all:
				piece.Finish, piece.Usage = wire.Length, wire.Usage{Completion: uint32(a.all)}
			case !a.stream:
				return false
			}
			a.sent = a.made
			a.emit(&piece)
			f.releases.Add(1)
			if piece.Finish != wire.Open {
				f.open.Add(-1)
			}
			return piece.Finish != wire.Open
		})
	}
}
