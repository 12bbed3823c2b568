package process

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
)

// Kubernetes restarts whatever exits, and cannot remove a pod from the middle of a set. A retired node that exited would be unready for
// good, and so block every upgrade and drain of its role.

// idleRetired answers the monitor's probes until ctx ends. It returns [node.ErrRetired] if the accord file is no longer the given one,
// since that may list the node again.
func (f Flags) idleRetired(ctx context.Context, given []byte) error {
	if f.Monitor != "" {
		listener, err := net.Listen("tcp", f.Monitor)
		for ; err != nil; listener, err = net.Listen("tcp", f.Monitor) { // The role's monitor may still be closing.
			if !sleep.For(ctx, 100*time.Millisecond) {
				return nil
			}
		}
		// This is also a page of metrics, which has none.
		page := func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "# retired, and idle") }
		server := &http.Server{Handler: http.HandlerFunc(page), ReadHeaderTimeout: 10 * time.Second}
		go server.Serve(listener)
		defer server.Close()
	}
	for sleep.For(ctx, time.Second) {
		if now, err := os.ReadFile(f.Accord); err == nil && !bytes.Equal(now, given) {
			return node.ErrRetired
		}
	}
	return nil
}
