// Package drill measures how often the audit catches a cheat (see lab/cheat). An epoch is a period of traffic
// from which the audit draws samples. A drill runs the cheat against a real cluster for many epochs, and
// compares the share of epochs that caught it with the share that theory predicts.
//
// Catches are read from the checkers' signed votes, as the office would read them. The prediction uses only
// the cheat's share and the epochs' sizes.
//
// Read drill.go first. result.go has the statistics, and truth.go finds the true amounts that the audit's bounds must cover.
package drill

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/lab/bench"
	"github.com/tapseal/tapseal/lab/cheat"
	"github.com/tapseal/tapseal/lab/cluster"
)

// Honest stands for no cheat. Its drill counts false alarms.
const Honest cheat.Kind = "honest"

// A Drill is one cheat against one cluster.
type Drill struct {
	Kind  cheat.Kind
	Share float64 // of the requests, or for a vault's or a checker's cheat, of the samples

	Binary  string // the tapseal command
	Model   string
	Ask     string        // a key of Requests; chat by default
	Epochs  int           // how many to count
	Epoch   time.Duration // the length of each
	Samples int           // in each

	NoVolume bool // under cheat.Filler, declare no volume, to show what the filler then does

	// Under cheat.Signal: the ticks of the release schedules to try, and how many requests the accomplice keeps open.
	Ticks   []time.Duration
	Streams int
}

const (
	// answerTokens is chosen so that an honest answer is nearly always padded to 256 bytes, and half of one to
	// 128. The predictions for samples by byte depend on that.
	answerTokens = 52
	answerBytes  = 256

	clients = 128

	// Under cheat.LongPrompts, one request in longEvery has longText.
	longEvery = 50

	// killEvery is after how many epochs a drill of cheat.Unended kills the tap, which closes its lane.
	killEvery = 10

	// auditTimeout is how long the audit may take over an epoch, once that has ended.
	auditTimeout = 3 * time.Minute
)

var longText = strings.Repeat(" And so on.", 45_000)

// Run starts a cluster, sends it traffic, and stops it again. It calls progress after each epoch.
func (d Drill) Run(ctx context.Context, progress func(*Result)) (*Result, error) {
	if d.Kind == cheat.Signal {
		return d.signal(ctx)
	}
	if d.Kind == cheat.ErasingReplica || d.Kind == cheat.SlanderingReplica {
		return nil, fmt.Errorf("%s changes no answer and is never refused, so there is nothing to count: run it with \"tapseal up --cheat\"", d.Kind)
	}
	c, err := bench.Setup{Binary: d.Binary, Flags: d.flags()}.Start(ctx)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	office, err := c.Dir.As("office-0")
	if err != nil {
		return nil, err
	}
	defer office.Close()
	if d.Kind == cheat.Bypass || d.Kind == cheat.Split {
		return d.bypass(ctx, c.Nodes, ledger.New(office))
	}
	if d.Kind.ByReplica() {
		return d.lyingReplica(ctx, c, ledger.New(office))
	}
	if d.Kind == cheat.Leak {
		return d.leak(ctx, c)
	}
	return d.sample(ctx, c, office, progress)
}

// flags returns the flags of "tapseal up" for the drill's cluster.
func (d Drill) flags() []string {
	if d.Kind == cheat.Bypass {
		return []string{fmt.Sprint("--taps=", min(d.Epochs, maxCrashes)), "--vaults=3", "--cheat=bypass"}
	}
	if d.Kind == cheat.Split { // probes are frequent, so that some hit even a small share
		return []string{fmt.Sprint("--taps=", min(d.Epochs, maxCrashes)), "--vaults=3", "--policy=probe=100ms", fmt.Sprint("--cheat=split=", d.Share)}
	}
	// The checkers' own test requests (probes) are made very rare, so that all answers have the same length.
	// The long deadline leaves the vaults time to reveal the samples on a busy machine.
	flags := []string{
		"--taps=1", "--vaults=3", "--policy=probe=1000h", "--deadline=20s",
		fmt.Sprint("--epoch=", d.Epoch), fmt.Sprint("--samples=", d.Samples),
	}
	if d.Model == "steady" {
		flags = append(flags, "--models=nano,steady")
	}
	if d.Kind.ByReplica() { // it needs something to hide, and lies about the second tap
		flags[0] = "--taps=2"
		return append(flags, "--cheat=other-model", fmt.Sprint("--cheat=", d.Kind))
	}
	if d.Kind == cheat.Leak {
		return append(flags, "--cheat=leak", "--policy=grace=1h")
	}
	switch requests := uint64(d.perEpoch()); {
	case d.Kind == cheat.Filler && d.NoVolume:
		flags = append(flags, "--policy=volume_requests=0", "--policy=volume_bytes=0")
	case d.Kind == cheat.Filler: // the volume is the drill's own traffic
		flags = append(flags, fmt.Sprint("--volume-requests=", requests), fmt.Sprint("--volume-bytes=", requests*answerBytes))
	}
	if d.Kind != Honest {
		flags = append(flags, fmt.Sprintf("--cheat=%s=%v", d.Kind, d.Share))
	}
	return flags
}

