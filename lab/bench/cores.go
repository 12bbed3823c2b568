package bench

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// Cores is a set of this machine's cores, in order. Empty, it stands for all that this process may use.
type Cores []int

// AllowedCores returns the cores on which this process may run.
func AllowedCores() (cores Cores, err error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	status, err := self.NewStatus()
	for _, core := range status.CpusAllowedList {
		cores = append(cores, int(core))
	}
	return cores, err
}

// Select returns those of the cores that a list names, such as "0-11,16". It is an error to name any other.
func (c Cores) Select(list string) (chosen Cores, _ error) {
	for part := range strings.SplitSeq(list, ",") {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, errFirst := strconv.Atoi(strings.TrimSpace(from))
		last, errLast := strconv.Atoi(strings.TrimSpace(to))
		if errFirst != nil || errLast != nil || last < first {
			return nil, fmt.Errorf("%q is not a list of cores, such as 0-11,16", list)
		}
		for core := first; core <= last; core++ {
			if !slices.Contains(c, core) {
				return nil, fmt.Errorf("core %d is not among those that this process may use: %v", core, c)
			}
			chosen = append(chosen, core)
		}
	}
	slices.Sort(chosen)
	return slices.Compact(chosen), nil
}

// Without returns the cores that are not in another set.
func (c Cores) Without(other Cores) Cores {
	return slices.DeleteFunc(slices.Clone(c), func(core int) bool { return slices.Contains(other, core) })
}

func (c Cores) String() string {
	names := make([]string, len(c))
	for i, core := range c {
		names[i] = strconv.Itoa(core)
	}
	return strings.Join(names, ",")
}

// confine returns a command that runs argv, and all its children, on the cores. The process keeps its pid.
func (c Cores) confine(argv ...string) []string {
	if len(c) == 0 {
		return argv
	}
	return append([]string{"taskset", "-c", c.String()}, argv...)
}
