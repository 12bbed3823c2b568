// Package vaulttest runs vaults in a test's own process, without a ledger, and
// plays the tap and the gateway that write to them.
package vaulttest

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/internal/operator/vault"
	"github.com/tapseal/tapseal/test/support/metrictest"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// A Ring is a set of vaults, numbered from 0. Its methods fail the test on any error.
type Ring struct {
	*nodetest.Cluster
	Capacity int64 // of vaults started from now on
	// Hedge lets gateways that start from now on hedge their writes. It is off by default, because what the vaults
	// then store depends on how fast the machine is.
	Hedge bool

	t      testing.TB
	reader *node.Self
	nodes  []running

	gateways []*node.Self
}

type running struct {
	self  *node.Self
	vault *vault.Vault // nil while stopped
	stop  func()
}

// Start starts n vaults. Epochs last an hour unless an edit says otherwise.
func Start(t testing.TB, n int, edits ...func(*wire.Terms)) *Ring {
	return start(t, n, sim.NetworkOf(t) == nil, edits)
}

// StartOnFiles is Start with real folders even within [sim.Test], for a test that needs [Ring.Folder].
func StartOnFiles(t testing.TB, n int, edits ...func(*wire.Terms)) *Ring {
	return start(t, n, true, edits)
}

func start(t testing.TB, n int, realFolders bool, edits []func(*wire.Terms)) *Ring {
	hour := func(terms *wire.Terms) { terms.Policy.Epoch.Duration = time.Hour }
	cluster := nodetest.New(t, nodetest.Counts{wire.Vault: n}, append([]func(*wire.Terms){hour}, edits...)...)
	cluster.RealFolders = realFolders
	r := &Ring{Cluster: cluster, t: t, reader: cluster.Self("vault-0"), nodes: make([]running, n)}
	r.Restart(r.All()...)
	return r
}

// All returns every vault's number.
func (r *Ring) All() []int {
	all := make([]int, len(r.nodes))
	for i := range all {
		all[i] = i
	}
	return all
}

// Restart starts vaults on whatever their folders hold, stopping them first if they run.
func (r *Ring) Restart(numbers ...int) {
	r.t.Helper()
	r.Stop(numbers...)
	for _, i := range numbers {
		self := r.Self(fmt.Sprint("vault-", i))
		v, err := vault.Open(self, r.Capacity)
		r.check(err)
		ctx, cancel := context.WithCancel(context.Background())
		var served sync.WaitGroup
		served.Go(func() {
			if err := v.Serve(ctx); err != nil {
				r.t.Error(err)
			}
		})
		r.nodes[i] = running{self, v, func() { cancel(); served.Wait(); self.Close() }}
		r.t.Cleanup(r.nodes[i].stop)
	}
}

// Stop stops vaults, and keeps their folders.
func (r *Ring) Stop(numbers ...int) {
	for _, i := range numbers {
		if n := &r.nodes[i]; n.vault != nil {
			n.stop()
			n.vault = nil
		}
	}
}

// Wipe stops vaults and empties their folders.
func (r *Ring) Wipe(numbers ...int) {
	r.Stop(numbers...)
	for _, i := range numbers {
		if r.RealFolders {
			r.check(os.RemoveAll(r.Folder(i)))
			continue
		}
		names, err := r.shards(i).List()
		r.check(err)
		for _, name := range names {
			r.check(r.shards(i).Remove(name))
		}
	}
}

// Retire amends the accord to leave vaults out, one by one, and stops them. If the ring has no more than
// [wire.WidestStripe] vaults it may not shrink, so each is replaced by a vault that never starts.
func (r *Ring) Retire(numbers ...int) {
	r.t.Helper()
	for _, number := range numbers {
		r.retire(number)
	}
}

func (r *Ring) retire(number int) {
	r.t.Helper()
	next := uint64(len(r.Accord.Amendments()) + 1)
	m := &wire.Amendment{Number: next, From: next + 1, Terms: *r.Accord.Latest()}
	m.Terms.Nodes = slices.Clone(m.Terms.Nodes)
	i := slices.IndexFunc(m.Terms.Nodes, func(n wire.Node) bool { return n.Name == r.nodes[number].self.Name })
	if len(r.Accord.Own().Names(wire.Vault)) > wire.WidestStripe {
		m.Terms.Nodes = slices.Delete(m.Terms.Nodes, i, i+1)
	} else {
		m.Terms.Nodes[i].Name = fmt.Sprint("vault-", len(r.nodes)+number)
	}
	m.Agree(r.Accord, r.Secrets[accord.OperatorName].SigningKey())
	r.Sign(m, "office-0")
	amended, err := r.Accord.Amend(m)
	r.check(err)
	r.Stop(number)
	r.Accord = amended
	for _, n := range r.nodes {
		n.self.SetAccord(amended)
	}
	for _, self := range append(r.gateways, r.reader) {
		self.SetAccord(amended)
	}
}

