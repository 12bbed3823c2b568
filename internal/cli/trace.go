package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/core/parallel"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/requestlog"
	"github.com/tapseal/tapseal/internal/typed"
	"github.com/tapseal/tapseal/proto/logpb"
)

// traceCmd reads the gateways' request logs. docs/operate/requests.md explains the stages.
type traceCmd struct {
	ID  string   `arg:"" optional:"" help:"A response's X-Request-Id, or the id in its body (default: compare the slowest 1% of recent requests with the rest)."`
	Dir string   `type:"path" placeholder:"D" help:"The folder that holds accord.toml and keys/."`
	As  string   `placeholder:"NAME" help:"Use this node's key."`
	Log []string `type:"existingfile" sep:"none" placeholder:"FILE" help:"Read this request log, and ask no gateway. May be repeated."`
	OutputFlags
}

type traceRow struct {
	requestlog.Line
	Slowest string `json:"slowest"`
}

var requestDigits = regexp.MustCompile(`[0-9a-f]{24}`)

func (c traceCmd) Run(ctx context.Context) error {
	id := requestDigits.FindString(strings.ToLower(c.ID))
	if id == "" && c.ID != "" {
		return errors.New("a request's id has 24 hexadecimal digits, as in req_5f0c1be2a94d7c3380e6d1aa")
	}
	texts, err := c.find(ctx, id)
	if err != nil {
		return err
	}
	var lines []requestlog.Line
	for text := range bytes.Lines(slices.Concat(texts...)) {
		var l requestlog.Line
		if json.Unmarshal(text, &l) == nil && l.Ms != nil { // A line may be torn, or another program's.
			lines = append(lines, l)
		}
	}
	slices.SortStableFunc(lines, func(a, b requestlog.Line) int { return a.Time.Compare(b.Time) })
	switch {
	case len(lines) == 0 && id == "":
		return errors.New("what was read has no line of a request log: it is empty, compressed, or another kind of file")
	case len(lines) == 0:
		return errors.New("no request log that was read has such a line: the request may be still open, too old, or refused by its tap before it reached a gateway")
	case c.JSON:
		rows := make([]traceRow, len(lines))
		for i, l := range lines {
			rows[i] = traceRow{l, slowestStage(&l).String()}
		}
		return PrintRows(c.OutputFlags, rows, "", nil)
	case id == "":
		return printSlowest(lines)
	}
	for _, l := range lines {
		err = errors.Join(err, printTrace(&l))
	}
	return err
}

// find returns the matching lines of each log. It warns of a gateway that does not give them.
func (c traceCmd) find(ctx context.Context, id string) (texts [][]byte, _ error) {
	for _, path := range c.Log {
		f, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		text, err := requestlog.Search(ctx, f, id)
		f.Close()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		texts = append(texts, text)
	}
	if len(c.Log) > 0 {
		return texts, nil
	} else if c.Dir == "" {
		return nil, errors.New("give --dir, to ask the gateways, or --log")
	}
	_, inside, err := ClientFlags{Dir: c.Dir, As: c.As}.selves()
	if err != nil || inside == nil {
		return nil, cmp.Or(err, errors.New("only the operator can trace a request: give --dir a folder with a gateway's or a vault's key"))
	}
	ctx, cancel := context.WithTimeout(ctx, 3*rpc.AnswerTimeout)
	defer cancel()
	gateways := inside.Accord().Directory().StayingNames(wire.Gateway)
	texts = make([][]byte, len(gateways))
	parallel.Each(gateways, func(i int, name string) {
		reply, err := logpb.NewRequestLogClient(inside.RPC.Dial(name)).Find(ctx, &logpb.Query{Id: id})
		if err != nil {
			fmt.Fprintf(os.Stderr, "tapseal: the log of %s was not read: %s\n", name, typed.Printable(status.Convert(err).Message()))
		}
		texts[i] = reply.GetText()
	})
	return texts, nil
}

