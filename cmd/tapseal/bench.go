package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tapseal/tapseal/lab/bench"
)

// benchCmd measures what the audit costs. It sends the same load to an audited cluster and to bare servers,
// which run the same model with no audit.
type benchCmd struct {
	Rate     float64       `help:"Compare audited and bare servers at this many requests a second, and report CPU. The default is to find the highest rate."`
	Duration time.Duration `default:"9s" help:"Length of the reported trial. The trials that search for the highest rate are a third as long."`
	Taps     int           `default:"4" help:"Number of links."`
	Pace     float64       `help:"Hold each stream to this many tokens a second."`
	Dir      string        `help:"Where to make the clusters' folders: use a real disk. The default is the temporary directory." type:"path"`
	Up       []string      `arg:"" optional:"" help:"Further flags for \"tapseal up\", after --."`
}

func (c *benchCmd) Run(ctx context.Context) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	setup := bench.Setup{Binary: binary, Dir: c.Dir, Flags: append([]string{fmt.Sprint("--taps=", c.Taps)}, c.Up...)}
	b, err := bench.New(ctx, setup, c.Pace, c.Duration, os.Stdout)
	if err != nil {
		return err
	}
	defer b.Close()
	err = b.Report(ctx, c.Rate)
	if errors.Is(err, bench.ErrUnsound) { // for example, an answer was wrong or a node died
		return verificationError{err} // exit status 1, as for any check that was made and failed
	}
	return err
}
