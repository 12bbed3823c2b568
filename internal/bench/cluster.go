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

// An Audit is how the audit stood after a trial.
type Audit struct {
	KeptUp   bool  // as the trial ended
	Verdicts int64 // so far, all of them matches
}

// Audit is called as a trial ends. It waits until everything answered is in closed
// epochs. A verdict that is not a match is an error.
func (c *Cluster) Audit(ctx context.Context) (a Audit, err error) {
	a.KeptUp = true
	err = c.await(ctx, "the audit to cover every answer", func() (bool, error) {
		epochs, err := c.Epochs(ctx)
		if err != nil {
			return false, err
		}
		var open, covered int64
		a.Verdicts = 0
		for _, e := range epochs {
			switch {
			case e.State != "closed":
				open++
			case e.Match != e.Challenges:
				return false, fmt.Errorf("%w: %d of epoch %d's %d challenges matched", ErrUnsound, e.Match, e.Epoch, e.Challenges)
			default:
				covered += e.Exchanges
				a.Verdicts += e.Match
			}
		}
		a.KeptUp = a.KeptUp && open <= maxOpenEpochs
		return covered >= c.answered && a.Verdicts > 0, nil
	})
	return a, err
}

func (a Audit) String() string {
	if !a.KeptUp {
		return fmt.Sprintf("the audit FELL BEHIND, then gave %d verdicts, all matches", a.Verdicts)
	}
	return fmt.Sprintf("the audit kept up: %d verdicts, all matches", a.Verdicts)
}
