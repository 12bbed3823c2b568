package monitor

import (
	"fmt"
	"io"
	"os"
	"runtime"
	"syscall"
	"time"
)

// WriteProcess writes the metrics of the whole process, under the names that Prometheus's own libraries give them.
func WriteProcess(w io.Writer) {
	fmt.Fprintln(w, "# TYPE go_goroutines gauge\ngo_goroutines", runtime.NumGoroutine())
	fmt.Fprintln(w, "# TYPE process_cpu_seconds_total counter\nprocess_cpu_seconds_total", CPUTime().Seconds())
	var pages, resident int
	statm, _ := os.ReadFile("/proc/self/statm") // only on Linux
	if _, err := fmt.Sscan(string(statm), &pages, &resident); err == nil {
		fmt.Fprintln(w, "# TYPE process_resident_memory_bytes gauge\nprocess_resident_memory_bytes", resident*os.Getpagesize())
	}
}

// CPUTime returns the processor time that this process has used.
func CPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
