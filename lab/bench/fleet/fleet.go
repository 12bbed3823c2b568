// Package fleet measures what the audit costs several inference servers whose clients hold conversations. The same
// servers take turns on two sides:
//
//   - pinned: no audit and no log-probabilities. The clients are dealt to the servers, and each keeps to its own.
//   - audited: a whole cluster with two gateways, over HTTPS. Each call goes to a link that is chosen at random.
//
// In each round both sides get conversations of the same sizes, with other words, so that neither finds the other's in
// a cache. The count of computed tokens is the servers' own, and so includes the gateways' checks.
package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/lab/bench"
	"github.com/tapseal/tapseal/lab/bench/llama"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/receipt/bodies"
)

// model is the name under which the cluster declares the servers' model.
const model = "measured"

// A Config describes a measurement.
type Config struct {
	Serve   string `required:"" placeholder:"COMMAND" help:"A shell command that runs server $$N on 127.0.0.1:$$PORT."`
	Servers int    `default:"4" help:"How many servers answer. They count from 0, and the checkers get one more."`
	Rounds  int    `default:"2" help:"How many times each side is measured."`
	Clients int    `default:"16" help:"How many conversations there are in a round, all at once."`
	Calls   int    `default:"6" help:"How many calls a conversation has."`
	System  int    `default:"400" help:"Words in the system prompt that all share."`
	Words   int    `default:"60" help:"Mean words in a user's message."`
	Tokens  int    `default:"128" help:"Length of each answer."`
	Seed    uint64 `help:"Chooses the conversations (default: at random)."`

	TokenWork uint64 `placeholder:"N" help:"Account for compute, with this many multiply-adds for each token."`
}

// A side is one way to use the servers.
type side struct {
	name     string
	url      func(client int) string
	model    string
	http     *http.Client
	verifier *bodies.Verifier // nil unless the side is audited
	total    result
}

type result struct {
	sent, computed, generated float64 // tokens
	took                      time.Duration
}

func (r result) rate() float64 { return r.generated / r.took.Seconds() }

func (r result) String() string {
	return fmt.Sprintf("%.0f prompt tokens sent, %.0f computed (%.1f%%), %.1f tokens/s",
		r.sent, r.computed, 100*r.computed/r.sent, r.rate())
}

