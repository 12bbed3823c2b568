package bench

import (
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// This file says where a trial's time went: which roles computed or waited for a core, which stage of the path was slow,
// and whether the slowest requests were those of one link or one moment.

// resources are what a process has used.
type resources struct {
	cpu      time.Duration // user and system time so far
	kernel   time.Duration // the system time in that
	queued   time.Duration // for which its threads have waited for a core
	runs     uint64        // how often they have got one
	resident int           // bytes now
	written  int64         // bytes sent to disks so far
}

// usage returns the resources of those processes that still exist. What a kernel does not count is 0.
func usage(pids map[int]string) map[int]resources {
	used := map[int]resources{}
	for pid := range pids {
		process, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		stat, err := process.Stat()
		if err != nil {
			continue
		}
		io, _ := process.IO()
		r := resources{cpu: time.Duration(stat.CPUTime() * float64(time.Second)), resident: stat.ResidentMemory(), written: int64(io.WriteBytes)}
		r.kernel = time.Duration(procfs.ProcStat{STime: stat.STime}.CPUTime() * float64(time.Second))
		threads, _ := procfs.AllThreads(pid)
		for _, thread := range threads {
			s, _ := thread.Schedstat()
			r.queued, r.runs = r.queued+time.Duration(s.WaitingNanoseconds), r.runs+s.RunTimeslices
		}
		used[pid] = r
	}
	return used
}

// Threads says how the processes of one role fared with the kernel's scheduler.
type Threads struct {
	Busiest time.Duration // the most processor time that one process used
	Kernel  time.Duration // that they spent in system calls, which mostly send and receive
	Queued  time.Duration // for which their threads waited for a core
	Runs    int64         // how often they got one
}

// with adds one process.
func (t Threads) with(before, after resources) Threads {
	return Threads{
		Busiest: max(t.Busiest, after.cpu-before.cpu), Kernel: t.Kernel + after.kernel - before.kernel,
		Queued: t.Queued + after.queued - before.queued, Runs: t.Runs + int64(after.runs-before.runs),
	}
}

func (t *Trial) addThreads(f *Figures) {
	seconds := t.Plan.Duration.Seconds()
	for _, role := range slices.Concat(pathRoles, []string{engineRole, "load"}) {
		if threads, ok := t.Threads[role]; ok {
			f.add("cores", role+"_cores", "%.2f", t.CPU[role].Seconds()/seconds)
			f.add("kernel", role+"_kernel", "%.2f", threads.Kernel.Seconds()/seconds)
			f.add("busiest", role+"_busiest", "%.2f", threads.Busiest.Seconds()/seconds)
			f.add("queued", role+"_queued", "%.1f", threads.Queued.Seconds()/seconds)
			f.add("runs", role+"_runs", "%.0f", float64(threads.Runs)/seconds)
		}
	}
}

// stages are the nodes' histograms, each after the name of its figures.
var stages = [][2]string{
	{"piece", "tap_first_piece"}, {"encode", "gateway_encode"}, {"retain", "gateway_retain"},
	{"commit", "tap_commit"}, {"sync", "lanes_sync"}, {"release", "tap_release"},
}

func (t *Trial) addStages(f *Figures) {
	for _, stage := range stages {
		f.add("stages", stage[0]+"_ms", "%.1f", ms(t.Metrics.mean(stage[1]+"_seconds")))
		f.add("stages' tails", stage[0]+"_under", "%g", 1e3*t.Metrics.p99(stage[1]+"_seconds"))
	}
}

func (t *Trial) addTail(f *Figures) {
	var links, seconds []time.Duration
	var dials int64
	for _, l := range t.Links {
		links, dials = append(links, l.Total.At(99)), dials+l.Dials
	}
	for _, s := range t.Ordinary.Timeline {
		if s.Sent > 0 {
			seconds = append(seconds, s.Total.At(99))
		}
	}
	f.add("tail", "idle_cores", "%.1f", t.Host.Idle)
	f.add("tail", "unsent_p99", "%.1f", ms(t.Ordinary.Unsent.At(99)))
	if len(links) > 0 && len(seconds) > 0 { // an older generator does not count by link
		f.add("tail", "dials", "%d", dials)
		f.add("tail", "link_p99s", "%s", spread(links))
		f.add("tail", "second_p99s", "%s", spread(seconds))
	}
}

// spread gives the least, the median and the most, as in "9/12/40".
func spread(times []time.Duration) string {
	slices.Sort(times)
	return fmt.Sprintf("%.0f/%.0f/%.0f", ms(times[0]), ms(times[len(times)/2]), ms(times[len(times)-1]))
}
