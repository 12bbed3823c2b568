package bubble

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/engine"
	"github.com/tapseal/tapseal/lab/modelserver"
	"github.com/tapseal/tapseal/test/support/sim"
)

// StartBehind is like [Start], but the stand-in runs as so many outside servers, behind the engine adapter, as a deployment's
// model does. They are on the machines "engine-0" and on. The replayers have one more, with no pace.
func StartBehind(t testing.TB, servers int, o modelserver.Options, flags ...string) *Cluster {
	t.Helper()
	profile := filepath.Join(t.TempDir(), "model.toml")
	if err := accord.SaveModel(profile, *describeServer(t)); err != nil {
		t.Fatal(err)
	}
	own := []string{"--models=" + profile, "--node-flag=replayer=--replay-engine=" + modelserver.Model + "=http://" + EngineAddress(servers)}
	for n := range servers {
		own = append(own, "--node-flag=gateway=--engine="+modelserver.Model+"=http://"+EngineAddress(n))
	}
	c := New(t, slices.Concat(own, flags)...)
	ctx, stop := context.WithCancel(context.Background())
	t.Cleanup(stop)
	for n := range servers + 1 {
		if n == servers {
			o = modelserver.Options{}
		}
		l, err := c.net.Add(fmt.Sprint("engine-", n), "").NewProcess().Listen(EngineAddress(n))
		c.check(err)
		go modelserver.New(o).Serve(ctx, l)
	}
	c.Restart(c.Names()...)
	c.WaitReady(c.Names()...)
	return c
}

// EngineAddress returns where one of those servers listens.
func EngineAddress(n int) string { return fmt.Sprint("127.0.0.1:", 6000+n) }

// describeServer returns the profile that the adapter makes of such a server.
func describeServer(t testing.TB) *wire.Model {
	t.Helper()
	network := sim.NewNetwork()
	defer network.Close()
	machine := network.Add("engine", "").NewProcess()
	l, err := machine.Listen(network.FreeAddr())
	if err != nil {
		t.Fatal(err)
	}
	go modelserver.New(modelserver.Options{}).Serve(t.Context(), l)
	client, err := engine.NewServer("http://"+l.Addr().String(), engine.Options{Network: machine})
	if err != nil {
		t.Fatal(err)
	}
	m, err := client.Describe(t.Context(), modelserver.Model)
	if err != nil {
		t.Fatal(err)
	}
	return m
}
