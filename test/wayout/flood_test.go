package wayout

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/lab/load"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// A flood is many connections that each send the same bytes as fast as the tap takes them, and discard what comes back.
type flood struct {
	connections int
	protocol    string             // to ask for in the TLS handshake; if it is empty, the bytes are sent without TLS
	message     func(n int) []byte // the nth thing that a connection sends
	messages    int                // how many it sends, before it hangs up and connects again
	stay        time.Duration      // for how long it waits before it hangs up
}

func floods() map[string]flood {
	request := func(head, body string) []byte {
		return fmt.Appendf(nil, "POST /v1/chat/completions HTTP/1.1\r\nHost: x\r\n%sContent-Length: %d\r\n\r\n%s", head, len(body), body)
	}
	always := func(message []byte) func(int) []byte { return func(int) []byte { return message } }
	// Empty parts are the slowest thing to parse.
	parts := func(model string, size int) []byte {
		const part = `{"text":"","type":"text"}`
		return request("", `{"max_tokens":4,"messages":[{"role":"user","content":[`+strings.Repeat(part+",", size/len(part+","))+part+`]}],"model":"`+model+`"}`)
	}
	const brief = 100 * time.Millisecond
	return map[string]flood{
		"huge":          {50, "http/1.1", always(parts("none", 8<<20-200)), 100, 0},
		"huge and gone": {200, "http/1.1", always(parts("nano", 1<<20)), 1, brief},
		"huge prompts":  {20, "http/1.1", always(request("", harness.Request(strings.Repeat("a", 2<<20), 4, true))), 100, 0},
		"middling":      {300, "http/1.1", always(parts("none", 200<<10)), 100, 0},
		"malformed":     {1000, "http/1.1", always(bytes.Repeat(request("", "{"), 200)), 100, 0},
		"hang-ups":      {300, "http/1.1", always(request("", harness.Request("a", 1000, true))), 1, brief},
		"handshakes":    {2000, "", always(clientHello()), 1, brief},
		"resets":        {200, "h2", resetStreams, 100, 0},
	}
}

// clientHello returns the first message of a TLS handshake. To send it again costs a client nothing, and a server a signature.
func clientHello() []byte {
	client, server := net.Pipe()
	defer server.Close()
	go tls.Client(client, &tls.Config{ServerName: "x"}).Handshake()
	hello := make([]byte, 16<<10)
	n, _ := server.Read(hello)
	return hello[:n]
}

// resetStreams returns the nth batch of HTTP/2 requests on a connection. Each is cancelled as soon as it has been sent.
func resetStreams(n int) (b []byte) {
	const (
		data, headers, reset, settings = 0, 1, 3, 4
		endStream, endHeaders          = 1, 4
		batch                          = 50
	)
	frame := func(kind, flags byte, stream int, payload string) {
		b = append(b, 0, 0, byte(len(payload)), kind, flags)
		b = append(binary.BigEndian.AppendUint32(b, uint32(stream)), payload...)
	}
	if n == 0 {
		b = []byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
		frame(settings, 0, 0, "")
	}
	for i := range batch {
		stream := 2*(n*batch+i) + 1
		frame(headers, endHeaders, stream, "\x83\x87\x04\x0d/v1/responses\x01\x01x") // POST, https, the path and the host
		frame(data, endStream, stream, `{"model":"nano","stream":true,"input":"a"}`)
		frame(reset, 0, stream, "\x00\x00\x00\x08")
	}
	return b
}

// run floods an address until ctx ends, and adds the bytes that it sends to sent.
func (f flood) run(ctx context.Context, address string, sent *atomic.Int64) {
	connect := func() {
		tcp, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return
		}
		_ = tcp.(*net.TCPConn).SetLinger(0) // or the machine would run out of ports
		defer tcp.Close()
		defer context.AfterFunc(ctx, func() { tcp.Close() })()
		conn := tcp
		if f.protocol != "" {
			conn = tls.Client(tcp, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{f.protocol}})
		}
		go io.Copy(io.Discard, conn)
		for n := range f.messages {
			written, err := conn.Write(f.message(n))
			sent.Add(int64(written))
			if err != nil {
				return
			}
		}
		sleep.For(ctx, f.stay)
	}
	var clients sync.WaitGroup
	for range f.connections {
		clients.Go(func() {
			for sleep.For(ctx, time.Millisecond) {
				connect()
			}
		})
	}
	clients.Wait()
}

