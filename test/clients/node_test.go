package clients

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

// This file tests Node's fetch, on which the JavaScript libraries are built. That of Node 26 offers HTTP/2.

// This needs Node 24: see docs/limits.md.
func TestNodeWaitsForASlowUnstreamedAnswer(t *testing.T) {
	d := newDesk(t, new(scriptedEngine))
	d.packages = harness.InstallPackages(t, "testdata")
	// A gateway waits that long only for the first token of a long prompt.
	body := fmt.Sprintf(`{"model":%q,"messages":[{"role":"user","content":%q}]}`, scriptedModel, task+strings.Repeat(" ", 64<<10))
	const script = `fetch(process.argv[1], {method: "POST", body: process.argv[2]}).then((r) => r.text()).then(console.log)`
	d.wantWaits(d.command("node-linux-*/bin/node", "-e", script, d.cluster.Links[0]+paths["chat"], body))
}

// passTo passes each connection to the first of two servers that takes it, as a balancer does, and returns its own address.
func passTo(t *testing.T, servers *[2]atomic.Value) string {
	front := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { front.Close() })
	pass := func(client net.Conn) {
		defer client.Close()
		for i := range servers {
			if server, err := net.Dial("tcp", servers[i].Load().(string)); err == nil {
				defer server.Close()
				go func() { io.Copy(server, client); server.(*net.TCPConn).CloseWrite() }()
				io.Copy(client, server)
				return
			}
		}
	}
	go func() {
		for client, err := front.Accept(); err == nil; client, err = front.Accept() {
			go pass(client)
		}
	}()
	return front.Addr().String()
}

func TestNodeLosesNoRequestWhileTapsRestartInTurn(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	certFile, keyFile := harness.SelfSigned(t)
	config := &tls.Config{Certificates: []tls.Certificate{must(tls.LoadX509KeyPair(certFile, keyFile))}}
	var servers [2]atomic.Value
	var calls [2]atomic.Int64
	var drains [2]func()
	start := func(i int) {
		l, ended := must(net.Listen("tcp", "127.0.0.1:0")), make(chan error)
		ctx, stop := context.WithCancel(t.Context())
		go func() {
			ended <- api.Serve(ctx, l, openaitest.Backend(func(c *api.Call) (func(wire.FinishReason), error) {
				calls[i].Add(1)
				answer := &link.Piece{Text: []byte("a"), Finish: wire.Stop}
				time.AfterFunc(rand.N(20*time.Millisecond), func() { openaitest.To(c).Release(answer, nil) })
				return func(wire.FinishReason) {}, nil
			}), api.Options{TLS: config, Drain: time.Minute, Linger: time.Nanosecond, Balanced: true})
		}()
		servers[i].Store(l.Addr().String())
		drains[i] = func() { stop(); check(t, <-ended) }
	}
	start(0)
	start(1)
	node := exec.CommandContext(t.Context(), harness.NodeJS(t, harness.InstallPackages(t, "testdata/agents")),
		"testdata/agents/busy.mjs", "https://"+passTo(t, &servers)+paths["chat"])
	var printed bytes.Buffer
	node.Env, node.Stdout, node.Stderr = []string{"NODE_EXTRA_CA_CERTS=" + certFile}, &printed, t.Output()
	input := must(node.StdinPipe())
	check(t, node.Start())
	for round := range 10 {
		i := round % 2
		before := calls[i].Load()
		harness.Eventually(t, "the clients to be on the next tap", func() bool { return calls[i].Load() > before+200 })
		drains[i]()
		start(i)
	}
	input.Close()
	check(t, node.Wait())
	drains[0]()
	drains[1]()
	var outcomes map[string]int
	check(t, json.Unmarshal(printed.Bytes(), &outcomes))
	t.Log(outcomes)
	if len(outcomes) != 1 || outcomes["whole"] == 0 {
		t.Error("some requests failed")
	}
}
