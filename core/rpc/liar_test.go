package rpc_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// babble has a replica answer every connection for gossip with the given bytes, and then say nothing more.
func (h *history) babble(name string, says []byte) {
	self := h.Self(name)
	l, err := self.Machine.Listen(self.Node().Addr)
	if err != nil {
		h.t.Fatal(err)
	}
	h.t.Cleanup(func() { l.Close() })
	config := self.RPC.TLS("")
	config.NextProtos, config.VerifyConnection = []string{"tapseal-amendments/1"}, nil
	go func() {
		for raw, err := l.Accept(); err == nil; raw, err = l.Accept() {
			go func() {
				conn := tls.Server(raw, config)
				defer conn.Close()
				conn.Write(says)
				io.Copy(io.Discard, conn)
			}()
		}
	}()
}

// A node has missed the move of every honest replica, so the liar is the only one that it can reach. It must take no amendment
// from the liar, and must find the others through a checker (P9).
func TestALiarNeitherMisleadsNorStrandsANodeThatGossips(t *testing.T) {
	const liar = "replica-0"
	lies := map[string]func(h *history){
		"hides the amendments": func(h *history) { h.start(liar, h.Accord) },
		"offers a rival": func(h *history) {
			rival := &history{h.Cluster, h.t, h.Accord}
			rival.replace("tap-1", false)
			h.start(liar, rival.latest)
		},
		"offers one more": func(h *history) {
			further := &history{h.Cluster, h.t, h.latest}
			further.replace("tap-1", false)
			h.start(liar, further.latest)
		},
		"says nothing":       func(h *history) { h.babble(liar, nil) },
		"promises and hangs": func(h *history) { h.babble(liar, []byte{0xff, 0xff, 0xff, 0xff}) },
		"sends garbage":      func(h *history) { h.babble(liar, []byte{0, 0, 0, 1, 0, 0, 0, 2, 1, 2}) },
	}
	for what, lie := range lies {
		for _, replicas := range []int{4, 6} {
			t.Run(fmt.Sprint(what, "/", replicas), func(t *testing.T) {
				sim.Test(t, func(t *testing.T) {
					c := nodetest.New(t, nodetest.Counts{wire.Replica: replicas, wire.Tap: 2})
					h, honest := &history{c, t, c.Accord}, c.Accord.Replicas()[1:]
					for _, name := range honest {
						h.replace(name, true)
					}
					lie(h)
					for _, name := range append(honest, c.Accord.Checkers()...) {
						h.start(name, h.latest)
					}
					stale := h.start("tap-0", h.Accord)
					h.wantLearnt(stale, asking(stale))
					stale.RPC.LearnAmendments(t.Context())
					if stale.Accord().Version() != h.latest.Version() {
						t.Errorf("the tap has another version, with %d amendments", stale.Accord().AmendmentCount())
					}
				})
			})
		}
	}
}