// Tell gives some vaults the accord as [nodetest.Cluster.Amend] has left it.
func (r *Ring) Tell(numbers ...int) {
	for _, i := range numbers {
		r.nodes[i].self.SetAccord(r.Accord)
	}
}

// Folder returns where a vault keeps its shards.
func (r *Ring) Folder(i int) string {
	if !r.RealFolders {
		panic("the ring's disks are simulated; use StartOnFiles")
	}
	return vault.Folder(r.nodes[i].self.Dir)
}

// shards is Folder for a disk that may be simulated.
func (r *Ring) shards(i int) disk.Disk { return nodedisk.Of(r.nodes[i].self, vault.Folder("")) }

// Settled gives every running vault a seal whose reveals are settled.
func (r *Ring) Settled(cut ...wire.Entry) { r.SettledAt(0, cut...) }

// SettledAt is Settled for a seal of the given epoch.
func (r *Ring) SettledAt(epoch uint64, cut ...wire.Entry) {
	seal := &wire.Seal{Epoch: epoch, Cut: cut}
	for _, e := range slices.Backward(cut) {
		seal.Latest = append(seal.Latest, e.Head.Lane)
	}
	for _, n := range r.nodes {
		if n.vault != nil {
			n.vault.Settled(seal)
		}
	}
}

// Bytes returns the size of all the vaults' files.
func (r *Ring) Bytes() (total int64) {
	for i := range r.nodes {
		names, _ := r.shards(i).List() // a vault that has stored nothing may have no folder
		for _, name := range names {
			size, _ := r.shards(i).Size(name) // files come and go
			total += size
		}
	}
	return total
}

// Metric reads one of a vault's metrics, named without the common prefix.
func (r *Ring) Metric(i int, name string) float64 {
	r.t.Helper()
	return r.MetricOf(r.nodes[i].self, "vault_"+name)
}

// MetricOf reads a metric of any node, named without the prefix "tapseal_".
func (r *Ring) MetricOf(self *node.Self, name string) float64 {
	value, _ := metrictest.Value(self.Metrics, "tapseal_"+name) // 0 if it is not registered yet
	return value
}

// AwaitRepair waits until each of the vaults has finished a round of repair that began after the call, and has no
// shard left to rebuild.
func (r *Ring) AwaitRepair(numbers ...int) {
	r.t.Helper()
	var before []float64
	for _, i := range numbers {
		before = append(before, r.Metric(i, "repair_rounds_total"))
	}
	for k, i := range numbers {
		nodetest.Eventually(r.t, fmt.Sprint("the repair of vault ", i), func() bool {
			return r.Metric(i, "repair_rounds_total") >= before[k]+2 && r.Metric(i, "repair_backlog") == 0
		})
	}
}

// Client returns a new gateway's client, once it has reached every vault.
func (r *Ring) Client() *retention.Client { r.t.Helper(); return r.ClientUntil(r.t.Context()) }

// ClientUntil is Client for a gateway that dies when ctx ends.
func (r *Ring) ClientUntil(ctx context.Context) *retention.Client {
	r.t.Helper()
	self := r.Self("gateway-0")
	r.gateways = append(r.gateways, self)
	c, err := retention.NewClient(ctx, self)
	r.check(err)
	if !r.Hedge {
		c.DelayHedging(time.Hour)
	}
	r.AwaitGreetings()
	nodetest.Eventually(r.t, "the gateway to admit requests", func() bool { return c.Err() == nil })
	return c
}

// AwaitGreetings waits until the latest gateway takes every vault to be storing.
func (r *Ring) AwaitGreetings() {
	r.t.Helper()
	nodetest.Eventually(r.t, "the vaults to greet", func() bool {
		return r.MetricOf(r.gateways[len(r.gateways)-1], "retention_vaults_storing") == float64(len(r.nodes))
	})
}

func (r *Ring) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}
