package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/engine"
	"github.com/tapseal/tapseal/internal/engine/soak"
)

// engineCmd has the commands that prepare an outside inference server for the audit. See docs/engines.md.
type engineCmd struct {
	Check   engineCheckCmd   `cmd:"" help:"Soak a server with hostile requests, and replay each answer on another. Exits 1 unless all replay exactly, or 2 if they do but some request failed."`
	Profile engineProfileCmd `cmd:"" help:"Write the profile of a running server, with which an accord can declare its model."`
}

// connect returns a client of the server at a URL, with the key that is in keyFile.
func connect(url, keyFile string, timeout time.Duration) (*engine.Server, error) {
	key, err := engine.ReadKey(keyFile)
	if err != nil {
		return nil, err
	}
	return engine.NewServer(url, engine.Options{Key: key, Timeout: timeout})
}

// describeServer is [engine.Server.Describe], for which a server that cannot be audited is a failed check.
func describeServer(ctx context.Context, s *engine.Server, name string) (*wire.Model, error) {
	m, err := s.Describe(ctx, name)
	if errors.Is(err, inference.ErrWrongAnswer) {
		err = Failed(err)
	}
	return m, err
}

type engineProfileCmd struct {
	Engine    engine.Address `arg:"" name:"NAME=URL" help:"The name that clients will ask for, and the server's URL."`
	Out       string         `type:"path" xor:"to" required:"" placeholder:"FILE.toml" help:"Write the profile to a new file, for the --models of a new accord."`
	Terms     string         `type:"existingfile" xor:"to" required:"" placeholder:"FILE" help:"Instead, put it into this file from \"tapseal accord terms\", for an amendment."`
	Beside    bool           `help:"With --terms, keep the name's other profiles, so that any of them may answer."`
	KeyFile   string         `type:"existingfile" placeholder:"FILE" help:"A file with the server's API key."`
	Weights   string         `type:"existingfile" placeholder:"FILE" help:"The weights, or a list of their files' checksums (default: the file that a llama-server on this machine has loaded). A hash from vLLM's plugin takes its place."`
	Tokenizer string         `type:"existingfile" placeholder:"FILE" help:"The tokenizer, if it is not in the weights' file."`
	Template  string         `type:"existingfile" placeholder:"FILE" help:"The chat template (default: the one that a llama-server reports)."`
	Build     string         `help:"How the server was compiled. The version that it reports is always included."`
	Flags     string         `help:"Those of the server's flags that change its arithmetic, as in --flags='-fa off -no-kvu'."`
	Hardware  string         `help:"The class of processors that give the same bits, such as \"x86-64 with AVX2\"."`
	Timeout   time.Duration  `default:"1m" help:"How long the server may take over a token."`

	TemplateKwargs []string `placeholder:"NAME" help:"More variables of the chat template that clients may set with chat_template_kwargs. They may set enable_thinking if the server takes it."`

	TokenWork  uint64 `placeholder:"N" help:"For an accord that accounts for compute: the fewest multiply-adds that a generated token needs. A random line from the tap then ends each chat (default: answers earn no credit)."`
	PromptWork uint64 `placeholder:"N" help:"The same for a token of the prompt. The line must then begin the chat, which defeats the prefix cache. The chat template must put the system message before the tools."`

	Numbers string `placeholder:"FORMAT" help:"The fastest format in which the model multiplies, such as bf16."`
}

