//go:build linux

package rig

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"
	"unsafe"
)

// Linux has no namespace for the wall clock, and Go reads it without a system call. So the
// binary is built with a time package that adds an offset, from the node's switches.
const (
	readsClock = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	addsOffset = readsClock + "\tsec += offset()\n"
	getsOffset = "package time\n\nimport \"syscall\"\n\nfunc offset() int64 { return syscall.ClockOffset() }\n"
)

func (n *Node) switchesFile() string { return n.rig.hardware(n.machine + ".switches") }

func (n *Node) fitSwitches() error {
	const size = unsafe.Sizeof(switches{})
	f, err := os.Create(n.switchesFile())
	if err != nil {
		return err
	}
	defer f.Close()
	if err := f.Truncate(int64(size)); err != nil {
		return err
	}
	shared, err := syscall.Mmap(int(f.Fd()), 0, int(size), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	n.switches = (*switches)(unsafe.Pointer(unsafe.SliceData(shared)))
	return err
}

// SetClock makes the node's wall clock wrong by so much, from now on and through restarts.
func (n *Node) SetClock(offset time.Duration) { n.switches.clock.Store(int64(offset / time.Second)) }

func goCommand(dir string, args ...string) (string, error) {
	cmd := exec.Command("go", args...)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", args[0], err, out)
	}
	return strings.TrimSpace(string(out)), nil
}

// Build builds the product from the module of the working directory, with its failpoints, a clock that can be set
// and system calls that can fail. A patch, if one is named, is applied to copies of the files that it touches.
func Build(binary, patch string) error {
	scratch, err := os.MkdirTemp("", "tapseal-overlay")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	root, overlay, err := apply(scratch, patch)
	if err != nil {
		return err
	}
	goroot, err := goCommand(root, "env", "GOROOT")
	if err != nil {
		return err
	}
	files := map[string]string{"time/offset.go": getsOffset, "syscall/faulty.go": failsCalls}
	for name, change := range map[string][2]string{"time/time.go": {readsClock, addsOffset}, "syscall/syscall_linux.go": {makesCall, mayFail}} {
		source, err := os.ReadFile(filepath.Join(goroot, "src", name))
		if err != nil || !bytes.Contains(source, []byte(change[0])) {
			return errors.Join(err, fmt.Errorf("this Go's %s is not the one that the rig knows", name))
		}
		files[name] = strings.ReplaceAll(string(source), change[0], change[1])
	}
	for name, text := range files {
		edited := filepath.Join(scratch, filepath.Base(name))
		overlay[filepath.Join(goroot, "src", name)] = edited
		err = errors.Join(err, os.WriteFile(edited, []byte(text), 0o644))
	}
	return errors.Join(err, buildWith(root, scratch, overlay, "-tags=faults", "-o", binary, "./cmd/tapseal"))
}

// Compiles checks that a patch applies, and that the packages which it touches then compile.
func Compiles(patch string) error {
	scratch, err := os.MkdirTemp("", "tapseal-overlay")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	root, overlay, err := apply(scratch, patch)
	if err != nil {
		return err
	}
	args := []string{"-gcflags=-N -l"} // the code is never run, and this compiles sooner
	for file := range overlay {
		args = append(args, filepath.Dir(file))
	}
	return buildWith(root, scratch, overlay, args...)
}

func buildWith(root, scratch string, overlay map[string]string, args ...string) error {
	file := filepath.Join(scratch, "overlay.json")
	list, _ := json.Marshal(map[string]any{"Replace": overlay})
	if err := os.WriteFile(file, list, 0o644); err != nil {
		return err
	}
	_, err := goCommand(root, append([]string{"build", "-overlay", file}, args...)...)
	return err
}

// apply applies a patch to copies, in scratch, of files of the working directory's module.
// It returns the module's root, and the path of each file's copy.
func apply(scratch, patch string) (root string, copies map[string]string, err error) {
	mod, err := goCommand("", "env", "GOMOD")
	root, copies = filepath.Dir(mod), map[string]string{}
	if err != nil || patch == "" {
		return root, copies, err
	}
	text, err := os.ReadFile(patch)
	for _, match := range regexp.MustCompile(`(?m)^\+\+\+ b/(\S+)`).FindAllStringSubmatch(string(text), -1) {
		from, to := filepath.Join(root, match[1]), filepath.Join(scratch, match[1])
		copies[from] = to
		err = errors.Join(err, run("", "install", "-D", from, to))
	}
	return root, copies, errors.Join(err, run(string(text), "patch", "--batch", "--forward", "--fuzz=0", "-p1", "-d", scratch))
}
