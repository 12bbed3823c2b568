package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"strings"
)

type servers []*exec.Cmd

// startServers runs this program once for each server, on a loopback address of their own.
func startServers(system string, s Settings) (running servers, addrs []string, err error) {
	host := fmt.Sprintf("127.%d.%d.1", 1+rand.N(250), rand.N(250))
	for i := range s.Servers {
		addrs = append(addrs, fmt.Sprintf("%s:%d", host, 7000+2*i))
	}
	self, err := os.Executable()
	for i := 0; i < len(addrs) && err == nil; i++ {
		cmd := exec.Command(self, "serve", system, fmt.Sprint("--index=", i), "--dir", s.Dir, "--replicas", strings.Join(addrs, ","), fmt.Sprint("--writers=", s.Writers))
		cmd.Stderr = os.Stderr
		if err = cmd.Start(); err == nil {
			running = append(running, cmd)
		}
	}
	return running, addrs, err
}

func (s servers) stop() {
	for _, cmd := range s {
		cmd.Process.Kill()
		cmd.Wait()
	}
}

func (s servers) cpu() (seconds float64) {
	for _, cmd := range s {
		seconds += cpu(cmd.Process.Pid)
	}
	return seconds
}

// cpu returns the seconds of user and system time that a process has used, on Linux.
func cpu(pid int) (seconds float64) {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if fields := strings.Fields(string(stat)); len(fields) > 14 {
		for _, field := range fields[13:15] {
			ticks, _ := strconv.Atoi(field)
			seconds += float64(ticks) / 100
		}
	}
	return seconds
}
