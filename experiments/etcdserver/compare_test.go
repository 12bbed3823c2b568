package etcdserver

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/support/longtest"
)

// The other design, a general store on etcd's Raft library, is in commit 5d7cca84.
//
// TestCompare runs each trial in a process of its own, since some end it. Run it as root (the
// full disk is a tmpfs) with TAPSEAL_LONG=1 go test -v ./etcdserver.
func TestCompare(t *testing.T) {
	longtest.Only(t)
	outcome := regexp.MustCompile(`outcome: (.*)`)
	cause := regexp.MustCompile(`(?m)"msg":"([^"]*)"|^(panic|fatal error):`)
	for _, trial := range []struct {
		name            string
		count, parallel int
	}{{"rate", 3, 1}, {"rejoin", 3, 1}, {"full", 3, 3}, {"flip", 300, 10}} {
		for _, design := range []string{"server"} {
			var mu sync.Mutex
			var trials sync.WaitGroup
			outcomes, slots := map[string]int{}, make(chan bool, trial.parallel)
			for seed := range trial.count {
				slots <- true
				trials.Go(func() {
					defer func() { <-slots }()
					dir := t.TempDir()
					defer os.RemoveAll(dir)
					cmd := exec.Command(os.Args[0], "-test.run=^TestTrial$", "-test.timeout=1m", design, trial.name, fmt.Sprint(seed))
					if trial.name == "full" {
						cmd = exec.Command("unshare", append([]string{"--mount"}, cmd.Args...)...)
					}
					cmd.Env = append(os.Environ(), "TMPDIR="+dir, "TRIAL=1")
					out, _ := cmd.CombinedOutput()
					result := "unexplained: " + string(out)
					if m := outcome.FindSubmatch(out); m != nil {
						result = string(m[1])
					} else if m := cause.FindSubmatch(out); m != nil {
						result = "the process died: " + string(m[1]) + string(m[2])
					}
					mu.Lock()
					defer mu.Unlock()
					outcomes[result]++
				})
			}
			trials.Wait()
			for result, n := range outcomes {
				t.Logf("%-6s %-7s %3d x %s", trial.name, design, n, result)
			}
		}
	}
}

type store interface {
	Leads() bool
	Create(ctx context.Context, keys []string, value string) (int, error)
	Read(ctx context.Context, prefix string) (map[string]string, error)
}

// A trio is three members of either design.
type trio struct {
	stores [3]store
	dirs   [3]string
	file   string      // in a member's folder, the one that holds the keys
	rejoin func(i int) // stops a member, wipes it, and starts it
}

func must(err error) {
	if err != nil {
		fmt.Println(err)
		os.Exit(2)
	}
}

func servers(t *testing.T, prepare func(dir string)) *trio {
	c := &trio{file: "member/snap/db"}
	host := fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250))
	addrs := []string{host + ":7001", host + ":7002", host + ":7003"}
	var members [3]*Member
	for i := range 3 {
		c.dirs[i] = t.TempDir()
		prepare(c.dirs[i])
		members[i] = New(c.dirs[i], i, addrs)
		c.stores[i] = members[i]
		must(members[i].Found())
	}
	c.rejoin = func(i int) {
		members[i].Stop()
		must(members[i].Rejoin(t.Context(), members[(i+1)%3], members[(i+2)%3]))
	}
	return c
}

// retry repeats f until it succeeds.
func retry(limit time.Duration, f func(context.Context) error) {
	for ; ; time.Sleep(5 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), limit)
		err := f(ctx)
		cancel()
		if err == nil {
			return
		}
	}
}

func keys(prefix string, n int) (keys []string) {
	for i := range n {
		keys = append(keys, fmt.Sprintf("%s%06d", prefix, i))
	}
	return keys
}

func TestTrial(t *testing.T) {
	if os.Getenv("TRIAL") == "" {
		t.Skip("TestCompare runs it")
	}
	args := os.Args[len(os.Args)-3:]
	design, trial := args[0], args[1]
	seed, _ := strconv.ParseUint(args[2], 10, 64)
	c := map[string]func(*testing.T, func(string)) *trio{"server": servers}[design](t, func(dir string) {
		if trial == "full" {
			must(exec.Command("mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", dir).Run())
		}
	})
	read := func(s store, prefix string) (all map[string]string) {
		retry(time.Second, func(ctx context.Context) (err error) { all, err = s.Read(ctx, prefix); return err })
		return all
	}
	var leader store
	var follower int
	for i, s := range c.stores {
		read(s, "none")
		if s.Leads() {
			leader, follower = s, (i+1)%3
		}
	}
	value := strings.Repeat("v", 200)
	write := func(keys []string) {
		retry(time.Minute, func(ctx context.Context) error { _, err := leader.Create(ctx, keys, value); return err })
	}
	conclude := func(format string, args ...any) {
		fmt.Printf("outcome: "+format+"\n", args...)
		os.Exit(0)
	}
	switch trial {
	case "rate":
		began := time.Now()
		for _, key := range keys("single/", 1000) {
			write([]string{key})
		}
		each := time.Since(began) / 1000
		began = time.Now()
		write(keys("batch/", 100000))
		conclude("%v a fact one by one; %.0f facts/s in bulk", each.Round(10*time.Microsecond), 1e5/time.Since(began).Seconds())
	case "rejoin":
		write(keys("fact/", 100000))
		began := time.Now()
		c.rejoin(follower)
		read(c.stores[follower], "none")
		conclude("%v with 100,000 keys", time.Since(began).Round(time.Millisecond))
	case "full":
		filler := filepath.Join(c.dirs[follower], "filler")
		os.WriteFile(filler, make([]byte, 32<<20), 0o600)
		for i := range 20 {
			write(keys(fmt.Sprint("fact/", i, "/"), 1000))
		}
		time.Sleep(2 * time.Second)
		must(os.Remove(filler))
		conclude("it read %d of 20000 facts once there was room", len(read(c.stores[follower], "fact/")))
	case "flip": // one random bit, in a byte of the running member's file that is not zero
		facts := keys("fact/", 2000)
		write(facts)
		want := read(c.stores[follower], "fact/")
		time.Sleep(300 * time.Millisecond) // etcd commits its database every 100 ms
		path := filepath.Join(c.dirs[follower], c.file)
		b, err := os.ReadFile(path)
		must(err)
		rng := rand.New(rand.NewPCG(seed, 0))
		at := rng.IntN(len(b))
		for b[at] == 0 {
			at = rng.IntN(len(b))
		}
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		must(err)
		_, err = f.WriteAt([]byte{b[at] ^ 1<<rng.IntN(8)}, int64(at))
		must(err)
		created, err := c.stores[follower].Create(t.Context(), facts, "another")
		got, readErr := c.stores[follower].Read(t.Context(), "fact/")
		switch {
		case created > 0:
			conclude("WRONG: a key was created twice")
		case err != nil || readErr != nil:
			conclude("an error")
		case !maps.Equal(got, want):
			conclude("WRONG: a key or its revision was misread")
		}
		conclude("right")
	}
}