// Run measures both sides, and prints the results. Its error wraps [bench.ErrUnsound] if a request failed, or a verdict
// was not a match.
func (c Config) Run(ctx context.Context, setup bench.Setup, log io.Writer) error {
	if min(c.Servers, c.Rounds, c.Clients, c.Calls, c.System, c.Words, c.Tokens) < 1 {
		return errors.New("--servers, --rounds, --clients, --calls, --system, --words and --tokens must be more than 0")
	}
	c.Seed = cmp.Or(c.Seed, uint64(rand.Uint32()))
	fmt.Fprintf(log, "The seed is %d.\n", c.Seed)
	dir, err := os.MkdirTemp(setup.Dir, "tapseal-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	urls, stop, err := c.startServers(ctx, dir)
	defer stop()
	servers, replay, list := urls[:c.Servers], urls[c.Servers], filepath.Join(dir, "servers")
	if err := cmp.Or(err, os.WriteFile(list, []byte(strings.Join(servers, "\n")), 0o600)); err != nil {
		return err
	}
	if c.TokenWork > 0 {
		setup.Flags = append([]string{"--accelerators=1", fmt.Sprint("--token-work=", c.TokenWork)}, setup.Flags...)
	}
	up, err := setup.Start(ctx, "--https", "--engine="+model+"=@"+list, "--replay-engine="+model+"="+replay)
	if err != nil {
		return err
	}
	defer up.Close()
	if err := up.AwaitEngines(ctx); err != nil { // Their checks would slow the first round.
		return err
	}
	pinned, audited, err := newSides(servers, up)
	if err != nil {
		return err
	}
	if err := c.measure(ctx, []*side{pinned, audited}, servers, log); err != nil {
		return err
	}
	audit, err := up.Audit(ctx)
	if err := errors.Join(err, up.CheckNoneEnded()); err != nil {
		return err
	}
	p, a := pinned.total, audited.total
	fmt.Fprintf(log, "\nAll %d verdicts were matches.\npinned:  %v\naudited: %v\n", audit.Verdicts, p, a)
	fmt.Fprintf(log, "Audited, the servers compute %.3f times the prompt tokens, and give %.3f of the throughput.\n",
		a.computed/p.computed, a.rate()/p.rate())
	if c.TokenWork > 0 {
		answers := float64(c.Rounds * c.Clients * (c.Calls - 1) * c.Tokens)
		fmt.Fprintf(log, "Less the %.0f tokens of answers that they must read again, that is %.3f times.\n",
			answers, (a.computed-answers)/p.computed)
	}
	return nil
}

// startServers starts the operator's servers and then the checkers'. Call stop even after an error.
func (c Config) startServers(ctx context.Context, dir string) (urls []string, stop func(), _ error) {
	urls, processes := make([]string, c.Servers+1), make([]*cluster.Process, c.Servers+1)
	var starting errgroup.Group
	for n := range urls {
		starting.Go(func() (err error) {
			quoted := "'exec " + strings.ReplaceAll(c.Serve, "'", `'\''`) + "'"
			processes[n], urls[n], err = llama.StartServer(ctx, fmt.Sprintf("env N=%d sh -c %s", n, quoted), dir)
			return err
		})
	}
	return urls, func() {
		for _, p := range processes {
			if p != nil {
				p.Stop()
			}
		}
	}, starting.Wait()
}

var firstModel = regexp.MustCompile(`"data":\s*\[\s*\{\s*"id":\s*"([^"]*)"`)

func newSides(servers []string, up *bench.Cluster) (pinned, audited *side, _ error) {
	terms, err := config.LoadAccord(up.Dir.Accord())
	if err != nil {
		return nil, nil, err
	}
	trust, err := cluster.ClientTLS(up.Dir)
	if err != nil {
		return nil, nil, err
	}
	list, err := page(servers[0] + "/v1/models")
	id := firstModel.FindStringSubmatch(list)
	if id == nil {
		return nil, nil, errors.Join(errors.New("a server lists no model"), err)
	}
	pinned = &side{
		name: "pinned", url: func(client int) string { return servers[client%len(servers)] }, model: id[1],
		http: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}},
	}
	audited = &side{
		name: "audited", url: func(int) string { return up.Links[rand.N(len(up.Links))] }, model: model,
		http: &http.Client{Transport: &http.Transport{TLSClientConfig: trust, MaxIdleConnsPerHost: 1024}},
	}
	audited.verifier = bodies.NewVerifier(terms)
	return pinned, audited, nil
}

// measure warms the servers up, and runs the rounds. Reversing the sides' order each time cancels a steady drift.
func (c Config) measure(ctx context.Context, sides []*side, servers []string, log io.Writer) error {
	words, warmUp := rand.New(rand.NewPCG(c.Seed, 0)), c
	warmUp.Calls, warmUp.System, warmUp.Words, warmUp.Tokens = 1, 8, 8, 8
	for _, s := range sides {
		if _, err := warmUp.converse(ctx, s, c.Seed, words.Uint64()); err != nil {
			return err
		}
	}
	for round := range c.Rounds {
		for _, s := range sides {
			before, errBefore := computed(servers)
			r, err := c.converse(ctx, s, c.Seed+uint64(round), words.Uint64())
			after, errAfter := computed(servers)
			if err := cmp.Or(err, errBefore, errAfter); err != nil {
				return err
			}
			r.computed = after - before
			fmt.Fprintf(log, "Round %d, %s: %v\n", round+1, s.name, r)
			t := s.total
			s.total = result{t.sent + r.sent, t.computed + r.computed, t.generated + r.generated, t.took + r.took}
		}
		slices.Reverse(sides)
	}
	return nil
}

var promptCounters = regexp.MustCompile(`(?m)^(?:llamacpp|vllm):(prompt_tokens|prefix_cache_hits)_total\b.* (\S+)$`)

// computed returns how many tokens of prompts the servers have computed since they started.
func computed(servers []string) (tokens float64, _ error) {
	for _, server := range servers {
		metrics, err := page(server + "/metrics")
		counters := promptCounters.FindAllStringSubmatch(metrics, -1)
		if len(counters) == 0 {
			return 0, errors.Join(errors.New("a server counts no prompt tokens; llama-server needs --metrics"), err)
		}
		for _, counter := range counters {
			n, err := strconv.ParseFloat(counter[2], 64)
			if err != nil {
				return 0, err
			}
			if counter[1] == "prefix_cache_hits" {
				n = -n
			}
			tokens += n
		}
	}
	return tokens, nil
}

func page(url string) (string, error) {
	response, err := (&http.Client{Timeout: time.Minute}).Get(url)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return string(text), err
}
