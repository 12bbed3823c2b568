package cli

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/idle"
	"github.com/tapseal/tapseal/internal/accord"
)

// idleCmd has the commands that do idle work on processor cores. See docs/compute.md.
type idleCmd struct {
	Serve   idleServeCmd   `cmd:"" help:"Do idle work for gateways or replayers (see their --idle-worker), with whatever time other programs leave on these cores."`
	Measure idleMeasureCmd `cmd:"" help:"Measure these cores' peak, which an accord declares as their rate, and how near to it the worker comes."`
}

type idleServeCmd struct {
	Listen string `required:"" placeholder:"HOST:PORT" help:"Where to serve POST /idle. There is no authentication, so let only the site's own nodes reach it."`
}

func (c idleServeCmd) Run(ctx context.Context) error {
	err := idle.Check(ctx, idle.CPU{})
	if err != nil {
		return err
	}
	if !idle.Fast() {
		fmt.Fprintln(os.Stderr, "This processor has no AVX-512 VNNI. The results will be right, but nearly all of its capacity will be unexplained.")
	}
	err = yieldToAll()
	if err != nil {
		fmt.Fprintf(os.Stderr, "Idle work will compete with the engine, and slow it down: %v.\n", err)
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	cores := runtime.GOMAXPROCS(0)
	fmt.Printf("Serving idle work at http://%s on %d cores. Have the gateways keep %d units in progress, with --idle-parallel.\n", listener.Addr(), cores, 2*cores)
	server := &http.Server{Handler: idle.Handler(idle.CPU{}), ReadHeaderTimeout: time.Minute}
	context.AfterFunc(ctx, func() { server.Close() })
	err = server.Serve(listener)
	if ctx.Err() != nil {
		return nil
	}
	return err
}

type idleMeasureCmd struct {
	Duration time.Duration `default:"5s" help:"How long to measure each figure for."`
	OutputFlags
}

// An idleRate is in int8 multiply-adds a second, for one core while all are busy.
type idleRate struct {
	Cores  int    `json:"cores"`
	Peak   uint64 `json:"peak"`
	Worker uint64 `json:"worker"` // over whole units, with their inputs and hashes

	Formats map[string]uint64 `json:"formats"` // the peaks of other number formats
}

func (c idleMeasureCmd) Run(ctx context.Context) error {
	cores := runtime.GOMAXPROCS(0)
	peak, err := idle.Peak(cores, c.Duration)
	if err != nil {
		return err
	}
	var done atomic.Uint64
	var busy sync.WaitGroup
	began := time.Now()
	for range cores {
		busy.Go(func() {
			for time.Since(began) < c.Duration && ctx.Err() == nil {
				var seed wire.Hash
				rand.Read(seed[:])
				idle.Compute(accord.CoreShape, seed)
				done.Add(accord.CoreShape.Operations())
			}
		})
	}
	busy.Wait()
	worker := float64(done.Load()) / time.Since(began).Seconds() / float64(cores)
	rate := idleRate{cores, uint64(peak), uint64(worker), idle.FloatPeaks(cores, c.Duration)}
	const header = "CORES\tPEAK OF EACH\tWORKER\tSHARE\tBF16\tFP32"
	return PrintRows(c.OutputFlags, []idleRate{rate}, header, func(r idleRate) string {
		return fmt.Sprintf("%d\t%d\t%d\t%.1f%%\t%d\t%d",
			r.Cores, r.Peak, r.Worker, 100*worker/peak, r.Formats["bf16"], r.Formats["fp32"])
	})
}
