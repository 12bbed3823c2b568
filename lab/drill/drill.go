// Package drill measures how often the audit catches a cheat (see lab/cheat). An epoch is a period of traffic
// from which the audit draws samples. A drill runs the cheat against a real cluster for many epochs, and
// compares the share of epochs that caught it with the share that theory predicts.
//
// Catches are read from the checkers' signed votes, as the office would read them. The prediction uses only
// the cheat's share and the epochs' sizes.
//
// Read drill.go first. result.go has the statistics.
package drill

import (
	"context"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/lab/bench"
	"github.com/tapseal/tapseal/lab/cheat"
)

// Honest stands for no cheat. Its drill counts false alarms.
const Honest cheat.Kind = "honest"

// A Drill is one cheat against one cluster.
type Drill struct {
	Kind  cheat.Kind
	Share float64 // of the requests, or for a vault's or a checker's cheat, of the samples

	Binary  string // the tapseal command
	Model   string
	Epochs  int           // how many to count
	Epoch   time.Duration // the length of each
	Samples int           // in each
}

const (
	// answerTokens is chosen so that an honest answer is nearly always padded to 256 bytes, and half of one to
	// 128. The predictions for samples by byte depend on that.
	answerTokens = 52

	clients = 128

	// auditTimeout is how long the audit may take over an epoch, once that has ended.
	auditTimeout = 3 * time.Minute
)

// Run starts a cluster, sends it traffic, and stops it again. It calls progress after each epoch.
func (d Drill) Run(ctx context.Context, progress func(*Result)) (*Result, error) {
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
	if d.Kind == cheat.Bypass {
		return bypass(ctx, c.Nodes, ledger.New(office))
	}
	if d.Kind.ByReplica() {
		return d.lyingReplica(ctx, c.Links[1], ledger.New(office))
	}
	if d.Kind == cheat.Leak {
		return d.leak(ctx, c)
	}
	return d.sample(ctx, c.Links[0], ledger.New(office), progress)
}

// flags returns the flags of "tapseal up" for the drill's cluster.
func (d Drill) flags() []string {
	if d.Kind == cheat.Bypass {
		return []string{fmt.Sprint("--taps=", min(d.Epochs, maxCrashes)), "--vaults=3", "--cheat=bypass"}
	}
	// The checkers' own test requests (probes) are made very rare, so that all answers have the same length.
	// The long deadline leaves the vaults time to reveal the samples on a busy machine.
	flags := []string{
		"--taps=1", "--vaults=3", "--policy=probe=1000h", "--deadline=20s",
		fmt.Sprint("--epoch=", d.Epoch), fmt.Sprint("--samples=", d.Samples),
	}
	if d.Kind.ByReplica() { // it needs something to hide, and lies about the second tap
		flags[0] = "--taps=2"
		return append(flags, "--replicas=4", "--cheat=other-model", fmt.Sprint("--cheat=", d.Kind))
	}
	if d.Kind == cheat.Leak {
		return append(flags, "--cheat=leak", "--policy=grace=1h")
	}
	if d.Kind != Honest {
		flags = append(flags, fmt.Sprintf("--cheat=%s=%v", d.Kind, d.Share))
	}
	return flags
}

// sample keeps a link busy, and counts the verdicts of each epoch that has any.
func (d Drill) sample(ctx context.Context, link string, client *ledger.Client, progress func(*Result)) (*Result, error) {
	var traffic sync.WaitGroup
	defer traffic.Wait()
	sending, stop := context.WithCancel(ctx)
	defer stop()
	traffic.Go(func() { d.send(sending, link) })

	r := &Result{Kind: d.Kind, Share: d.Share, Reasons: map[string]int{}}
	for epoch := uint64(1); r.Epochs < d.Epochs; epoch++ {
		b, err := d.finished(ctx, client, epoch)
		if err != nil {
			return nil, fmt.Errorf("epoch %d: %w", epoch, err)
		}
		if len(b.Challenges) > 0 {
			r.add(b)
			progress(r)
		} else if time.Duration(epoch-uint64(r.Epochs))*d.Epoch > auditTimeout {
			return nil, fmt.Errorf("the cluster is not answering requests for the model %q", d.Model)
		}
	}
	return r, nil
}

// evidence is the part of a [ledger.Client] that a drill uses. It is an interface so that a test with a
// fake clock can replace the client.
type evidence interface {
	Await(context.Context, func(ledger.Status) bool) (ledger.Status, error)
	Bundle(context.Context, uint64) (*audit.Bundle, error)
}

// finished waits until an epoch takes no more votes, which normally means that all three checkers have voted,
// and returns its evidence.
func (d Drill) finished(ctx context.Context, client evidence, epoch uint64) (*audit.Bundle, error) {
	ctx, cancel := context.WithTimeout(ctx, d.Epoch+auditTimeout)
	defer cancel()
	if _, err := client.Await(ctx, func(s ledger.Status) bool { return s.Frozen >= epoch }); err != nil {
		return nil, err
	}
	return client.Bundle(ctx, epoch)
}

// send asks for answers of one length until ctx ends. It aims at 200 requests in each epoch, or more if a
// gateway's cheat needs more to affect about five of them. If the machine cannot keep up, the drill is
// noisier, but not biased.
func (d Drill) send(ctx context.Context, link string) {
	perEpoch := 200.0
	if d.Share > 0 && byGateway(d.Kind) {
		perEpoch = max(perEpoch, math.Ceil(5/d.Share))
	}
	pause := max(time.Millisecond, time.Duration(clients*float64(d.Epoch)/perEpoch))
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
				d.ask(ctx, client, link, fmt.Sprintf("Question %d from client %d.", n, i))
			}
		})
	}
	wg.Wait()
}

// ask sends one request. If it fails, its epoch only has a request fewer.
func (d Drill) ask(ctx context.Context, client *http.Client, link, prompt string) {
	body := fmt.Sprintf(`{"model":%q,"max_tokens":%d,"ignore_eos":true,"messages":[{"role":"user","content":%q}]}`, d.Model, answerTokens, prompt)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, link+"/v1/chat/completions", strings.NewReader(body))
	if err != nil {
		return
	}
	if response, err := client.Do(request); err == nil {
		io.Copy(io.Discard, response.Body)
		response.Body.Close()
	}
}
