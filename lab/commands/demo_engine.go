package commands

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/internal/engine"
	"github.com/tapseal/tapseal/internal/engine/soak"
	"github.com/tapseal/tapseal/lab/load"
)

// This file has what the demo does differently when it audits an outside inference server.

// demoEngineRequests is how many requests each half of the demo sends to a real engine. With few, the
// standing would be unconfirmed, because the checkers' probes could account for all of them.
const demoEngineRequests = 160

// sendToEngine sends the model of --engine the requests of "tapseal engine check".
func (d *demo) sendToEngine(ctx context.Context) error {
	m, _ := d.self.Accord().Model(d.up.Engine[0].Model)
	var (
		clients errgroup.Group
		answers atomic.Int64
		seed    = uint64(rand.Uint32())
	)
	clients.SetLimit(16)
	for i := range demoEngineRequests {
		clients.Go(func() error {
			answered, err := load.SendCase(ctx, soak.NewCase(m, seed, i), http.DefaultClient, d.manifest.Links[i%len(d.manifest.Links)])
			if answered {
				answers.Add(1)
			}
			return err
		})
	}
	if err := clients.Wait(); err != nil {
		return fmt.Errorf("%w; if the engine is running, \"tapseal engine check\" may say why it is not used", err)
	}
	fmt.Printf("   %5d answers from %s: streams, tool calls, schemas, stop strings, hostile seeds and more\n", answers.Load(), m.Name)
	return nil
}

// swapEngine has the operator serve the declared model from another server, without checking it.
func (d *demo) swapEngine(url string) {
	d.up.Engine = []engine.Address{{Model: d.up.Engine[0].Model, URL: url}}
	d.up.NodeFlag = []string{"gateway=--skip-engine-check"}
}
