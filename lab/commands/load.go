package commands

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"runtime"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/cli"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/lab/load"
)

// loadCmd is the command line of the load generator. [load.Config] explains the settings.
type loadCmd struct {
	Dir    string   `help:"The folder of a running cluster, which gives the links and the accord." type:"path" group:"Target"`
	Accord string   `help:"The accord that receipts must verify under. Its taps are the default links." type:"path" group:"Target"`
	Links  []string `help:"The URLs to send to. Without an accord, no receipts are expected." group:"Target"`

	Rate     float64       `default:"200" help:"Requests a second, on average."`
	Duration time.Duration `default:"10s" help:"How long to measure."`
	Warmup   time.Duration `help:"How long to send before measuring."`
	Start    time.Time     `help:"When to begin (RFC 3339), so that several generators can be merged."`
	Seed     *uint64       `help:"Fixes the schedule and the text. The default is random."`

	Model        string  `default:"nano" help:"The model to ask for." group:"Traffic"`
	API          string  `default:"chat" enum:"chat,responses,messages,count_tokens,completions,embeddings,rerank" help:"The API to ask through: ${enum}. Answers of the others than chat are checked only by their receipts and lengths." group:"Traffic"`
	Unstreamed   float64 `default:"0.2" help:"Share of answers that are not streamed." group:"Traffic"`
	Features     float64 `help:"Share of requests with tools, structured output, reasoning, sampling options or images. The model must accept them all." group:"Traffic"`
	PromptScale  float64 `default:"1" help:"Make prompts this many times as long as the reference load's." group:"Traffic"`
	AnswerScale  float64 `default:"1" help:"Make answers this share of the length of the reference load's." group:"Traffic"`
	Tenant       int     `placeholder:"N" help:"Send every chat with the key tenant-N. The default is a thousand keys, some far busier than others." group:"Traffic"`
	Retries      int     `help:"Send a chat again so many times if it is refused, as OpenAI's clients do. Each try counts as a request." group:"Traffic"`
	EveryRelease bool    `help:"Ask for a receipt with every release, and check each." group:"Traffic"`
	Pace         float64 `help:"The servers' pace in tokens a second, if they have one. The time that it imposes is left out of total latency." group:"Traffic"`
	Apart        bool    `help:"Report the first link separately." group:"Traffic"`
	Hot          float64 `help:"Send the first link this many times an even share, and report it separately." group:"Traffic"`
	Long         float64 `help:"Share of prompts with 100,000 tokens, which are reported separately." group:"Traffic"`
	Unruly       float64 `help:"Share of slow, cancelling and hostile clients, which are reported separately." group:"Traffic"`

	agentFlags

	HTTP2     bool       `name:"http2" help:"Speak only HTTP/2. Unruly clients keep to HTTP/1.1." group:"Protocol"`
	Streams   int        `default:"100" help:"With --http2, the most requests at once on a connection. A few stand for many browsers, and a hundred for a few proxies." group:"Protocol"`
	Reconnect bool       `help:"In HTTP/1.1, open a new connection for each request." group:"Protocol"`
	From      netip.Addr `placeholder:"IP" help:"Connect from this address." group:"Protocol"`

	Connections int           `help:"The most connections to open. The default follows the limit on open files."`
	Timeout     time.Duration `default:"30s" help:"How long a server may be silent."`
	History     string        `help:"Write each request, response and receipt to this file, for \"tapseal receipt verify\"." type:"path"`
	Merge       bool          `help:"Send nothing: add up the results of --json on standard input."`
	Quiet       bool          `help:"Show no progress."`
	cli.OutputFlags
}

// agentFlags mix coding agents' calls into the load.
type agentFlags struct {
	Agents float64 `placeholder:"SHARE" help:"Share of coding agents' calls, of 68,000 tokens on average." group:"Agents"`
	Huge   float64 `placeholder:"SHARE" help:"Share of such calls of 3.5 MB. Each kind is reported apart." group:"Agents"`

	AgentPause time.Duration `default:"1s" help:"How long an agent's tool takes. Warm up for longer." group:"Agents"`
}

