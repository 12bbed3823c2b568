//go:build linux

// Package rig runs a real cluster on hardware that can be made to fail. Each node has its own
// network namespace and wall clock, and each that keeps state has its own disk.
//
// It all lives in private namespaces with no route out, and vanishes with the process.
// The rig knows the product only by its commands and by cluster.json.
package rig

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// Token opens the office's console.
const Token = "a-token-for-a-private-network"

// unshare is the command prefix that makes the namespaces. Anyone but root needs one for users too.
func unshare() []string {
	prefix := []string{"unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"}
	if os.Geteuid() != 0 {
		return append(prefix, "--map-current-user", "--keep-caps")
	}
	return prefix
}

// RealDisks reports whether this rig's disks are ext4, and so can lose power. Only root can mount that.
func RealDisks() bool { return os.Geteuid() == 0 }

// Possible returns why this machine cannot run a rig, or nil.
func Possible() error {
	probe := "command -v nsenter && command -v patch && ip link add name probe type veth && ip tuntap add slow mode tun"
	if os.Geteuid() == 0 {
		probe += " && command -v mkfs.ext4 && test -e /dev/loop-control"
	}
	if err := run("", append(unshare(), "sh", "-c", probe)...); err != nil {
		return fmt.Errorf("a rig needs namespaces, /dev/net/tun, iproute2 and patch, and as root loop devices and e2fsprogs: %w", err)
	}
	return nil
}

// Enter starts this program over in private namespaces, unless it is in them already.
func Enter(args []string) error {
	if os.Getpid() == 1 && os.Getenv("TAPSEAL_RIG") != "" {
		return nil
	}
	path, missing := exec.LookPath("unshare")
	self, err := os.Executable()
	if err := errors.Join(missing, err); err != nil {
		return err
	}
	return syscall.Exec(path, slices.Concat(unshare(), []string{self}, args), append(os.Environ(), "TAPSEAL_RIG=1"))
}

// A Rig is a cluster and its hardware.
type Rig struct {
	Dir     string // the cluster's folder
	Binary  string
	Links   []string
	Console string
	Nodes   []*Node
	TLS     *tls.Config `json:"-"` // trusts the links and the console, if they serve HTTPS

	network *network
	prefix  string // of its namespaces' names
}

// New makes hardware for the named nodes, and has "tapseal up" found a cluster on it.
// Then it takes the nodes over, and leaves them stopped. Call [Enter] first.
func New(dir, binary string, names, flags []string) (*Rig, error) {
	r := &Rig{Dir: dir, Binary: binary, network: new(network)}
	if err := errors.Join(inMemory("/run"), inMemory("/run/netns")); err != nil {
		return nil, err
	}
	if err := r.network.build(); err != nil {
		return nil, err
	}
	return r.fit(names, flags)
}

// Beside is like [New], for a second cluster on the same network.
func (r *Rig) Beside(dir, binary string, names, flags []string) (*Rig, error) {
	return (&Rig{Dir: dir, Binary: binary, network: r.network, prefix: "beside-"}).fit(names, flags)
}

// Outsider returns a node that runs a command in the router's namespace, and is not among the rig's nodes.
func (r *Rig) Outsider(command, monitor string, flags ...string) *Node {
	n := &Node{
		Name: command, Role: command, Log: filepath.Join(r.Dir, command+".log"), Monitor: "http://" + monitor,
		Argv: append([]string{r.Binary, command, "--monitor", monitor}, flags...), rig: r, machine: command,
	}
	must(n.fitSwitches())
	return n
}

func inMemory(folder string) error {
	return errors.Join(os.MkdirAll(folder, 0o755), syscall.Mount("rig", folder, "tmpfs", 0, ""))
}

func (r *Rig) fit(names, flags []string) (*Rig, error) {
	if err := errors.Join(inMemory(r.hardware()), os.Mkdir(r.hardware("failpoints"), 0o755)); err != nil {
		return nil, err
	}
	var hosts strings.Builder
	first := r.network.hosts
	for _, name := range names {
		host, err := r.network.addHost(r.prefix + name)
		if err != nil {
			return nil, err
		}
		fmt.Fprintf(&hosts, "%s %s -- nsenter --net=/run/netns/%s\n", address(host), name, r.prefix+name)
	}
	if err := os.WriteFile(r.hardware("hosts"), []byte(hosts.String()), 0o644); err != nil {
		return nil, err
	}
	if err := r.found(flags); err != nil {
		return nil, err
	}
	if authority, err := os.ReadFile(r.authorityFile()); err == nil {
		r.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		r.TLS.RootCAs.AppendCertsFromPEM(authority)
	}
	for _, n := range r.Nodes {
		n.rig, n.host, n.machine = r, first+slices.Index(names, n.Name), n.Name
		if err := errors.Join(n.fitSwitches(), n.fitDisk()); err != nil {
			return nil, err
		}
	}
	return r, nil
}

