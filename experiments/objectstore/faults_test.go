package objectstore

import (
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"
	"time"
)

// A fault is something that happens under load, and that is over when the function returns.
type fault struct {
	name   string
	happen func(c *cluster)
}

// outage is how long a process stays away. It is longer than the 6 s after which a write fails.
const outage = 8 * time.Second

var vaultFaults = []fault{
	{"none", func(c *cluster) { time.Sleep(outage) }},
	{"kill-1", func(c *cluster) { c.killFor(outage, 0) }},
	{"kill-2", func(c *cluster) { c.killFor(outage, 0, 1) }},
	{"kill-all", func(c *cluster) { c.killFor(time.Second, c.All()...) }},
	{"pause-1", func(c *cluster) { c.pauseFor(outage, 0) }},
	{"pause-2", func(c *cluster) { c.pauseFor(outage, 0, 1) }},
	{"wipe-1", func(c *cluster) { c.wipe(0) }},
	{"wipe-2", func(c *cluster) { c.wipe(0, 1) }},
	{"wipe-3", func(c *cluster) { c.wipe(0, 1, 2) }},
	{"wipe-all", func(c *cluster) { c.wipe(c.All()...) }},
	{"old-copy-1", func(c *cluster) { c.rollBack(0) }},
	{"corrupt-1", func(c *cluster) { c.corrupt(0) }},
	{"full-1", func(c *cluster) { c.refuseWritesFor(outage, 0) }},
	{"full-all", func(c *cluster) { c.refuseWritesFor(outage, c.All()...) }},
	{"wipe-3-in-turn", func(c *cluster) {
		for i := range 3 {
			c.wipe(i)
			time.Sleep(5 * time.Second)
		}
	}},
}

// storeFaults need ceph.sh.
var storeFaults = []fault{
	{"kill-1", func(c *cluster) { c.breakStore("crash", "restart", 0) }},
	{"kill-3", func(c *cluster) { c.breakStore("crash", "restart", 0, 1, 2) }},
	{"kill-gateway", func(c *cluster) { c.breakStore("crash_gateway", "restart_gateway") }},
	{"pause-1", func(c *cluster) { c.breakStore("pause", "resume", 0) }},
	{"full", func(c *cluster) { c.breakStore("fill", "free") }},
	{"wipe-1", func(c *cluster) { c.changeStore("wipe", 0) }},
	{"wipe-3", func(c *cluster) { c.changeStore("wipe", 0, 1, 2) }},
	{"old-copy-1", func(c *cluster) {
		for _, verb := range []string{"pause", "save", "resume"} {
			c.store.do(c.b, verb, 0)
		}
		time.Sleep(outage)
		c.changeStore("restore", 0)
	}},
	{"corrupt-1", func(c *cluster) { c.changeStore("corrupt", 0) }},
	{"away-while-3-vaults-are-wiped-in-turn", func(c *cluster) {
		c.store.do(c.b, "crash_gateway")
		vaultFaults[len(vaultFaults)-1].happen(c)
		c.store.do(c.b, "restart_gateway")
	}},
}

// BenchmarkFaults puts both designs through each fault, and then reads back every exchange that was confirmed.
// Some faults are more than a design claims to survive, so a loss is a result and not a failure.
func BenchmarkFaults(b *testing.B) {
	s := startStore(b)
	for _, f := range vaultFaults {
		for _, d := range []design{coded, buffered, fourfold} {
			b.Run("vault/"+f.name+"/"+d.name, func(b *testing.B) { endure(b, startCluster(b, d, s), f, 12*time.Second) })
		}
	}
	for _, f := range storeFaults {
		b.Run("store/"+f.name, func(b *testing.B) {
			endure(b, startCluster(b, buffered, s), f, 16*time.Second)
			s.do(b, "await_repair")
		})
	}
}

func endure(b *testing.B, c *cluster, f fault, length time.Duration) {
	const before = 4 * time.Second
	clients, outcome := c.connect(), make(chan *written, 1)
	go func() { outcome <- c.write(clients, traffic{rate: 500, length: before + length}) }()
	time.Sleep(before)
	f.happen(c)
	w := <-outcome
	ended := time.Now()
	if c.awaitReady(45 * time.Second) {
		b.ReportMetric(time.Since(ended).Seconds(), "ready-after-s")
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(milliseconds(w.waits, 1), "longest-wait-ms")
	b.ReportMetric(float64(w.refused.Load()), "refused")
	b.ReportMetric(float64(len(w.exchanges)), "confirmed")
	b.ReportMetric(float64(c.open(w.exchanges, 5*time.Second)), "lost")
}

func (c *cluster) killFor(d time.Duration, vaults ...int) {
	c.crash(vaults...)
	time.Sleep(d)
	c.restart(vaults...)
}

func (c *cluster) signal(s syscall.Signal, vaults ...int) {
	for _, i := range vaults {
		check(c.b, c.processes[i].Process.Signal(s))
	}
}

func (c *cluster) pauseFor(d time.Duration, vaults ...int) {
	c.signal(syscall.SIGSTOP, vaults...)
	time.Sleep(d)
	c.signal(syscall.SIGCONT, vaults...)
}

func (c *cluster) wipe(vaults ...int) {
	c.crash(vaults...)
	c.Wipe(vaults...)
	c.restart(vaults...)
}

// rollBack restarts a vault on a copy of its disk from several seconds before.
func (c *cluster) rollBack(i int) {
	old := c.Folder(i) + ".old"
	c.signal(syscall.SIGSTOP, i)
	check(c.b, exec.Command("cp", "-a", c.Folder(i), old).Run())
	c.signal(syscall.SIGCONT, i)
	time.Sleep(outage)
	c.crash(i)
	c.Wipe(i)
	check(c.b, os.Rename(old, c.Folder(i)))
	c.restart(i)
}

// corrupt restarts a vault with one bit changed in every 16 KiB of its files.
func (c *cluster) corrupt(i int) {
	c.crash(i)
	c.eachFile(i, func(path string) {
		contents, err := os.ReadFile(path)
		check(c.b, err)
		for at := 100; at < len(contents); at += 16 << 10 {
			contents[at] ^= 1
		}
		check(c.b, os.WriteFile(path, contents, 0o600))
	})
	c.restart(i)
}

// refuseWritesFor stands in for a full disk, by allowing the vaults no file larger than 0 bytes.
func (c *cluster) refuseWritesFor(d time.Duration, vaults ...int) {
	limit := func(size string) {
		for _, i := range vaults {
			check(c.b, exec.Command("prlimit", "--pid", strconv.Itoa(c.processes[i].Process.Pid), "--fsize="+size+":").Run())
		}
	}
	limit("0")
	time.Sleep(d)
	limit("unlimited")
}

// breakStore runs one verb of the store's script, and after an outage the verb that undoes it.
func (c *cluster) breakStore(verb, undo string, disks ...int) {
	c.store.do(c.b, verb, disks...)
	time.Sleep(outage)
	c.store.do(c.b, undo, disks...)
}

// changeStore runs a verb on some of the store's disks while their servers are down.
func (c *cluster) changeStore(verb string, disks ...int) {
	for _, step := range []string{"crash", verb, "restart"} {
		c.store.do(c.b, step, disks...)
	}
}
