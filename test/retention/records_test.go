package retention

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// The test is the office, and draws only when all the faults are over. Before each
// draw, and after the vaults have pruned the epoch before, it challenges every record.
func TestEveryRecordMatchesThroughFaults(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--replicas=3", "--taps=2", "--vaults=5", "--pace=20", "--samples=6")
		c.Stop("office-0")
		ctx, quiet := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		defer clients.Wait()
		defer quiet()
		for _, habit := range []struct {
			prompt, tokens int
			stream         bool
			timeout        time.Duration
		}{
			{100, 70, true, time.Minute},             // spans several epochs
			{100, 500, true, 700 * time.Millisecond}, // is cancelled
			{100, 30, false, time.Minute},            // is silent across a cut
			{150_000, 5, true, time.Minute},          // fills files, so that there is something to prune
		} {
			clients.Go(func() {
				for ctx.Err() == nil {
					ask(ctx, c.HTTP, c.Node("tap-0").Public, bubble.Request(noise(habit.prompt), habit.tokens, habit.stream), habit.timeout)
				}
			})
		}
		served := func() { c.WaitAnswer("tap-0", bubble.Request("still there?", 10, true)) }

		awaitEpochs(t, c, 3)
		c.Wipe(vault(0))
		c.Restart(vault(0))
		served()
		endless, err := c.HTTP.Post(c.Node("tap-0").Public+"/v1/chat/completions", "application/json", strings.NewReader(bubble.Request("go on", 30_000, true)))
		check(t, err)
		defer endless.Body.Close()
		for _, gateway := range []string{"gateway-0", "gateway-1"} { // one of them is in the middle of that stream
			c.Kill(gateway)
			served()
			c.Restart(gateway)
			c.WaitReady(gateway)
		}
		c.Pause("replica-2") // so that it lacks the lane's tail
		c.Kill(vault(1))
		served()
		c.Restart("tap-0")
		c.Resume("replica-2")
		served()
		awaitEpochs(t, c, 1)
		quiet()
		clients.Wait()
		awaitEpochs(t, c, 3)

		office, reader, replica := c.As("office-0"), c.As(vault(2)), c.As("replica-1")
		replicas, stored := ledger.New(office), disk(c)
		endings, spanning, frames := map[wire.FinishReason]int{}, 0, 0
		status, err := replicas.Status(t.Context())
		check(t, err)
		last := status.Published
		for epoch := status.Drawn + 1; epoch <= last; epoch++ { // the real office may have drawn one before it stopped
			published, err := replicas.Seal(t.Context(), epoch)
			check(t, err)
			var challenges errgroup.Group
			challenges.SetLimit(4)
			for _, entry := range published.Seal.Cut {
				firstFrame := map[uint32]uint64{}
				var frameNonce wire.Nonce
				for index := entry.FromSize; index < entry.Head.Size; index++ {
					r := record(t, replica, &entry.Head, index)
					for _, sample := range samplesOf(entry.Head.Lane, &r) {
						challenges.Go(func() error { return challenge(t.Context(), reader, sample, &r) })
					}
					if r, _ := retention.Unmask(reader.Secrets, r); r.Kind == wire.FrameRecord {
						frames, frameNonce = frames+1, r.Nonce
						if firstFrame[r.Conn] == 0 {
							firstFrame[r.Conn] = r.Frame
						}
					} else if r.Kind == wire.ExchangeRecord && r.Size > 0 {
						endings[r.Finish]++
						if r.Nonce == frameNonce {
							t.Errorf("record %d has its frame's nonce, and so publishes one of the frame's leaves", index)
						}
						if r.First < firstFrame[r.Conn] {
							spanning++
						}
					}
				}
			}
			if err := challenges.Wait(); err != nil {
				t.Fatalf("epoch %d: %v", epoch, err)
			}

			draw, err := evidence.NewDraw(office.Accord(), &published.Seal, office.Secrets.Draw, accord.CheckersDrawKey(c.Secrets("checker-0")))
			check(t, err)
			bubble.Eventually(t, "the draw", func() bool { _, err := replicas.Draw(t.Context(), draw); return err == nil })
			for _, i := range []int{0, 2, 3, 4} {
				bubble.Eventually(t, "pruning", func() bool { return c.Metric(vault(i), "vault_pruned_epoch") >= float64(epoch) })
			}
		}

		t.Logf("%d epochs, %d frames; exchanges: %v, of which %d crossed a cut", last, frames, endings, spanning)
		if spanning == 0 || endings[wire.Length] == 0 || endings[wire.Disconnected] == 0 || endings[wire.ClientGone]+endings[wire.Cancelled] == 0 {
			t.Error("the faults did not produce every kind of record")
		}
		if left := disk(c); left > stored/2 {
			t.Errorf("pruning left %.0f of %.0f bytes", left, stored)
		}
		for _, e := range c.WaitClosed(last) {
			if v := e.Verdicts(); v.Match != v.Challenges {
				t.Errorf("the checkers found %+v", e)
			}
		}
	})
}

func noise(size int) string {
	var b strings.Builder
	for b.Len() < size {
		b.WriteString(rand.Text())
	}
	return b.String()
}

// ask sends a request and hangs up after its timeout, whatever has come of it.
func ask(ctx context.Context, client *http.Client, link, body string, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, link+"/v1/chat/completions", strings.NewReader(body))
	response, err := client.Do(request)
	if err == nil {
		_, _ = io.Copy(io.Discard, response.Body)
		response.Body.Close()
	}
	if err != nil || response.StatusCode != http.StatusOK {
		time.Sleep(50 * time.Millisecond)
	}
}

// record fetches one record of a lane, as a replica would from another.
func record(t *testing.T, replica *node.Self, head *wire.Head, index uint64) (r wire.Record) {
	question := &lanepb.Question{Kind: &lanepb.Question_Prove{Prove: &lanepb.Prove{Head: wire.Marshal(head), K: index}}}
	bubble.Eventually(t, "a record", func() bool {
		answer, err := lanepb.NewLanesClient(replica.RPC.Dial("replica-0")).Ask(t.Context(), question)
		if err != nil || len(answer.Ranges) != 1 {
			return false
		}
		r, err = tile.ParseRecord(answer.Ranges[0].Records)
		return err == nil
	})
	return r
}

// samplesOf returns a sample that draws a record: for a frame, one at each end.
func samplesOf(lane wire.LaneID, r *wire.Record) []wire.Sample {
	switch {
	case r.Size == 0:
		return nil
	case r.Kind == wire.ExchangeRecord:
		return []wire.Sample{{By: wire.ByRequest, Lane: lane, Position: r.Totals.Exchanges - 1}}
	}
	return []wire.Sample{
		{By: wire.ByByte, Lane: lane, Position: r.Totals.Bytes - uint64(r.Size)},
		{By: wire.ByByte, Lane: lane, Position: r.Totals.Bytes - 1},
	}
}

// challenge does a vault's part and a checker's.
func challenge(ctx context.Context, reader *node.Self, sample wire.Sample, r *wire.Record) error {
	o, err := new(retention.Opener).Open(ctx, reader, sample, r)
	if err != nil {
		return fmt.Errorf("%+v of lane %s: %w", *r, sample.Lane, err)
	}
	job := inference.NewJob(link.Join(map[uint32]*link.Opening{0: o}))
	replayed, _, err := job.Run(ctx, reader.Accord(), model.Named(o.Exchange.Model))
	if err != nil {
		return err
	}
	if !o.Opens(reader.Accord(), sample, r) || replayed[0] != o.Transcript(reader.Accord()).Hashes() {
		return errors.New("a replay differs from what was committed")
	}
	return nil
}
