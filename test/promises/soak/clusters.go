//go:build linux

package main

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/test/promises/rig"
)

// total matches a line of the totals with which a cluster's run ends.
var total = regexp.MustCompile(`(?m)^ *(\d+) (.+)$`)

// soakClusters runs one cluster after another until the time is up, because a liar may halt one for good.
// A process can hold only one rig, so each cluster has a process of its own, and a folder that is named after its seed.
func soakClusters() (violations int, _ error) {
	dir, err := folder()
	if err != nil {
		return 0, err
	}
	self, err := os.Executable()
	if err != nil {
		return 0, err
	}
	if flags.Binary == "" {
		flags.Binary = filepath.Join(dir, "tapseal")
		if err := rig.Build(flags.Binary, flags.Bug); err != nil {
			return 0, err
		}
	}
	runtime.LockOSThread() // each cluster dies with this thread
	sums, end := map[string]int{}, time.Now().Add(flags.Duration)
	for seed := flags.Seed; seed == flags.Seed || time.Now().Before(end) && sums["violations"] == 0; seed++ {
		own := []string{"--one-cluster", "--binary", flags.Binary, "--dir", filepath.Join(dir, fmt.Sprint("seed-", seed)),
			fmt.Sprint("--seed=", seed), fmt.Sprint("--duration=", max(0, time.Until(end)))}
		var out bytes.Buffer
		cmd := exec.Command(self, slices.Concat(os.Args[1:], own)...)
		cmd.Stdout, cmd.Stderr = io.MultiWriter(os.Stdout, &out), os.Stderr
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		err := cmd.Run()
		sums["clusters"]++
		for _, line := range total.FindAllStringSubmatch(out.String(), -1) {
			n, _ := strconv.Atoi(line[1]) // the pattern admits only digits
			sums[line[2]] += n
		}
		if err != nil && sums["violations"] == 0 {
			return 0, fmt.Errorf("the cluster of seed %d: %w", seed, err)
		}
	}
	fmt.Println("in all:")
	for _, what := range slices.Sorted(maps.Keys(sums)) {
		if !strings.HasPrefix(what, "longest") {
			fmt.Printf("%10d %s\n", sums[what], what)
		}
	}
	return sums["violations"], nil
}
