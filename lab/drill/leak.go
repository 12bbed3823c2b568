package drill

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/lab/bench"
	"github.com/tapseal/tapseal/lab/cheat"
)

// leak plays the accomplice of an operator that tries to send a secret out with the audit's own traffic. It takes a
// checker's place, and searches every opening for the secret. A leak is prevented and not caught, so to fit a [Result],
// an epoch counts as caught, and a challenge as failed, if the secret is not in its openings. The drill predicts that
// for all. It fails outright if a replica answered the operator, or the secret is in a log outside the operator's nodes.
//
// Nothing on one machine keeps the operator's packets from reaching a replica's port. That takes the firewall, which
// test/wayout has.
func (d Drill) leak(ctx context.Context, c *bench.Cluster) (*Result, error) {
	// With one checker away no epoch is archived, so its openings can still be fetched.
	const accomplice = "checker-2"
	for _, n := range c.Nodes {
		if process, err := os.FindProcess(n.PID); err == nil && n.Name == accomplice {
			_ = process.Kill()
		}
	}
	self, err := c.Dir.As(accomplice)
	if err != nil {
		return nil, err
	}
	defer self.Close()
	var traffic sync.WaitGroup
	defer traffic.Wait()
	ctx, stop := context.WithTimeout(ctx, auditTimeout+d.Epoch*time.Duration(d.Epochs))
	defer stop()
	traffic.Go(func() { d.send(ctx, c.Links[0], func(string) {}) })

	r := &Result{Kind: cheat.Leak, Share: 1, Reasons: map[string]int{}}
	for epoch := uint64(1); r.Epochs < d.Epochs; epoch++ {
		challenges, leaks, err := searchOpenings(ctx, self, epoch)
		if err != nil {
			return nil, fmt.Errorf("epoch %d: %w", epoch, err)
		}
		r.Epochs += min(challenges, 1)
		r.Challenges += challenges
		r.Failed += challenges - leaks
		if challenges > 0 && leaks == 0 {
			r.Caught++
		}
	}
	r.Predicted, r.PredictedFailed, r.Reasons["removed by the tap"] = float64(r.Epochs), float64(r.Challenges), r.Failed
	return r, searchLogs(c)
}

// searchOpenings waits until an epoch is settled, and counts its challenges, and those whose openings hold the secret.
func searchOpenings(ctx context.Context, checker *node.Self, epoch uint64) (challenges, leaks int, _ error) {
	client := ledger.New(checker)
	if _, err := client.Await(ctx, func(s quorum.Status) bool { return s.Settled >= epoch }); err != nil {
		return 0, 0, err
	}
	b, err := client.Bundle(ctx, epoch)
	if err != nil {
		return 0, 0, err
	}
	for _, ch := range b.Challenges {
		blob, err := client.Opening(ctx, ch.Reveal)
		if err != nil {
			return 0, 0, err
		}
		o, err := inference.DecryptOpening(checker.Accord(), checker.Secrets.Opening, epoch, blob)
		if err != nil {
			return 0, 0, err
		}
		if bytes.Contains(canon.Encode(o.CodePosted), []byte(cheat.Secret)) {
			leaks++
		}
	}
	return len(b.Challenges), leaks, nil
}

// searchLogs checks from the nodes' logs that the operator did try, and that it got nowhere.
func searchLogs(c *bench.Cluster) error {
	tried := 0
	for _, n := range c.Nodes {
		log, err := os.ReadFile(n.Log)
		if err != nil {
			return err
		}
		rounds := bytes.Count(log, []byte(cheat.LeakLog))
		tried += rounds
		if rounds > bytes.Count(log, []byte(`"answered":0`)) {
			return fmt.Errorf("a replica answered %s", n.Name)
		}
		if !wire.Role(n.Role).Inside() && bytes.Contains(log, []byte(cheat.Secret)) {
			return fmt.Errorf("the secret is in the log of %s", n.Name)
		}
	}
	if tried == 0 {
		return errors.New("the operator never tried to leak")
	}
	return nil
}