func (c *loadCmd) Run(ctx context.Context) error {
	result, err := c.result(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(result)
	} else {
		err = result.Print(os.Stdout)
	}
	if wrong := result.Counts().Wrong; wrong > 0 {
		return cli.Failed(fmt.Errorf("%d answers were wrong", wrong))
	}
	if n := result.Counts(); n.Sent > 0 && n.Answered == 0 {
		return fmt.Errorf(`nothing was answered: %d requests were refused, and %d failed; "tapseal status" says what is down`, n.Refused, n.Failed)
	}
	return err
}

func (c *loadCmd) result(ctx context.Context) (_ *load.Result, err error) {
	if c.Merge {
		return load.Merged(os.Stdin)
	}
	config := load.Config{
		Links: c.Links, Rate: c.Rate, Start: c.Start, Warmup: c.Warmup, Duration: c.Duration, Seed: rand.Uint64(),
		Model: c.Model, Unstreamed: c.Unstreamed, Features: c.Features, PromptScale: c.PromptScale, EveryRelease: c.EveryRelease, Pace: c.Pace,
		Apart: c.Apart, Hot: c.Hot, Long: c.Long, Unruly: c.Unruly, Connections: c.Connections, Timeout: c.Timeout,
		API: c.API, Agents: c.Agents, Huge: c.Huge, AgentPause: c.AgentPause,
		AnswerScale: c.AnswerScale, Tenant: c.Tenant, From: c.From, Retries: c.Retries, Reconnect: c.Reconnect,
	}
	if c.HTTP2 {
		config.Streams = max(c.Streams, 1)
	}
	if c.Seed != nil {
		config.Seed = *c.Seed
	}
	if err := c.target(&config); err != nil {
		return nil, err
	}
	if !c.Quiet {
		config.Progress = func(n load.Counts) {
			fmt.Fprintf(os.Stderr, "%d answered, %d refused, %d failed, %d wrong\n", n.Answered, n.Refused, n.Failed, n.Wrong)
		}
	}
	if c.History != "" {
		file, createErr := os.OpenFile(c.History, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
		if createErr != nil {
			return nil, createErr
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		config.History = file
	}
	holding, release := context.WithCancel(context.WithoutCancel(ctx)) // an interrupted run still has to finish
	defer release()
	if os.Getenv("GOGC") == "" {
		go load.HoldGarbage(holding, load.GarbageAllowance())
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), config.Threads()))
	}
	return load.Run(ctx, config)
}

// target sets the links and the accord in config, from --dir, --accord and --links.
func (c *loadCmd) target(settings *load.Config) (err error) {
	if dir := site.Dir(c.Dir); dir != "" {
		manifest, err := cluster.ReadManifest(dir)
		if err != nil {
			return fmt.Errorf("%w; is tapseal up running there?", err)
		}
		if settings.Links == nil {
			settings.Links = manifest.Links
		}
		settings.TLS, err = cluster.ClientTLS(dir)
		if err != nil {
			return err
		}
		if c.Accord == "" && !manifest.Bare() {
			if dir.HasSites() {
				return loadSites(dir, settings)
			}
			c.Accord = dir.Accord()
		}
	}
	if c.Accord != "" {
		if settings.Accord, err = config.LoadAccord(c.Accord); err != nil {
			return err
		}
		if settings.Links == nil {
			settings.Links = load.Links(settings.Accord)
		}
	}
	if len(settings.Links) == 0 {
		return errors.New("say where to send the load, with --dir, --accord or --links")
	}
	return nil
}

// loadSites sets the accords of all the sites in a roster's folder.
func loadSites(dir site.Dir, settings *load.Config) error {
	roster, err := accord.LoadRoster(dir.Roster())
	if err != nil {
		return err
	}
	for _, s := range roster.Latest().Sites {
		if m, err := cluster.ReadManifest(dir.Site(s.Name)); err != nil || m.Bare() { // It gives no receipts.
			continue
		}
		if settings.Accord, err = config.LoadAccord(dir.Site(s.Name).Accord()); err != nil {
			return err
		}
		settings.Others = append(settings.Others, settings.Accord)
	}
	return nil
}