func (c engineProfileCmd) Run(ctx context.Context) error {
	server, err := connect(c.Engine.URL, c.KeyFile, c.Timeout)
	if err != nil {
		return err
	}
	m, err := describeServer(ctx, server, c.Engine.Model)
	if err != nil {
		return err
	}
	for _, name := range c.TemplateKwargs {
		if f := wire.TemplateKwarg + wire.Feature(name); !slices.Contains(m.Accepts, f) {
			m.Accepts = append(m.Accepts, f)
		}
	}
	if c.Numbers != "" {
		if new(wire.Rates).ByFormat()[c.Numbers] == nil {
			return errors.New("--numbers must be fp4, fp8, fp16, bf16 or fp32; leave it out for int8")
		}
		m.Accepts = append(m.Accepts, wire.Numbers+wire.Feature(c.Numbers))
	}
	if c.TokenWork > 0 || c.PromptWork > 0 {
		err = server.DeclareWork(ctx, m, c.TokenWork, c.PromptWork)
		if err != nil {
			return err
		}
	}
	reported := m.Profile
	m.Build, m.Flags = engine.DescribeBuild(m.Build, c.Build), engine.DescribeBuild(m.Flags, c.Flags)
	m.Hardware = c.Hardware
	for hash, path := range map[*wire.Hash]string{&m.Weights: c.Weights, &m.Tokenizer: c.Tokenizer, &m.Template: c.Template} {
		if path == "" {
			continue
		}
		if *hash, err = engine.HashFile(path); err != nil {
			return err
		}
	}
	if c.Tokenizer == "" && c.Weights != "" {
		m.Tokenizer = m.Weights
	}
	if m.Engine == engine.VLLM { // Nodes compare it with what each server's plugin reports.
		m.Weights = cmp.Or(reported.Weights, m.Weights)
	}
	if err := m.Check(); err != nil {
		return err
	}
	if err := inference.Vet(ctx, server.Replayer(m), m); errors.Is(err, inference.ErrWrongAnswer) {
		return Failed(fmt.Errorf("the engine at %s does not repeat its own answers, lacks a flag, or --template is not its template; see docs/engines.md for its flags: %w", server, err))
	} else if err != nil {
		return err
	}
	m.Template = cmp.Or(reported.Template, m.Template) // The file has passed, but its hash may differ by a line break.
	if err := c.save(m); err != nil {
		return err
	}
	fmt.Printf("model     %s %s\nengine    %s %s, with a context of %d tokens\naccepts   %s\n", m.Name, m.Digest(), m.Engine, m.Build, m.Context, m.Accepts)
	if reported.Flags != "" {
		fmt.Printf("flags     %s\n", m.Flags)
	}
	printCautions(ctx, server, m)
	if m.Weights == (wire.Hash{}) || m.Template == (wire.Hash{}) || c.Flags == "" && m.Engine != engine.SGLang || m.Hardware == "" {
		fmt.Fprintln(os.Stderr, "The profile works, but does not tell checkers all that they must set up. --weights, --template, --flags and --hardware do.")
	}
	return nil
}

// save writes the model to its own file, or into a file of terms.
func (c engineProfileCmd) save(m *wire.Model) error {
	if c.Out != "" {
		return accord.SaveModel(c.Out, *m)
	}
	return declare(c.Terms, *m, c.Beside)
}

type engineCheckCmd struct {
	Serve         string        `required:"" placeholder:"URL" help:"The server to keep busy, set up as the operator's."`
	Replay        string        `required:"" placeholder:"URL" help:"The server to replay on, set up as a checker's."`
	Model         string        `placeholder:"NAME" help:"Check only this one of the servers' models (default: each that the replay engine has, adapters too)."`
	Requests      int           `default:"1000" help:"How many mixed requests to send, for all the models together. The other stages grow with it. Send thousands before you rely on an engine."`
	Concurrency   int           `placeholder:"N" help:"The most to serve at once (default: as many as fill the server's batches, up to 1,024 or --requests)."`
	Seed          *uint64       `help:"Chooses the prompts (default: at random)."`
	Accord        string        `type:"existingfile" placeholder:"FILE" help:"The accord whose rate of sampling a pass is weighed against (default: 200 samples in 10s)."`
	ServeKeyFile  string        `type:"existingfile" placeholder:"FILE" help:"A file with the serving engine's API key."`
	ReplayKeyFile string        `type:"existingfile" placeholder:"FILE" help:"A file with the replay engine's API key."`
	Timeout       time.Duration `default:"1m" help:"How long a server may take over a token."`
}

// problemsShown is how many of a soak's problems are printed.
const problemsShown = 10

// enoughDifferences is after how many answers that differ a check ends. One is enough to fail, and a few to see why.
const enoughDifferences = 3

