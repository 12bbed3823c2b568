package main

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cluster"
)

// A session is the life of one cluster, from its start to its last verdict. It is a line of the list that prepare reads.
type session struct {
	Name   string    `arg:""`
	Binary string    `arg:"" help:"The path of a build of tapseal, which must be the same on every host."`
	Layout string    `arg:"" help:"The list of hosts, as for tapseal rehearse."`
	Rate   []float64 `required:"" help:"Requests a second over all links. Each rate is a trial."`
	Skew   []float64 `default:"0.7" help:"The exponent of Zipf's law over the links, for all trials or for each."`
	Pace   float64
	Bare   bool
	Up     []string `sep:"none" help:"A further flag for tapseal up."`

	Rehearse []string `sep:"none" help:"A further flag for tapseal rehearse."`
	Load     []string `sep:"none" help:"A further flag for tapseal load."`
	Senders  []string `help:"Hosts with no nodes that send the load (default: each tap's own host)."`

	Hosts      []site.Host   `kong:"-"`
	FloorPort  int           `kong:"-"`
	Begin, End time.Duration `kong:"-"` // like every time in a timetable, since its start
	Trials     []trial       `kong:"-"`
}

// A trial sends load from Begin, and measures from Steady until End.
type trial struct {
	Rate, Skew         float64
	Begin, Steady, End time.Duration
}

type prepareCmd struct {
	List string `arg:"" type:"existingfile" help:"One session a line: NAME BINARY HOSTS --rate R[,R...] [--skew S] [--pace P] [--bare] [--up=FLAG] [--rehearse=FLAG] [--load=FLAG] [--senders A,B]."`
	Dir  string `required:"" help:"Where to write. It is then copied to every host."`

	Startup  time.Duration `default:"7s" help:"Time for a cluster to start, and for the generators to connect."`
	Warmup   time.Duration `default:"10s" help:"Load before each session's first trial is measured, so that streams are open and there is an epoch to draw from."`
	Step     time.Duration `default:"5s" help:"Time from the end of a trial until the next rate is measured. The second half is its warm-up."`
	Duration time.Duration `default:"20s" help:"The measured part of each trial."`
	Verdicts time.Duration `default:"20s" help:"Time left for the last verdicts. The next session starts and warms up meanwhile."`
}

func (c prepareCmd) Run() error {
	list, err := os.ReadFile(c.List)
	if err != nil {
		return err
	}
	var sessions []session
	for line := range strings.Lines(string(list)) {
		var s session
		if _, err := kong.Must(&s).Parse(strings.Fields(line)); err != nil {
			return fmt.Errorf("%s: %w", strings.TrimSpace(line), err)
		}
		sessions = append(sessions, s)
	}
	length := c.schedule(sessions)
	for i := range sessions {
		// Sessions overlap, so they take turns with three ranges of ports.
		if err := sessions[i].rehearse(filepath.Join(c.Dir, fmt.Sprint(i)), 7000+i%3*1000); err != nil {
			return err
		}
	}
	timetable, err := json.Marshal(sessions)
	if err != nil {
		return err
	}
	fmt.Println("The timetable lasts", length)
	return os.WriteFile(filepath.Join(c.Dir, "timetable.json"), timetable, 0o644)
}

// schedule sets the sessions' times, and returns when the last ends. A session may start while the one before it
// waits for verdicts, but nothing is measured until that one has ended.
func (c prepareCmd) schedule(sessions []session) (end time.Duration) {
	var unloaded time.Duration
	for i := range sessions {
		s := &sessions[i]
		warmup := c.Warmup
		if s.Bare && s.Pace == 0 { // it has no epoch to fill, and its streams are over at once
			warmup /= 5
		}
		s.Begin = max(unloaded, end-warmup-c.Startup)
		steady := s.Begin + c.Startup + warmup
		for n, rate := range s.Rate {
			s.Trials = append(s.Trials, trial{rate, s.Skew[min(n, len(s.Skew)-1)], steady - warmup, steady, steady + c.Duration})
			unloaded = steady + c.Duration
			steady, warmup = unloaded+c.Step, c.Step/2
		}
		s.End = unloaded + c.Verdicts
		if s.Bare {
			s.End = unloaded + c.Step/2
		}
		end = s.End
	}
	return end
}

// rehearse has the session's own build make a folder for each host, and gives them all one certificate.
func (s *session) rehearse(dir string, firstPort int) error {
	layout, err := os.ReadFile(s.Layout)
	if err != nil {
		return err
	}
	if s.Hosts, err = site.ParseHosts(string(layout)); err != nil {
		return err
	}
	s.FloorPort = firstPort - 1
	args := []string{"rehearse", "--https", "--epoch=10s", "--samples=200",
		"--hosts", s.Layout, "--dir", dir, fmt.Sprint("--first-port=", firstPort)}
	out, err := exec.Command(s.Binary, append(args, s.Rehearse...)...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return cluster.WriteCertificate(site.Dir(filepath.Join(dir, "certificate")), s.Hosts)
}

// nodes returns the names of a host's nodes of one role.
func nodes(h site.Host, role string) (names []string) {
	for _, name := range h.Nodes {
		if strings.HasPrefix(name, role+"-") {
			names = append(names, name)
		}
	}
	return names
}

// hostsOf returns the addresses of the hosts that run a role.
func (s *session) hostsOf(role string) (addresses []string) {
	for _, h := range s.Hosts {
		if len(nodes(h, role)) > 0 {
			addresses = append(addresses, h.Address)
		}
	}
	return addresses
}

// senderOf returns the host that sends a link its load. Links are dealt to the senders there and back, so that the host
// of a busy one also has a quiet one.
func (s *session) senderOf(link int) string {
	if n := len(s.Senders); n > 0 {
		return s.Senders[min(link%(2*n), 2*n-1-link%(2*n))]
	}
	tap := fmt.Sprint("tap-", link)
	return s.Hosts[slices.IndexFunc(s.Hosts, func(h site.Host) bool { return slices.Contains(h.Nodes, tap) })].Address
}

// linkRate returns a link's part of the trial's requests. As in the reference load, link 0 is the busiest.
func (t trial) linkRate(link, links int) float64 {
	var sum float64
	for rank := range links {
		sum += math.Pow(float64(rank+1), -t.Skew)
	}
	return t.Rate * math.Pow(float64(link+1), -t.Skew) / sum
}
