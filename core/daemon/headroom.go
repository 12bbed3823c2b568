package daemon

import (
	"context"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// This file sets the garbage collector's headroom: how much a node may allocate between two collections.
//
// By default that is as much as the node has in use. A busy node has a few megabytes in use, which turn over in
// milliseconds, so it would collect many times a second. So nodes get a generous headroom. But that would be most
// of the memory of a tap whose streams are slow, so a tap's follows the rate at which it allocates.

const (
	// A tap aims to collect once in collectEvery, but keeps its headroom between half of the memory in use,
	// and all of it plus maxExtraHeadroom bytes. Other nodes always have the upper limit.
	collectEvery     = time.Second
	maxExtraHeadroom = 48 << 20
	maxBodyHeadroom  = 192 << 20 // for what the collector need not scan, such as large bodies, which cost it nothing

	// A collection delays every request that it overlaps, so a busy tap or gateway should collect only every few seconds. It gets
	// perObject bytes for each object beyond busyObjects that it allocates in a second. Large bodies are few objects, and so get none.
	busyObjects, perObject, maxBusyHeadroom = 64_000, 1500, 512 << 20

	// The collector never lets the headroom fall below what it would be with this many bytes in use.
	minHeap = 4 << 20
)

// adjustHeadroom keeps setting the collector's percentage until ctx ends, unless the environment sets it.
func adjustHeadroom(ctx context.Context, role wire.Role, memory int64) {
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), memory/5*4)) // Near that, garbage is collected sooner.
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/heap/allocs:objects"},
		{Name: "/gc/scan/heap:bytes"}}
	var bytes, objects growth
	var room float64
	if role == wire.Tap || role == wire.Gateway {
		room = float64(memory / 4)
	}
	for current, running := 100, true; running; running = sleep.Beat(ctx, sleep.Tick) {
		metrics.Read(samples)
		rate := bytes.next(samples[0].Value.Uint64())
		if role != wire.Tap {
			rate = math.Inf(1)
		}
		stacks := samples[2].Value.Uint64()
		next := gcPercent(rate, objects.next(samples[3].Value.Uint64()), float64(samples[1].Value.Uint64()+stacks), float64(samples[4].Value.Uint64()+stacks), room)
		// A change stops the world for a moment, so a small one is not worth making.
		if 4*next > 5*current || 5*next < 4*current {
			debug.SetGCPercent(next)
			current = next
		}
	}
}

// memoryLimit returns the least of the machine's memory and the limits of the process's control groups, as Linux shows them.
func memoryLimit(root fs.FS) float64 {
	read := func(name, format string, unit float64) (n float64) {
		text, _ := fs.ReadFile(root, name)
		if _, err := fmt.Sscanf(string(text), format, &n); err != nil {
			return math.Inf(1)
		}
		return n * unit
	}
	limit := read("proc/meminfo", "MemTotal: %f", 1<<10)
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		_, group, _ := strings.Cut(strings.TrimSpace(line), ":/")
		for above := path.Join("/", group, "self"); above != "/"; {
			above = path.Dir(above)
			limit = min(limit, read(path.Join("sys/fs/cgroup", above, "memory.max"), "%f", 1),
				read(path.Join("sys/fs/cgroup/memory", above, "memory.limit_in_bytes"), "%f", 1))
		}
	}
	return limit
}

// A growth is a moving average, over about a second, of how fast a total rises.
type growth struct{ total, rate float64 }

func (g *growth) next(total uint64) (rate float64) {
	g.total, g.rate = float64(total), g.rate+((float64(total)-g.total)/sleep.Tick.Seconds()-g.rate)/4
	return g.rate
}

// gcPercent returns the GOGC for a node that allocates rate bytes and so many objects a second, and has inUse bytes of heap and stacks.
// Being busy never takes it beyond room bytes.
func gcPercent(rate, objects, inUse, scanned, room float64) int {
	inUse = max(inUse, minHeap)
	headroom := min(max(rate*collectEvery.Seconds(), inUse/2), min(inUse, max(scanned+maxBodyHeadroom, inUse/10))+maxExtraHeadroom)
	return int(100 * max(headroom, min((objects-busyObjects)*perObject, maxBusyHeadroom, room-inUse)) / inUse)
}
