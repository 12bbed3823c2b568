package distance

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tapseal/tapseal/lab/cluster"
)

func TestALineDelaysBytesButKeepsThemWholeAndInOrder(t *testing.T) {
	echo, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer echo.Close()
	go func() {
		if c, err := echo.Accept(); err == nil {
			io.Copy(c, c)
			c.Close()
		}
	}()
	const least = 10 * time.Millisecond
	uneven := func() time.Duration { return least + rand.N(least) }
	l, err := newLine("127.0.0.1:0", echo.Addr().String(), uneven, uneven)
	if err != nil {
		t.Fatal(err)
	}
	c, err := net.Dial("tcp", l.listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	sent, began := make([]byte, 4<<20), time.Now()
	rand.NewChaCha8([32]byte{}).Read(sent)
	go c.Write(sent)
	got := make([]byte, len(sent))
	if _, err := io.ReadFull(c, got[:1]); err != nil || time.Since(began) < 2*least {
		t.Errorf("the first byte came back after %v: %v", time.Since(began), err)
	}
	if _, err := io.ReadFull(c, got[1:]); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("other bytes came back: %v", err)
	}
	l.close()
	if _, err := c.Read(got); err == nil {
		t.Error("the connection outlived its line")
	}
}

func TestAHostStandsStillForItsShareOfTheTime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var all, stalled time.Duration
	for range 100_000 {
		after, length := nextStall(random)
		all, stalled = all+after, stalled+length
	}
	if share := float64(stalled) / float64(all); share < 0.016 || share > 0.018 {
		t.Errorf("%.4f", share)
	}
}

// sleepers returns a cluster whose nodes only sleep.
func sleepers(t *testing.T, names ...string) (nodes []cluster.Node) {
	for _, name := range names {
		p, err := cluster.StartProcess([]string{"sleep", "600"}, os.DevNull)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(p.Stop)
		role, number, _ := strings.Cut(name, "-")
		nodes = append(nodes, cluster.Node{Name: name, Role: role, PID: p.PID(), Rack: float64((number[0] - '0') % 3)})
	}
	return nodes
}

func stopped(pid int) bool {
	process, _ := procfs.NewProc(pid)
	stat, _ := process.Stat()
	return stat.State == "T"
}

func await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("waited in vain for ", what)
		}
	}
}

func TestTheEndOfAStallDoesNotEndAFault(t *testing.T) {
	var f freezer
	vault := host{sleepers(t, "vault-0")[0].PID}
	f.hold(vault, func() {
		f.hold(vault, func() { await(t, "the stop", func() bool { return stopped(vault[0]) }) })
		if !stopped(vault[0]) { // SIGCONT takes effect before it returns.
			t.Error("it runs during the fault")
		}
	})
	if stopped(vault[0]) {
		t.Error("it stands still afterwards")
	}
}

func TestEachFaultFreezesItsOwnNodes(t *testing.T) {
	nodes := sleepers(t, "tap-0", "gateway-0", "gateway-1", "vault-0", "vault-1", "vault-3", "replica-0")
	for fault, want := range map[Fault]host{FrozenRack: {nodes[3].PID, nodes[5].PID}, SickGateway: {nodes[1].PID}, SlowDisk: nil, "": nil} {
		if got := fault.victims(nodes); !slices.Equal(got, want) {
			t.Errorf("%q freezes %v, not %v", fault, got, want)
		}
	}
}

func TestATrialLeavesTheNodesRunningAndThisProcessAsItWas(t *testing.T) {
	before, err := ownCores()
	if err != nil {
		t.Fatal(err)
	}
	first, last := before[:1], before[len(before)-1:]
	cores := slices.Concat(slices.Repeat(first, linkCores+generatorCores), slices.Repeat(last, sharedCores))
	nodes := sleepers(t, "tap-0", "vault-0")
	l := Link{Options: Options{Cores: cores, Fault: FrozenRack}}
	stop, err := l.Disturb(cluster.Manifest{Nodes: nodes}, Trial{Start: time.Now(), FaultTill: time.Now().Add(time.Hour)})
	if err != nil {
		t.Fatal(err)
	}
	await(t, "the fault", func() bool { return stopped(nodes[1].PID) })
	for pid, want := range map[int][]int{nodes[0].PID: first, nodes[1].PID: last, os.Getpid(): last} {
		process, _ := procfs.NewProc(pid)
		if status, err := process.NewStatus(); !slices.Equal(status.CpusAllowedList, []uint64{uint64(want[0])}) {
			t.Errorf("%s runs on %v, not %v: %v", status.Name, status.CpusAllowedList, want, err)
		}
	}
	if err := stop(); err != nil {
		t.Error(err)
	}
	if after, _ := ownCores(); !slices.Equal(after, before) || stopped(nodes[0].PID) || stopped(nodes[1].PID) {
		t.Errorf("a node stands still, or this process has %v of %v", after, before)
	}
}

func TestASlowDiskUnmountsThoughAContainerHasCopiedIt(t *testing.T) {
	disk, err := mountSlowDisk(filepath.Join(t.TempDir(), "data"))
	if err != nil {
		t.Skip("FUSE is not available: ", err)
	}
	container := exec.Command("sleep", "20")
	container.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	if err := container.Start(); err != nil {
		t.Skip("this needs root: ", err, disk.unmount())
	}
	if err := disk.unmount(); err != nil {
		t.Error(err)
	}
	container.Process.Kill()
	if container.Wait() == nil {
		t.Error("it waited for the container to end")
	}
}

func TestASlowDiskDelaysEveryKindOfSync(t *testing.T) {
	folder := filepath.Join(t.TempDir(), "data")
	disk, err := mountSlowDisk(folder)
	if err != nil {
		t.Skip("FUSE is not available: ", err)
	}
	defer func() {
		if err := disk.unmount(); err != nil {
			t.Error(err)
		}
	}()
	disk.slow.Store(true)
	for _, kind := range []string{"conv=fsync", "conv=fdatasync", "oflag=dsync"} {
		began := time.Now()
		// In another process, since one that uses its own FUSE mount can deadlock.
		out, err := exec.Command("dd", "if=/dev/zero", "of="+filepath.Join(folder, kind), "count=1", kind).CombinedOutput()
		if took := time.Since(began); err != nil || took < slowSync {
			t.Errorf("%s took %v: %v: %s", kind, took, err, out)
		}
	}
}