func (c engineCheckCmd) Run(ctx context.Context) (err error) {
	if c.Requests < 1 || c.Concurrency < 0 {
		return errors.New("--requests and --concurrency must be at least 1")
	}
	policy := accord.DefaultPolicy(10*time.Second, 200, 10*time.Second)
	if c.Accord != "" {
		a, err := config.LoadAccord(c.Accord)
		if err != nil {
			return err
		}
		policy = a.Latest().Policy
		warnOfEarlierDialects(a.Latest().Models)
	}
	run := soak.Config{Enough: enoughDifferences, Requests: c.Requests, Concurrency: c.Concurrency, Climb: true, Seed: uint64(rand.Uint32())}
	run.Log = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	if c.Seed != nil {
		run.Seed = *c.Seed
	}
	if run.Serve, err = connect(c.Serve, c.ServeKeyFile, c.Timeout); err != nil {
		return err
	}
	if run.Replay, err = connect(c.Replay, c.ReplayKeyFile, c.Timeout); err != nil {
		return err
	}
	names, err := run.Replay.Models(ctx, c.Model)
	if err != nil {
		return err
	}
	var replayed, declined int
	run.Requests = (c.Requests + len(names) - 1) / len(names)
	run.Concurrency = cmp.Or(c.Concurrency, min(soak.MaxBatch, max(run.Requests, 16)))
	for _, name := range names {
		report, err := checkModel(ctx, run, name)
		if err != nil {
			return err
		}
		n := report.Count("")
		replayed, declined = replayed+n[soak.Replayed], declined+n[soak.Refused]
	}
	fmt.Printf("PASSED: all %d answers replayed bit for bit. The engine declined %d other requests, as it may.\n", replayed, declined)
	fmt.Println(remainingRisk(replayed, &policy))
	return nil
}

// warnOfEarlierDialects names the declared models whose requests are not sent as a check sends them.
func warnOfEarlierDialects(models []wire.Model) {
	for _, m := range models {
		if next := engine.Successor(&m.Profile); next != "" {
			fmt.Fprintf(os.Stderr, "The accord declares %q as %s, and this check is of %s, which sends other requests. "+
				"So a pass holds only once the model is declared again: see docs/operate/models.md.\n", m.Name, m.Engine, next)
		}
		if engine.LacksRemedyForTopP(&m.Profile) {
			fmt.Fprintf(os.Stderr, "Under %s, top_p depends on the batch on GPUs. Requests with a top_p are refused until then.\n", m.Engine)
		}
	}
}

func printCautions(ctx context.Context, s *engine.Server, m *wire.Model) {
	for _, caution := range s.Cautions(ctx, m) {
		fmt.Fprintln(os.Stderr, caution)
	}
	if s.HidesWeights(ctx, m.Name) {
		fmt.Fprintf(os.Stderr, "The responses of the engine at %s do not name its weights. So a server that differs only where no known answer looks could be taken for it, "+
			"and get an honest operator mismatches. Use our build or plugin, and have any proxy pass on the header Tapseal-Run: see docs/engines.md.\n", s)
	}
}

// describeReach says how far a check got, and whether that was as far as the server goes.
func describeReach(r soak.Reach) string {
	text := fmt.Sprintf("The largest batch had %d answers at once, of %d requests. The longest prompt had %d tokens.", r.Batch, r.Sent, r.PromptTokens)
	if r.Batch >= r.Sent {
		text += "\nThe server had room for all, and larger batches are untried. If it forms any, check again with a higher --concurrency."
	}
	return text
}

