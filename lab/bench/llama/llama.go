// Package llama measures what the audit costs in front of llama-server. It sends the same requests to two sides:
// the server used directly, in cleartext and without log-probabilities, and the server behind a whole cluster, over
// HTTPS. The requests have seeds, so both sides must give the same tokens.
//
// The sides take turns, and each turn has a new server process. Otherwise the second side would find its prompts in
// the server's cache.
//
// Read llama.go first. client.go sends the requests, and report.go adds up the results.
package llama

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/openai"
	"github.com/tapseal/tapseal/internal/sleep"
	"github.com/tapseal/tapseal/lab/bench"
	"github.com/tapseal/tapseal/lab/cluster"
)

// model is the name under which the cluster declares the server's model.
const model = "measured"

// startTimeout is how long a server may take to load its model.
const startTimeout = 5 * time.Minute

// A Config describes a measurement.
type Config struct {
	Cluster bench.Setup
	// Serve and Replay are shell commands that run a llama-server on 127.0.0.1:$PORT: the one to measure, and the
	// checkers'.
	Serve, Replay string

	Rounds   int           // in each, both sides have one turn
	Tokens   int           // in each answer
	Clients  int           // that saturate the server; there should be more than it has slots
	Requests int           // that they send in a turn
	Loads    []float64     // the open-loop rates, as shares of the direct side's throughput in the first round
	Duration time.Duration // of each open-loop rate in a turn
	Seed     uint64
	Log      io.Writer
}

// A turn is what one side did in one round.
type turn struct {
	saturated []answer
	elapsed   time.Duration // for those answers
	engineCPU time.Duration // likewise
	paced     [][]answer    // for each of Config.Loads
	audit     bench.Audit   // on the audited side
}

type round struct{ direct, audited *turn }

type measurement struct {
	Config
	dir      string  // for the servers' logs
	capacity float64 // requests a second, as the first turn found it
}

// Run measures both sides, and writes the results to the log. Its error wraps [bench.ErrUnsound] if a request
// failed, the sides gave different answers, or a verdict was not a match.
func Run(ctx context.Context, c Config) error {
	dir, err := os.MkdirTemp(c.Cluster.Dir, "tapseal-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	m := &measurement{Config: c, dir: dir}
	var rounds []round
	for i := range c.Rounds {
		var r round
		turns := [2]**turn{&r.direct, &r.audited}
		for j := range turns {
			side := (i + j) % 2 // the sides alternate in going first, which cancels a steady drift of the machine's speed
			*turns[side], err = m.takeTurn(ctx, c.Seed+uint64(i), side == 1)
			if err != nil {
				return err
			}
		}
		if err := r.checkSameAnswers(); err != nil {
			return err
		}
		m.report(fmt.Sprint("round ", i+1), r)
		rounds = append(rounds, r)
	}
	if len(rounds) > 1 {
		m.report("all rounds", rounds...)
	}
	return nil
}

// takeTurn starts a server, with a cluster in front of it if the side is the audited one, and measures it.
func (m *measurement) takeTurn(ctx context.Context, seed uint64, audited bool) (*turn, error) {
	server, url, err := m.startServer(ctx, m.Serve)
	if err != nil {
		return nil, err
	}
	defer server.Stop()
	if !audited {
		return m.measure(ctx, newClient([]string{url}, nil, nil), server, seed)
	}

	replayer, replayURL, err := m.startServer(ctx, m.Replay)
	if err != nil {
		return nil, err
	}
	defer replayer.Stop()
	c, err := m.Cluster.Start(ctx, "--https", "--engine="+model+"="+url, "--replay-engine="+model+"="+replayURL)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	terms, err := accord.Load(c.Dir.Accord())
	if err != nil {
		return nil, err
	}
	trust, err := cluster.ClientTLS(c.Dir)
	if err != nil {
		return nil, err
	}
	t, err := m.measure(ctx, newClient(c.Links, trust, openai.NewVerifier(terms)), server, seed)
	if err != nil {
		return nil, err
	}
	t.audit, err = c.Audit(ctx)
	return t, errors.Join(err, c.CheckNoneEnded())
}

// measure warms a server up, saturates it, and then sends it each open-loop rate. The seed decides every request,
// and when it is due.
func (m *measurement) measure(ctx context.Context, c *client, server *cluster.Process, seed uint64) (t *turn, err error) {
	defer c.http.CloseIdleConnections()
	source := &requestSource{Rand: rand.New(rand.NewPCG(seed, 0)), tokens: m.Tokens}
	if _, err := c.saturate(ctx, source.take(2*m.Clients), m.Clients); err != nil {
		return nil, err
	}

	t = new(turn)
	start, cpuBefore := time.Now(), cpuTime(server)
	if t.saturated, err = c.saturate(ctx, source.take(m.Requests), m.Clients); err != nil {
		return nil, err
	}
	t.elapsed, t.engineCPU = time.Since(start), cpuTime(server)-cpuBefore
	if m.capacity == 0 {
		m.capacity = float64(m.Requests) / t.elapsed.Seconds()
	}

	for _, load := range m.Loads {
		answers, err := c.pace(ctx, source.poisson(load*m.capacity, m.Duration))
		if err != nil {
			return nil, err
		}
		t.paced = append(t.paced, answers)
	}
	return t, nil
}

// startServer runs a command with a free port in $PORT, and waits until a server is ready there.
func (m *measurement) startServer(ctx context.Context, command string) (_ *cluster.Process, url string, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, "", err
	}
	listener.Close()
	port := listener.Addr().(*net.TCPAddr).Port
	url, log := fmt.Sprint("http://127.0.0.1:", port), filepath.Join(m.dir, fmt.Sprint(port, ".log"))
	server, err := cluster.StartProcess([]string{"sh", "-c", fmt.Sprintf("export PORT=%d; exec %s", port, command)}, log)
	if err != nil {
		return nil, "", err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for !healthy(url) {
		sleep.For(ctx, 50*time.Millisecond)
		select {
		case <-server.Done():
		case <-ctx.Done():
		default:
			continue
		}
		server.Stop()
		return nil, "", fmt.Errorf("%q must run a llama-server on 127.0.0.1:$PORT, but none became ready: %s", command, cluster.LogTail(log, 3))
	}
	return server, url, nil
}

func healthy(url string) bool {
	client := http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get(url + "/health")
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// cpuTime returns the user and system time of a process, or 0 if it has ended.
func cpuTime(p *cluster.Process) time.Duration {
	process, err := procfs.NewProc(p.PID())
	if err != nil {
		return 0
	}
	stat, _ := process.Stat() // zero after an error
	return time.Duration(stat.CPUTime() * float64(time.Second))
}
