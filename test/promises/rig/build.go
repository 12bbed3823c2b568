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
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// Linux has no namespace for the wall clock, and Go reads it without a system call. So the
// binary is built with a time package that adds an offset, from a file that the rig shares with it.
const (
	readsClock = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	addsOffset = readsClock + "\tsec += *offset\n"
	mapsOffset = `package time

import (
	"syscall"
	"unsafe"
)

var offset = func() *int64 {
	path, _ := syscall.Getenv("TAPSEAL_CLOCK")
	fd, _ := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	shared, err := syscall.Mmap(fd, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		return new(int64)
	}
	return (*int64)(unsafe.Pointer(&shared[0]))
}()
`
)

func (n *Node) clockFile() string { return n.rig.hardware(n.Name + ".clock") }

func (n *Node) fitClock() error {
	f, err := os.Create(n.clockFile())
	if err != nil {
		return err
	}
	defer f.Close()
	if err := f.Truncate(8); err != nil {
		return err
	}
	shared, err := syscall.Mmap(int(f.Fd()), 0, 8, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	n.clock = (*atomic.Int64)(unsafe.Pointer(unsafe.SliceData(shared)))
	return err
}

// SetClock makes the node's wall clock wrong by so much, from now on and through restarts.
func (n *Node) SetClock(offset time.Duration) { n.clock.Store(int64(offset / time.Second)) }

func goCommand(dir string, args ...string) (string, error) {
	cmd := exec.Command("go", args...)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", args[0], err, out)
	}
	return strings.TrimSpace(string(out)), nil
}

// Build builds the product from the module of the working directory, with its pause points and
// a clock that can be set. A patch, if one is named, is applied to copies of the files that it touches.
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
	source, err := os.ReadFile(filepath.Join(goroot, "src/time/time.go"))
	if err != nil || !bytes.Contains(source, []byte(readsClock)) {
		return errors.Join(err, errors.New("this Go's time.Now is not the one that the rig knows"))
	}
	for name, text := range map[string]string{"time.go": strings.Replace(string(source), readsClock, addsOffset, 1), "offset.go": mapsOffset} {
		overlay[filepath.Join(goroot, "src/time", name)] = filepath.Join(scratch, name)
		err = errors.Join(err, os.WriteFile(filepath.Join(scratch, name), []byte(text), 0o644))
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
	var packages []string
	for file := range overlay {
		packages = append(packages, filepath.Dir(file))
	}
	return buildWith(root, scratch, overlay, packages...)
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
