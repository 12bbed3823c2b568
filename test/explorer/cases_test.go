//go:build linux

package explorer

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// The parties work through cases while disks are lost and every party's key is replaced. Afterwards a new reader must
// have each statement that was confirmed, and each case's file must verify under the first terms.
func TestNoConfirmedStepOfACaseIsLost(t *testing.T) {
	longtest.Only(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 5))
		r := startRun(t, rng)
		defer r.checker.Close()
		defer r.report(seed)
		defer r.startWatching(fork(rng))()
		first, confirmed := r.Accord(), make(chan []evidence.CaseFact)
		working, stop := context.WithCancel(t.Context())
		go func() { confirmed <- r.workOnCases(working) }()
		r.rage(rng, []func(*action){(*action).replaceKeys, (*action).replaceKeys, (*action).move})
		r.checkRecovery()
		stop()
		want, got := <-confirmed, r.Reading().Cases
		if facts, err := recount.CasesSince(t.Context(), r.As("checker-0"), new(recount.Reading)); err != nil ||
			len(want) == 0 || len(facts) < len(want) {
			t.Errorf("%d statements were confirmed, and a checker reads %d: %v", len(want), len(facts), err)
		}
		for _, f := range want {
			if !got.Has(f) {
				t.Errorf("the %s of case %s is lost", f.Kind(), f.CaseID())
			}
		}
		for _, c := range got.All() {
			if _, err := evidence.VerifyCaseFile(first, c.File(r.Accord())); err != nil {
				t.Errorf("case %s: %v", c.ID, err)
			}
		}
	})
}

// workOnCases takes one case after another as far as it can, until ctx ends. It returns what the replicas confirmed.
func (r *run) workOnCases(ctx context.Context) (confirmed []evidence.CaseFact) {
	file := func(f evidence.CaseFact, signer string) bool {
		ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
		defer cancel()
		wire.Sign(r.Accord(), f, signer, r.Secrets(signer).SigningKey())
		if !sleep.For(ctx, 100*time.Millisecond) || r.Ledger().Save(ctx, f) != nil {
			return false
		}
		confirmed = append(confirmed, f)
		return true
	}
	for ctx.Err() == nil {
		q := &evidence.Question{Items: []evidence.CaseItem{{Cause: "tap-silent", Subject: "tap-0"}}, Due: time.Now()}
		office := r.Names("office")[0]
		if !file(q, office) {
			continue
		}
		reply := &evidence.Reply{Case: q.CaseID(), Number: 1}
		if file(reply, evidence.Operator) {
			file(&evidence.Opinion{Case: reply.Case, Reply: evidence.HashOf(reply)}, "checker-1")
			file(&evidence.Closure{Case: reply.Case, Reply: evidence.HashOf(reply), Explained: true}, office)
		}
	}
	return confirmed
}
