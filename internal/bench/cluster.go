// Package bench measures what the audit costs: a real cluster against the same
// model and HTTP server with no audit, under the same requests.
//
// It drives the tapseal command from outside, each node and each generator as
// its own process, so one benchmark serves every version. A rate counts only
// if every answer was right and the audit kept up. It needs Linux's /proc.
package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/tapseal/tapseal/internal/cluster"
)

// patience is how long a cluster may take to start, or its audit to catch up.
const patience = time.Minute

// A Setup says which cluster to measure.
type Setup struct {
	Binary string   // the tapseal command
	Dir    string   // under which the cluster's folder is made; default the temporary directory
	Flags  []string // for up
}

// A Cluster is a running "tapseal up".
type Cluster struct {
	cluster.Manifest // as it was at the start
	Dir              cluster.Dir

	binary   string
	up       *cluster.Process
	answered int64 // over all trials
}

// Start starts a cluster, with any further flags for up, and waits until it serves.
func (s Setup) Start(ctx context.Context, flags ...string) (_ *Cluster, err error) {
	dir, err := os.MkdirTemp(s.Dir, "tapseal-bench-")
	if err != nil {
		return nil, err
	}
	c := &Cluster{Dir: cluster.Dir(filepath.Join(dir, "cluster")), binary: s.Binary}
	log := filepath.Join(dir, "up.log")
	argv := append([]string{s.Binary, "up", "--dir", string(c.Dir), "--no-restart", "--epoch=5s"}, s.Flags...)
	if c.up, err = cluster.StartProcess(append(argv, flags...), log); err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	err = c.await(ctx, "the cluster to serve", func() (bool, error) {
		var err error
		c.Manifest, err = c.Dir.ReadManifest()
		return err == nil, nil
	})
	if err != nil {
		err = fmt.Errorf("%w: %s", err, cluster.LogTail(log, 3))
		c.Close()
		return nil, err
	}
	return c, nil
}

// Close stops the cluster and removes its folder.
func (c *Cluster) Close() {
	c.up.Stop()
	os.RemoveAll(filepath.Dir(string(c.Dir)))
}

func (c *Cluster) await(ctx context.Context, what string, done func() (bool, error)) error {
	for limit := time.After(patience); ; {
		if ok, err := done(); ok || err != nil {
			return err
		}
		select {
		case <-time.After(100 * time.Millisecond):
		case <-limit:
			return fmt.Errorf("gave up waiting for %s", what)
		case <-c.up.Done():
			return fmt.Errorf("up ended while waiting for %s", what)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// An Epoch is a line of "tapseal epochs".
type Epoch struct {
	Epoch, Exchanges  int64
	State             string
	Challenges, Match int64
}

// Epochs returns the published epochs.
func (c *Cluster) Epochs(ctx context.Context) ([]Epoch, error) {
	var stderr bytes.Buffer
	ask := exec.CommandContext(ctx, c.binary, "epochs", "--json", "--dir", string(c.Dir))
	ask.Stderr = &stderr
	out, err := ask.Output()
	if err != nil {
		return nil, fmt.Errorf("tapseal epochs: %w: %s", err, &stderr)
	}
	var epochs []Epoch
	for line := range bytes.Lines(out) {
		epochs = append(epochs, Epoch{})
		if err := json.Unmarshal(line, &epochs[len(epochs)-1]); err != nil {
			return nil, err
		}
	}
	return epochs, nil
}

// ErrUnsound is wrapped by the errors that make a measurement worthless.
var ErrUnsound = errors.New("the run does not count")

// maxOpenEpochs is how many epochs may lack verdicts while the audit is still said to keep up.
const maxOpenEpochs = 2

// Audit is called as a trial ends. It checks that the audit has kept up, waits until everything
// answered is in closed epochs, checks that all verdicts are matches, and returns their number.
func (c *Cluster) Audit(ctx context.Context) (verdicts int64, err error) {
	first := true
	err = c.await(ctx, "the audit to cover every answer", func() (bool, error) {
		epochs, err := c.Epochs(ctx)
		if err != nil {
			return false, err
		}
		var open, covered int64
		verdicts = 0
		for _, e := range epochs {
			switch {
			case e.State != "closed":
				open++
			case e.Match != e.Challenges:
				return false, fmt.Errorf("%w: %d of epoch %d's %d challenges matched", ErrUnsound, e.Match, e.Epoch, e.Challenges)
			default:
				covered += e.Exchanges
				verdicts += e.Match
			}
		}
		if first && open > maxOpenEpochs {
			return false, fmt.Errorf("%w: the audit is %d epochs behind", ErrUnsound, open)
		}
		first = false
		return covered >= c.answered && verdicts > 0, nil
	})
	return verdicts, err
}
