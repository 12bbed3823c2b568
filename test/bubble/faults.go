package bubble

import (
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/internal/replica"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/test/support/disktest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// each notes a fault in the log, and applies it to some nodes' hosts with mu held.
func (c *Cluster) each(fault string, who []string, apply func(*host)) {
	c.t.Helper()
	hosts := c.hostsOf(who)
	c.Note("%s %s", fault, strings.Join(who, " "))
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, h := range hosts {
		apply(h)
	}
}

// kill ends a host's process, if it has one. The caller holds Cluster.mu.
func (c *Cluster) kill(h *host, losePower bool) {
	c.latest() // before the only replica that knows an amendment is forgotten
	if h.run != nil {
		h.run.Die(losePower)
		h.run.stop()
		h.run = nil
	}
}

// Stop ends nodes gracefully, as SIGTERM does, and waits until they are gone.
func (c *Cluster) Stop(who ...string) {
	c.t.Helper()
	runs := map[*host]*run{}
	c.each("stop", who, func(h *host) {
		if h.run != nil {
			runs[h] = h.run
			h.run.stop()
		}
	})
	for h, r := range runs {
		select {
		case <-r.ended:
		case <-time.After(Timeout):
			c.t.Fatalf("%s did not stop", h.Name)
		}
		c.mu.Lock()
		c.kill(h, false)
		c.mu.Unlock()
	}
}

// Kill ends nodes at once, as SIGKILL does. Their connections are closed, and what they wrote is kept.
func (c *Cluster) Kill(who ...string) {
	c.t.Helper()
	c.each("kill", who, func(h *host) { c.kill(h, false) })
}

// Crash cuts the power of nodes' machines until Restart. A random part of what they had not synced is lost. Their
// peers are told nothing, and attempts to connect to them hang.
func (c *Cluster) Crash(who ...string) {
	c.t.Helper()
	c.each("crash", who, func(h *host) {
		c.kill(h, true)
		h.SetOff(true)
		h.Drive.LosePower(rand.New(rand.NewPCG(rand.Uint64(), 0)))
	})
}

// Restart starts nodes, first killing any that still run. It does not wait for them to be ready.
func (c *Cluster) Restart(who ...string) {
	c.t.Helper()
	c.each("start", who, func(h *host) {
		c.kill(h, false)
		h.flags = nil
		c.start(h)
	})
}

// RestartWith is Restart with further flags of "tapseal node", such as --cheat or --capacity.
func (c *Cluster) RestartWith(who string, flags ...string) {
	c.t.Helper()
	c.each("start with "+strings.Join(flags, " "), []string{who}, func(h *host) {
		c.kill(h, false)
		h.flags = flags
		c.start(h)
	})
}

// Pause freezes nodes' connections and syncs, as SIGSTOP does. Others can still connect to them. Unlike under
// SIGSTOP, their timers keep firing, so they notice the silence as it happens, and not afterwards.
func (c *Cluster) Pause(who ...string) { c.t.Helper(); c.setPaused("pause", who, true) }

// Resume wakes paused nodes.
func (c *Cluster) Resume(who ...string) { c.t.Helper(); c.setPaused("resume", who, false) }

func (c *Cluster) setPaused(fault string, who []string, paused bool) {
	c.t.Helper()
	c.each(fault, who, func(h *host) {
		if r := h.run; r != nil {
			r.SetPaused(paused)
		}
	})
}

// Skew sets how far ahead a node's wall clock is. It may be negative. It lasts through restarts.
func (c *Cluster) Skew(who string, ahead time.Duration) {
	c.t.Helper()
	c.each("set the clock "+ahead.String()+" ahead on", []string{who}, func(h *host) { h.SetSkew(ahead) })
}

// Disk returns a node's drive, on which a test can fail reads and writes, flip bits, and read files. A file in a
// folder has a name such as "shards/000000000001.v2.shards".
func (c *Cluster) Disk(name string) *disktest.Disk {
	c.t.Helper()
	return c.hostsOf([]string{name})[0].Drive
}

// Wipe kills nodes and empties their disks. They stay down until Restart.
func (c *Cluster) Wipe(who ...string) {
	c.t.Helper()
	c.each("wipe", who, func(h *host) { c.replaceDisk(h, disktest.New(), nil) })
}

// WipeToGenesis is Wipe for replicas, after which somebody writes their genesis again.
func (c *Cluster) WipeToGenesis(who ...string) {
	c.t.Helper()
	c.each("write a second genesis for", who, func(h *host) {
		c.replaceDisk(h, disktest.New(), nil)
		c.writeGenesis(h)
	})
}

func (c *Cluster) writeGenesis(h *host) {
	self, err := node.NewOn(h.NewProcess(), c.accord, h.Name, c.secrets(h.Name), h.Dir, slog.New(slog.DiscardHandler))
	c.check(err)
	c.check(replica.Create(self, rules.AwaitFounders()))
}

// Backup copies a node's disk as it is now. The result kills the node and puts the copy back. The node then stays
// down until Restart.
func (c *Cluster) Backup(name string) (restore func()) {
	c.t.Helper()
	h := c.hostsOf([]string{name})[0]
	c.mu.Lock()
	defer c.mu.Unlock()
	files, caches := h.Drive.Copy(), map[string][]byte{}
	paths, _ := filepath.Glob(filepath.Join(h.Dir, "*"))
	for _, path := range paths {
		caches[filepath.Base(path)], _ = os.ReadFile(path) // they are only caches
	}
	return func() {
		c.each("restore the old disk of", []string{name}, func(h *host) { c.replaceDisk(h, files, caches) })
	}
}

// BackupAccord copies the accord as it is now. The result gives that to nodes which are down, with the keys that they then had,
// and the cluster's methods go by it again.
func (c *Cluster) BackupAccord() (restore func(who ...string)) {
	old := c.Accord()
	return func(who ...string) {
		c.t.Helper()
		c.each("restore the old accord of", who, func(h *host) { c.accord, h.accord = old, old })
	}
}

func (c *Cluster) replaceDisk(h *host, files *disktest.Disk, caches map[string][]byte) {
	c.kill(h, false)
	h.Drive.Restore(files)
	dir, err := os.MkdirTemp(c.dir, h.Name+".") // The dead process may still be writing to the old one.
	if err != nil {
		c.t.Error(err)
		return
	}
	h.Dir = dir
	for name, content := range caches {
		if err := os.WriteFile(filepath.Join(dir, name), content, 0o600); err != nil {
			c.t.Error(err)
		}
	}
}

// FillDisk leaves no free space on nodes' disks, until MendDisk, or until they remove files.
func (c *Cluster) FillDisk(who ...string) {
	c.t.Helper()
	c.each("fill the disk of", who, func(h *host) { h.Drive.SetFree(0) })
}

// KeepDiskFull is like FillDisk, but removing files frees nothing.
func (c *Cluster) KeepDiskFull(who ...string) {
	c.t.Helper()
	c.each("keep full the disk of", who, func(h *host) { h.Drive.KeepFull() })
}

// HangDisk makes every sync on nodes' disks wait until MendDisk. Reads and writes go on, as they do through a page cache.
func (c *Cluster) HangDisk(who ...string) {
	c.t.Helper()
	c.each("hang the disk of", who, func(h *host) { h.SetHung(true) })
}

// LimitRate makes each byte take some time on every connection, until it is called with 0.
func (c *Cluster) LimitRate(perByte time.Duration) { c.net.LimitRate(perByte) }

// SlowDisk makes every sync on nodes' disks take some time, until MendDisk.
func (c *Cluster) SlowDisk(each time.Duration, who ...string) {
	c.t.Helper()
	c.each("slow the disk of", who, func(h *host) { h.SetSyncTime(each) })
}

// SlowWrites makes every byte that nodes write take some time, until MendDisk.
func (c *Cluster) SlowWrites(each time.Duration, who ...string) {
	c.t.Helper()
	c.each("slow the writes of", who, func(h *host) { h.SetByteTime(each) })
}

// MendDisk undoes SlowWrites, FillDisk, KeepDiskFull, HangDisk and SlowDisk.
func (c *Cluster) MendDisk(who ...string) {
	c.t.Helper()
	c.each("mend the disk of", who, func(h *host) {
		h.Drive.SetFree(1 << 30)
		h.SetHung(false)
		h.SetByteTime(0)
		h.SetSyncTime(0)
	})
}

// addCut holds some traffic until the result, or Heal, is called.
func (c *Cluster) addCut(what string, holds sim.Cut) (heal func()) {
	c.Note("%s", what)
	desk := c.desk.Machine
	undo := c.net.AddCut(func(r sim.Route) bool { return r.From != desk && r.To != desk && holds(r) })
	return func() {
		c.Note("undo: %s", what)
		undo()
	}
}

// among returns a test of whether a machine is one of those named. A role also covers nodes that are added later.
func (c *Cluster) among(who ...string) func(*sim.Machine) bool {
	c.t.Helper()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, w := range who {
		_, listed := c.latest().Directory().Node(w) // An amendment adds a node a moment before it has a machine.
		if !listed && c.hosts[w] == nil && !slices.Contains(site.Roles, w) {
			c.t.Fatalf("the cluster has no %s", w)
		}
	}
	return func(m *sim.Machine) bool {
		role, _, _ := strings.Cut(m.Name, "-")
		return slices.Contains(who, m.Name) || slices.Contains(who, role)
	}
}

// Isolate cuts some nodes off from all others. They still reach each other, and clients still reach them.
func (c *Cluster) Isolate(who ...string) (heal func()) {
	c.t.Helper()
	inside, client := c.among(who...), c.client.Machine
	return c.addCut("isolate "+strings.Join(who, " "), func(r sim.Route) bool {
		return inside(r.From) != inside(r.To) && r.From != client && r.To != client
	})
}

// Partition cuts two groups off from each other. A node in neither reaches both.
func (c *Cluster) Partition(one, other []string) (heal func()) {
	c.t.Helper()
	a, b := c.among(one...), c.among(other...)
	return c.addCut("part "+strings.Join(one, " ")+" from "+strings.Join(other, " "), func(r sim.Route) bool {
		return a(r.From) && b(r.To) || b(r.From) && a(r.To)
	})
}

// Cut holds what one node sends to another, which can still answer on the connections that they have. Neither can
// make a new one.
func (c *Cluster) Cut(sender, receiver string) (heal func()) {
	c.t.Helper()
	a, b := c.among(sender), c.among(receiver)
	return c.addCut("cut what "+sender+" sends to "+receiver, func(r sim.Route) bool { return a(r.From) && b(r.To) })
}

// CutPort cuts some nodes off from one address, as a firewall's rule does. Connections that are made the other way
// are untouched. The address is a node's Addr or Public.
func (c *Cluster) CutPort(addr string, who ...string) (heal func()) {
	c.t.Helper()
	addr = strings.TrimPrefix(addr, "http://")
	callers := c.among(who...)
	return c.addCut("cut "+strings.Join(who, " ")+" off from "+addr, func(r sim.Route) bool {
		return r.Addr == addr && callers(r.Caller)
	})
}

// Redirect sends new connections for one address to another, as a load balancer or a floating address does, until the
// result is called.
func (c *Cluster) Redirect(from, to string) (undo func()) {
	from, to = strings.TrimPrefix(from, "http://"), strings.TrimPrefix(to, "http://")
	c.Note("redirect %s to %s", from, to)
	restore := c.net.Redirect(from, to)
	return func() {
		c.Note("undo: redirect %s", from)
		restore()
	}
}

// Heal undoes every cut of the network.
func (c *Cluster) Heal() {
	c.Note("heal the network")
	c.net.Heal()
}