// checkModel soaks one of the servers' models, and returns an error unless it passes.
func checkModel(ctx context.Context, run soak.Config, name string) (_ soak.Report, err error) {
	if run.Model, err = describeServer(ctx, run.Replay, name); err != nil {
		return nil, err
	}
	run.Serve.DropMissingTasks(ctx, run.Model)
	m := run.Model
	fmt.Printf("Replaying %q on %s %s, with a context of %d tokens. The seed is %d.\n", name, m.Engine, m.Build, m.Context, run.Seed)
	unusable := false
	for _, e := range []struct {
		*engine.Server
		user, name string
	}{{run.Serve, "gateway", "serving"}, {run.Replay, "replayer", "replay"}} {
		if err := inference.Vet(ctx, e.Replayer(m), m); errors.Is(err, inference.ErrWrongAnswer) {
			fmt.Printf("A %s would not use the %s engine: %v.\n", e.user, e.name, err)
			unusable = true
		} else if err != nil {
			return nil, fmt.Errorf("the %s engine: %w", e.name, engine.Explain(err))
		}
	}
	printCautions(ctx, run.Serve, m)
	report, reach, err := soak.Run(ctx, run)
	if run.Serve.JoinsTokens() || run.Replay.JoinsTokens() {
		return nil, Failed(errors.New("FAILED: an engine joins several tokens into one event when it is busy, so its text can depend on its load, " +
			"and nodes will stop using it. docs/engines.md says how to prevent that"))
	}
	if err != nil {
		return nil, err
	}
	if err := printSoak(report); err != nil {
		return nil, err
	}
	fmt.Println(describeReach(reach))
	n := report.Count("")
	switch {
	case n[soak.Differed] == 0 && unusable:
		return nil, Failed(errors.New("FAILED: nodes would not use these engines, for the reason at the top"))
	case n[soak.Differed] > 0:
		return nil, Failed(fmt.Errorf("FAILED: %d answers replayed and %d differed, and these engines could accuse an honest operator. %s",
			n[soak.Replayed], n[soak.Differed], cause(report)))
	case n[soak.Unreplayed] > 0:
		return nil, Failed(fmt.Errorf("FAILED: no answer differed, but the replay engine failed on %d, which would get no verdict; see its log", n[soak.Unreplayed]))
	case !report.Passed():
		return nil, fmt.Errorf("INCOMPLETE: no answer differed, and %d replayed, but %d requests failed on the serving engine; that accuses nobody, but see its log",
			n[soak.Replayed], n[soak.Failed])
	}
	return report, nil
}

// cause says whether the answers that differed did so because of the batch.
func cause(report soak.Report) string {
	var alone soak.Counts
	for _, r := range report {
		if r.Alone != nil {
			alone[*r.Alone]++
		}
	}
	switch {
	case alone[soak.Differed] > 0:
		return fmt.Sprintf("The batch is not the cause, or not the only one: %d differed again when tried alone. Compare the engines' weights, builds, flags and processors", alone[soak.Differed])
	case alone[soak.Replayed] > 0:
		return fmt.Sprintf("The batch is the cause: %d replayed when tried again alone, with no cached prompt. Use a batch-invariant mode, or batches of one and no prefix cache; see docs/engines.md", alone[soak.Replayed])
	}
	return "Compare the engines' weights, builds, flags and processors"
}

// remainingRisk says what it shows that so many answers replayed, and none differed.
func remainingRisk(answers int, p *wire.Policy) string {
	const doubt = 0.05
	share := 1 - math.Pow(doubt, 1/float64(answers)) // at which a pass would have had that chance
	samplesPerSecond := float64(p.Samples) / p.Epoch.Seconds()
	between := time.Duration(float64(time.Second) / (share * samplesPerSecond))
	forADay := math.Ceil(-math.Log(doubt) * samplesPerSecond * (24 * time.Hour).Seconds())
	return fmt.Sprintf("That shows, with 95%% confidence, that at most %.2g%% of such answers differ. At %d samples in %v, an honest operator could still be\n"+
		"accused once in %v. To show once a day at most would take %.0f answers, so rely on the engine's design as well as on this check.",
		100*share, p.Samples, p.Epoch, between.Round(100*time.Millisecond), forADay)
}

func printSoak(report soak.Report) error {
	err := PrintRows(OutputFlags{}, report.Kinds(), "KIND\tREPLAYED\tDECLINED\tDIFFERED\tREPLAY FAILED\tREQUEST FAILED", func(kind string) string {
		n := report.Count(kind)
		return fmt.Sprintf("%s\t%d\t%d\t%d\t%d\t%d", kind, n[soak.Replayed], n[soak.Refused], n[soak.Differed], n[soak.Unreplayed], n[soak.Failed])
	})
	fmt.Printf("%d tokens of these prompts came from the serving engine's cache.\n", report.Cached())
	problems := report.Problems()
	for _, r := range problems[:min(len(problems), problemsShown)] {
		fmt.Printf("request %d (%s): %s\n", r.Number, r.Case.Kind, r.Detail)
	}
	if len(problems) > problemsShown {
		fmt.Printf("and %d more\n", len(problems)-problemsShown)
	}
	return err
}