// placesOf returns the nodes at which a request spent a stage.
func placesOf(l *requestlog.Line, stage requestlog.Stage) []string {
	or := func(late []string, otherwise string) []string {
		if len(late) == 0 {
			return []string{otherwise}
		}
		return late
	}
	switch stage {
	case requestlog.Network:
		if l.Moved {
			return []string{"the gateway from which it was moved"}
		}
		return []string{l.Tap + " to " + l.Gateway}
	case requestlog.Queue:
		return []string{l.Gateway}
	case requestlog.Engine, requestlog.Generation:
		return []string{cmp.Or(l.Server, "the engine of "+l.Gateway)}
	case requestlog.Retain:
		return or(l.LateVaults, "the vaults")
	case requestlog.Commit:
		return or(l.LateReplicas, "the replicas")
	case requestlog.Client:
		return []string{"the client of " + l.Tap}
	}
	return []string{l.Tap}
}

func allStages() (stages []requestlog.Stage) {
	for stage := range requestlog.Stages {
		stages = append(stages, stage)
	}
	return stages
}

func slowestStage(l *requestlog.Line) requestlog.Stage {
	waited := func(stage requestlog.Stage) float64 {
		if stage == requestlog.Generation { // The client waits only for one token at a time.
			return l.Ms[stage.String()] / float64(max(l.CompletionTokens, 1))
		}
		return l.Ms[stage.String()]
	}
	return slices.MaxFunc(allStages(), func(a, b requestlog.Stage) int { return cmp.Compare(waited(a), waited(b)) })
}

func printTrace(l *requestlog.Line) error {
	where := func(stage requestlog.Stage) string { return typed.Printable(strings.Join(placesOf(l, stage), ", ")) }
	slowest := slowestStage(l)
	fmt.Printf("The longest wait was in the stage %q: %.1f ms, at %s.\n", slowest, l.Ms[slowest.String()], where(slowest))
	fmt.Println(typed.Printable(fmt.Sprintf("%s for %s came at %s UTC, and ended as %q after %.1f ms, with %d tokens in and %d out.",
		l.ID, l.Model, l.Time.UTC().Format(time.DateTime), l.Outcome, l.Ms["total"], l.PromptTokens, l.CompletionTokens)))
	fmt.Println()
	return PrintRows(OutputFlags{}, allStages(), "STAGE\tMS\tWHERE", func(stage requestlog.Stage) string {
		return fmt.Sprintf("%s\t%.1f\t%s", stage, l.Ms[stage.String()], where(stage))
	})
}

// printSlowest ranks requests by the time that the audit added, since the engine's depends mostly on what was asked.
func printSlowest(lines []requestlog.Line) error {
	const added = "added"
	first, last := lines[0].Time.UTC(), lines[len(lines)-1].Time.UTC()
	for _, l := range lines {
		for _, stage := range allStages() {
			if stage.IsAudit() {
				l.Ms[added] += l.Ms[stage.String()]
			}
		}
	}
	slowest := lines[:1+(len(lines)-1)/100]
	rankBy := func(key, what string) {
		slices.SortFunc(lines, func(a, b requestlog.Line) int { return cmp.Compare(b.Ms[key], a.Ms[key]) })
		fmt.Printf("%s %.1f ms at the median, %.1f at p99, and %.1f for %s.\n",
			what, lines[len(lines)/2].Ms[key], slowest[len(slowest)-1].Ms[key], lines[0].Ms[key], typed.Printable(lines[0].ID))
	}
	fmt.Printf("%d requests came from %s to %s UTC.\n", len(lines), first.Format(time.DateTime), last.Format(time.TimeOnly))
	rankBy(requestlog.Engine.String(), "The engines' first output took")
	rankBy(added, "The audit added")
	fmt.Println()
	const header = "STAGE\tMEDIAN MS\tMEAN MS IN THE SLOWEST 1%\tMOST OF THAT AT"
	return PrintRows(OutputFlags{}, allStages(), header, func(stage requestlog.Stage) string {
		all, byPlace, sum, worst := make([]float64, len(lines)), map[string]float64{}, 0.0, ""
		for i := range lines {
			all[i] = lines[i].Ms[stage.String()]
		}
		for i, ms := range all[:len(slowest)] {
			sum += ms
			for _, place := range placesOf(&slowest[i], stage) {
				byPlace[place] += ms
				if byPlace[place] > byPlace[worst] {
					worst = place
				}
			}
		}
		slices.Sort(all)
		return fmt.Sprintf("%s\t%.1f\t%.1f\t%s", stage, all[len(all)/2], sum/float64(len(slowest)), typed.Printable(worst))
	})
}