func (r *Rig) authorityFile() string { return filepath.Join(r.Dir, "ca.pem") }

func (r *Rig) hardware(parts ...string) string {
	return filepath.Join(r.Dir, "rig", filepath.Join(parts...))
}

// Scratch returns a path in memory, which vanishes with the rig.
func (r *Rig) Scratch(name string) string { return r.hardware("scratch-" + name) }

func (r *Rig) env() []string {
	return append(os.Environ(), "TAPSEAL_CONSOLE_TOKEN="+Token, "TAPSEAL_FAILPOINTS="+r.hardware("failpoints"), "TAPSEAL_PROFILE=1", "GOMAXPROCS=2")
}

// found runs "tapseal up" until it has written cluster.json.
func (r *Rig) found(flags []string) error {
	ctx, stop := context.WithTimeout(context.Background(), 5*time.Minute)
	defer stop()
	up := exec.CommandContext(ctx, r.Binary, append([]string{"up", "--dir", r.Dir, "--hosts", r.hardware("hosts")}, flags...)...)
	up.Env, up.Cancel = r.env(), func() error { return up.Process.Signal(os.Interrupt) }
	ended := make(chan []byte)
	go func() {
		out, err := up.CombinedOutput()
		ended <- fmt.Appendln(out, err)
	}()
	for {
		select {
		case out := <-ended:
			return fmt.Errorf("tapseal up ended: %s", out)
		case <-time.After(20 * time.Millisecond):
		}
		if data, err := os.ReadFile(filepath.Join(r.Dir, "cluster.json")); err == nil {
			stop()
			<-ended
			return json.Unmarshal(data, r)
		}
	}
}

// Role returns the nodes of some roles.
func (r *Rig) Role(roles ...string) []*Node {
	return slices.DeleteFunc(slices.Clone(r.Nodes), func(n *Node) bool { return !slices.Contains(roles, n.Role) })
}

// Ask runs a command of the product. No partition or delay comes between it and the nodes.
func (r *Rig) Ask(ctx context.Context, stdin []byte, args ...string) (stdout, stderr []byte, exit int) {
	cmd := exec.CommandContext(ctx, r.Binary, args...)
	var complaints strings.Builder
	cmd.Env = append(r.env(), "SSL_CERT_FILE="+r.authorityFile(), "SSL_CERT_DIR="+os.DevNull)
	cmd.Env = append(cmd.Env, "GOMAXPROCS=1", "GOGC=400") // a soak runs a dozen commands a second
	cmd.Stdin, cmd.Stderr = strings.NewReader(string(stdin)), &complaints
	stdout, _ = cmd.Output()
	return stdout, []byte(complaints.String()), cmd.ProcessState.ExitCode()
}

// Aim waits for some node to pause at the named failpoint, and returns it, or nil once ctx ends.
// Only one caller at a time may aim at a failpoint.
func (r *Rig) Aim(ctx context.Context, failpoint string) *Node {
	armed := r.hardware("failpoints", failpoint)
	must(os.WriteFile(armed, nil, 0o644))
	for ; ; time.Sleep(5 * time.Millisecond) {
		if ctx.Err() != nil && os.Remove(armed) == nil {
			return nil
		}
		marks, _ := filepath.Glob(armed + ".*")
		for _, mark := range marks {
			must(os.Remove(mark))
			for _, n := range r.Nodes {
				if p := n.process.Load(); p != nil && mark == fmt.Sprint(armed, ".", p.Pid) {
					p.awaitPause()
					return n
				}
			}
			return nil // it has died since
		}
	}
}

func run(stdin string, argv ...string) error {
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdin = strings.NewReader(stdin)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(argv, " "), err, out)
	}
	return nil
}

// must is for failures of the rig itself. After one, nothing that the cluster does means anything.
func must(err error) {
	if err != nil {
		panic("the rig failed: " + err.Error())
	}
}