func TestATapKeepsItsLaneAndRelaysUnderEveryFloodAtOnce(t *testing.T) {
	longtest.Only(t)
	wantUnharmed(t, 1, slices.Collect(maps.Values(floods())))
}

// A tap changes its number of threads only if it may have more than two. This one has given most of its eight up when the floods begin.
func TestFloodsDoNotHarmATapThatHasToRaiseItsThreads(t *testing.T) {
	longtest.Only(t)
	wantUnharmed(t, 8, slices.Collect(maps.Values(floods())))
}

func TestFloodsUnderAReleaseScheduleCountAgainstNobody(t *testing.T) {
	longtest.Only(t)
	wantUnharmed(t, 2, slices.Collect(maps.Values(floods())), "--release-tick=100ms")
}

func TestATapKeepsItsLaneAndRelaysUnderEachFlood(t *testing.T) {
	longtest.Only(t)
	for name, f := range floods() {
		for _, threads := range []int{1, 2} {
			t.Run(fmt.Sprint(name, "/", threads), func(t *testing.T) { wantUnharmed(t, threads, []flood{f}) })
		}
	}
}

// wantUnharmed floods the only tap of an honest operator, while ordinary clients use it too.
func wantUnharmed(t *testing.T, threads int, floods []flood, flags ...string) {
	c := harness.Start(t, append(flags, "--https", "--vaults=3", "--pace=100", fmt.Sprint("--node-flag=tap=--threads=", threads))...)
	stopCustomers := c.StartLoad("--rate=20")
	c.WaitClosed(len(c.Epochs()) + 2)
	logged, _ := os.ReadFile(c.Node("tap-0").Log)

	ctx, stop := context.WithCancel(t.Context())
	var flooding sync.WaitGroup
	defer flooding.Wait()
	defer stop()
	sent := make([]atomic.Int64, len(floods))
	for i, f := range floods {
		flooding.Go(func() { f.run(ctx, strings.TrimPrefix(c.Links[0], "https://"), &sent[i]) })
	}
	for i := range floods { // one flood's handshakes can wait long behind another's
		harness.Eventually(t, "every flood to begin", func() bool { return sent[i].Load() > 0 })
	}
	// The flood goes on until the tap has relayed the openings of several epochs that began in it.
	c.WaitClosed(len(c.Epochs()) + 8)
	stop()
	flooding.Wait()
	customers := stopCustomers().Groups[load.Ordinary]
	t.Logf("ordinary clients: %+v %v; first token in %v at the median, and %v at p99", customers.Counts, customers.Reasons,
		customers.FirstToken.At(50), customers.FirstToken.At(99))

	c.WantClean()
	log, _ := os.ReadFile(c.Node("tap-0").Log)
	if since := string(log[len(logged):]); strings.Contains(since, "lane ended") || strings.Contains(since, "refusing requests") {
		t.Errorf("the tap did not keep serving:\n%s", since)
	}
	if findings := c.Findings(); len(findings) > 0 {
		t.Errorf("findings: %+v", findings)
	}
	standing := harness.Lines[struct {
		Standing, Because string
		Claims            struct{ Answers standing.AnswersClaim }
	}](t, c.Must("standing", "--json"))[0]
	if standing.Standing != "answers-only" {
		t.Errorf("the standing is %s: %s", standing.Standing, standing.Because)
	}
	if a := standing.Claims.Answers; a.Refused.Operator+a.CutShort.Operator+a.TurnedAway.Operator > 0 {
		t.Errorf("the operator was charged: refused %+v, cut short %+v, turned away %+v", a.Refused, a.CutShort, a.TurnedAway)
	}
}