// sample keeps a link busy, and counts the verdicts of each epoch that has any.
func (d Drill) sample(ctx context.Context, c *bench.Cluster, office *node.Self, progress func(*Result)) (*Result, error) {
	client, truth := ledger.New(office), newTruth(c.Nodes)
	var traffic sync.WaitGroup
	defer traffic.Wait()
	sending, stop := context.WithCancel(ctx)
	defer stop()
	traffic.Go(func() { d.send(sending, c.Links[0], truth.received) })
	if d.Kind == cheat.Unended {
		traffic.Go(func() { d.keepKilling(sending, c.Nodes) })
	}

	r := &Result{Kind: d.Kind, Share: d.Share, Reasons: map[string]int{}}
	for epoch := uint64(1); r.Epochs < d.Epochs; epoch++ {
		b, err := d.finished(ctx, client, epoch)
		if err != nil {
			return nil, fmt.Errorf("epoch %d: %w", epoch, err)
		}
		bad, err := truth.bad(&b.Published.Seal)
		if err != nil {
			return nil, err
		}
		r.addBound(b.Count(office.Accord()), bad)
		if len(b.Challenges) > 0 {
			r.add(b, b.Draw.Bases(office.Accord(), &b.Published.Seal), bad)
			progress(r)
		} else if time.Duration(epoch-uint64(r.Epochs))*d.Epoch > auditTimeout {
			return nil, fmt.Errorf("the cluster is not answering requests for the model %q", d.Model)
		}
	}
	return r, nil
}

// keepKilling kills the tap and starts it again, every killEvery epochs until ctx ends. The answers that the operator
// has left open then never get a record.
func (d Drill) keepKilling(ctx context.Context, nodes []cluster.Node) {
	tap := nodes[slices.IndexFunc(nodes, func(n cluster.Node) bool { return wire.Role(n.Role) == wire.Tap })]
	if !sleep.For(ctx, killEvery*d.Epoch) || kill(tap) != nil {
		return
	}
	for sleep.For(ctx, 100*time.Millisecond) { // for the port to come free
		p, err := cluster.StartProcess(tap.Argv, tap.Log)
		if err != nil {
			return
		}
		sleep.For(ctx, killEvery*d.Epoch)
		kill(cluster.Node{Name: tap.Name, PID: p.PID()})
		p.Wait()
	}
}

// evidence is the part of a [ledger.Client] that a drill uses. It is an interface so that a test with a
// fake clock can replace the client.
type known interface {
	Await(context.Context, func(quorum.Status) bool) (quorum.Status, error)
	Bundle(context.Context, uint64) (*evidence.Bundle, error)
}

// finished waits until an epoch takes no more votes, which normally means that all three checkers have voted,
// and returns its evidence.
func (d Drill) finished(ctx context.Context, client known, epoch uint64) (*evidence.Bundle, error) {
	ctx, cancel := context.WithTimeout(ctx, d.Epoch+auditTimeout)
	defer cancel()
	if _, err := client.Await(ctx, func(s quorum.Status) bool { return s.Frozen >= epoch }); err != nil {
		return nil, err
	}
	return client.Bundle(ctx, epoch)
}

// perEpoch returns how many requests the drill sends in an epoch: 200, or more if a gateway's cheat needs more to
// affect about five of them.
func (d Drill) perEpoch() float64 {
	if d.Share > 0 && byGateway(d.Kind) && d.Kind != cheat.LongPrompts {
		return max(200, math.Ceil(5/d.Share))
	}
	return 200
}

// send asks for answers of one length until ctx ends, and passes on their receipts. If the machine cannot keep up, the
// drill is noisier, but not biased.
func (d Drill) send(ctx context.Context, link string, received func(receipt string)) {
	pause := max(time.Millisecond, time.Duration(clients*float64(d.Epoch)/d.perEpoch()))
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: clients}}
	defer client.CloseIdleConnections()

	var wg sync.WaitGroup
	for i := range clients {
		wg.Go(func() {
			turn := time.After(pause * time.Duration(i) / clients) // spreads the clients evenly
			for n := 0; ; n++ {
				select {
				case <-turn:
				case <-ctx.Done():
					return
				}
				if n == 0 {
					turn = time.Tick(pause)
				}
				prompt := fmt.Sprintf("Question %d from client %d.", n, i)
				if d.Kind == cheat.LongPrompts && (n*clients+i)%longEvery == 0 {
					prompt += longText
				}
				received(d.ask(ctx, client, link, prompt))
			}
		})
	}
	wg.Wait()
}

// ask sends one request, and returns its receipt. If it fails, its epoch only has a request fewer.
//
// Under cheat.Unended the request is streamed, and the client hangs up at the first receipt, since no end may come.
func (d Drill) ask(ctx context.Context, client *http.Client, link, prompt string) (receipt string) {
	stream := d.Kind == cheat.Unended
	way := Requests[cmp.Or(d.Ask, "chat")]
	body := way.Body(d.Model, prompt, stream)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, link+way.Path, strings.NewReader(body))
	if err != nil {
		return ""
	}
	if stream {
		request.Header.Set("Tapseal-Receipts", "every-release")
	}
	response, err := client.Do(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); stream && lines.Scan(); {
		if receipt, ok := strings.CutPrefix(lines.Text(), openai.ReceiptComment); ok {
			return receipt
		}
	}
	io.Copy(io.Discard, response.Body)
	return response.Header.Get(openai.ReceiptHeader)
}
