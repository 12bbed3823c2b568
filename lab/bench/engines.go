package bench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/lab/modelserver"
)

// This file puts the stand-in where a real engine is: in a process of its own, behind the engine adapter. The bare server uses
// the same adapter, so the cores that the audit adds leave the adapter out. A gateway's own time has it.

// engineRole is the role under which a trial counts the time of those processes. It is no part of the servers' cores.
const engineRole = "engine"

// Engines are the inference servers of a cluster.
type Engines struct {
	Binary string // the tapseal command that plays them, which may be newer than the cluster's
	Count  int    // with 0, the stand-in runs inside the gateways
	modelserver.Options
	Cores Cores
}

// startEngines starts the operator's servers and the checkers' one, and returns the flags of "tapseal up" that name them.
func (c *Cluster) startEngines(ctx context.Context, e Engines) ([]string, error) {
	serving, err := c.startEngine(ctx, e, "serving", fmt.Sprint("--servers=", e.Count), fmt.Sprint("--pace=", e.Pace),
		fmt.Sprint("--batch=", e.Batch), fmt.Sprint("--queue=", e.Queue), fmt.Sprint("--read-time=", e.ReadTime), fmt.Sprint("--stock=", e.Stock))
	if err != nil {
		return nil, err
	}
	replaying, err := c.startEngine(ctx, e, "replaying")
	if err != nil {
		return nil, err
	}
	url, err := os.ReadFile(replaying)
	const name = modelserver.Model
	return []string{"--models=", "--engine=" + name + "=@" + serving, "--replay-engine=" + name + "=" + strings.TrimSpace(string(url))}, err
}

// startEngine starts one process, and returns the file that lists its servers.
func (c *Cluster) startEngine(ctx context.Context, e Engines, name string, flags ...string) (list string, _ error) {
	list = filepath.Join(filepath.Dir(string(c.Dir)), name)
	argv := slices.Concat([]string{e.Binary, "serve-model", "--list=" + list}, flags)
	p, err := cluster.StartProcess(e.Cores.confine(argv...), list+".log")
	if err != nil {
		return "", err
	}
	c.engines = append(c.engines, p)
	err = await(ctx, p, "the engines to listen", func() (bool, error) {
		_, err := os.Stat(list)
		return err == nil, nil
	})
	if err != nil {
		return "", fmt.Errorf("%w: %s", err, cluster.LogTail(list+".log", 3))
	}
	return list, nil
}

// AwaitEngines waits until each gateway, or each bare server, has checked all its outside servers.
func (c *Cluster) AwaitEngines(ctx context.Context) error {
	for _, n := range c.Nodes {
		if n.Role != "gateway" && !c.Bare() {
			continue
		}
		err := c.await(ctx, n.Name+" to use every server", func() (bool, error) {
			m := Metrics{}
			err := m.add(ctx, n.Monitor+"/metrics", 1)
			return err == nil && m["gateway_engines_in_service"] > 0 && m["gateway_engines_out_of_service"] == 0, nil
		})
		if err != nil {
			return fmt.Errorf("%w: %s", err, cluster.LogTail(n.Log, 3))
		}
	}
	return nil
}
