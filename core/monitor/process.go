package monitor

import (
	"fmt"
	"io"
	"os"
	"runtime"
	"time"
)

var processStart = time.Now()

// WriteProcess writes the metrics of the whole process, under the names that Prometheus's own libraries give them.
func WriteProcess(w io.Writer) {
	write := func(name, kind, help string, value any) {
		fmt.Fprintf(w, "# HELP %[1]s %[2]s\n# TYPE %[1]s %[3]s\n%[1]s %[4]v\n", name, help, kind, value)
	}
	write("go_goroutines", "gauge", "Goroutines that now exist.", runtime.NumGoroutine())
	write("process_cpu_seconds_total", "counter", "Processor time used, in the process and in the kernel.", CPUTime().Seconds())
	write("process_start_time_seconds", "gauge", "When the process started, in Unix time.", processStart.Unix())
	var pages, resident int
	statm, _ := os.ReadFile("/proc/self/statm") // only on Linux
	if _, err := fmt.Sscan(string(statm), &pages, &resident); err == nil {
		write("process_resident_memory_bytes", "gauge", "Memory that the process has in RAM.", resident*os.Getpagesize())
	}
}
