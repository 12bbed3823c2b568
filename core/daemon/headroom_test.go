package daemon

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestHeadroomFollowsTheRateOfAllocationWithinLimits(t *testing.T) {
	const mb = 1 << 20
	for name, c := range map[string]struct {
		rate, inUse float64
		want        int
	}{
		"before the first collection": {0, 0, 50},
		"many slow streams":           {10 * mb, 24 * mb, 50},
		"a moderate load":             {24 * mb, 8 * mb, 300},
		"flat out":                    {1000 * mb, 8 * mb, 700},
		"flat out, with a large heap": {9000 * mb, 480 * mb, 110},
	} {
		if got := gcPercent(c.rate, 0, c.inUse, c.inUse, math.Inf(1)); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}

func TestOnlyANodeThatAllocatesManyObjectsGetsMoreHeadroom(t *testing.T) {
	const mb = 1 << 20
	for name, c := range map[string]struct {
		rate, objects float64
		want          int
	}{
		"slow streams": {10 * mb, 50_000, 50},
		"large bodies": {1000 * mb, 50_000, 175},
		"a busy tap":   {100 * mb, 360_000, 661},
		"a flood":      {1000 * mb, 1e7, 800},
	} {
		if got := gcPercent(c.rate, c.objects, 64*mb, 64*mb, math.Inf(1)); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}

func TestBeingBusyTakesANodeNoFurtherThanItsRoom(t *testing.T) {
	const mb = 1 << 20
	for room, want := range map[float64]int{0: 175, 128 * mb: 175, 256 * mb: 300, 1024 * mb: 800} {
		if got := gcPercent(math.Inf(1), 1e7, 64*mb, 64*mb, room); got != want {
			t.Errorf("with room for %.0f MB: got %d, want %d", room/mb, got, want)
		}
	}
}

func TestTheMemoryLimitIsTheLeastOfTheMachineAndTheControlGroups(t *testing.T) {
	const groups, mount = "proc/self/cgroup", "sys/fs/cgroup/"
	for name, c := range map[string]struct {
		files map[string]string
		want  float64
	}{
		"no limit":          {map[string]string{groups: "0::/\n", mount + "memory.max": "max\n"}, 8192},
		"a container":       {map[string]string{groups: "0::/\n", mount + "memory.max": "1000\n"}, 1000},
		"a unit":            {map[string]string{groups: "0::/a.slice/b.service\n", mount + "a.slice/b.service/memory.max": "2000\n"}, 2000},
		"its slice":         {map[string]string{groups: "0::/a.slice/b.service\n", mount + "a.slice/memory.max": "3000\n"}, 3000},
		"the first version": {map[string]string{groups: "5:cpu:/\n4:memory:/docker/c\n", mount + "memory/memory.limit_in_bytes": "4000\n"}, 4000},
	} {
		root := fstest.MapFS{"proc/meminfo": {Data: []byte("MemTotal:       8 kB\nMemFree:        1 kB\n")}}
		for name, text := range c.files {
			root[name] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := memoryLimit(root); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestLargeBodiesAddLittleHeadroom(t *testing.T) {
	const mb = 1 << 20
	for scanned, want := range map[float64]int{0: 23, 256 * mb: 48, 1000 * mb: 104} {
		if got := gcPercent(math.Inf(1), 0, 1024*mb, scanned, 0); got != want {
			t.Errorf("with %.0f MB to scan: got %d, want %d", scanned/mb, got, want)
		}
	}
}
