package monitor

import "time"

// CPUTime is not measured on Windows, where no node runs.
func CPUTime() time.Duration { return 0 }
