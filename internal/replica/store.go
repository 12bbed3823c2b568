package replica

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// This file changes the replica's store of facts. rules/facts.go says what goes in, and copy.go how facts spread.

// scrub is the task that finds damage to the store's file while memory can still repair it. It reads at most 10 MB a second.
func (b *base) scrub(ctx context.Context, state rules.State) error {
	sleep.For(ctx, 5*time.Second+time.Duration(state.View.Bytes())*100)
	damaged, err := b.store.Scrub()
	if damaged {
		b.repairs.Add(1)
	}
	return err
}

// local returns what this replica has saved, without asking the others. It may be out of date.
func (b *base) local() rules.State {
	view := b.store.View() // before the accord, which is amended before the store is
	now, running := b.clock.Running()
	return rules.State{
		View: view, Accord: b.self.Accord(), Sign: b.sign, ReadChapter: b.chapters.read, Certified: &b.certified,
		Wall: b.self.Machine.Now(), Time: now, TimeIsOld: !running, Boot: b.bootClock(),
	}
}

// await returns the first state that satisfies done. If ctx ends first, it returns the last state that it saw, and false.
func (b *base) await(ctx context.Context, state rules.State, done func(rules.State) bool) (rules.State, bool) {
	for !done(state) {
		select {
		case <-state.View.Changed():
			state = b.local()
		case <-ctx.Done():
			return state, false
		}
	}
	return state, true
}

// change applies rules to the store, in order, without syncing it. Nothing else changes the store meanwhile.
func (b *base) change(rules ...func(rules.State) kv.Txn) {
	b.store.Update(func(draft *kv.View) {
		state := b.local()
		state.View = draft
		for _, rule := range rules {
			draft.Apply(rule(state))
		}
	})
}

// save adds verified facts to the store, in order, without syncing it. It skips nil.
func (b *base) save(facts ...wire.Fact) {
	var changes []func(rules.State) kv.Txn
	readChapter := b.local().ReadAhead(facts)
	for _, f := range facts {
		if f == nil || b.options.Forget != nil && b.options.Forget(f) || !b.adopt(f) {
			continue
		}
		changes = append(changes, func(state rules.State) kv.Txn {
			state.ReadChapter = readChapter
			if state.Lacks(f) && state.OverQuota(f, b.self.Name) {
				return kv.Txn{}
			}
			return state.Save(f)
		})
		switch f.(type) {
		case *evidence.Certificate, *wire.Published:
			changes = append(changes, rules.State.Prune)
		}
	}
	if len(changes) > 0 {
		b.change(changes...)
		b.epochAge(b.local()) // This notes when a new epoch began.
	}
}

// adopt amends this node's accord if f is the certificate of an amendment. It reports false if that fails.
func (b *base) adopt(f wire.Fact) bool {
	certificate, ok := f.(*evidence.Certificate)
	if !ok || !certificate.Decides(evidence.Chain) {
		return true
	}
	var m wire.Amendment
	err := wire.Unmarshal(certificate.Value, &m)
	if err == nil {
		_, err = b.self.Adopt([]wire.Amendment{m})
	}
	if err != nil {
		b.self.Log.Error("cannot adopt a certified amendment", "reason", err)
	}
	return err == nil
}

// saveOwn syncs facts that this replica has just signed, for the others to copy. They are there to copy even if the disk is full.
func (b *base) saveOwn(facts ...wire.Fact) error {
	if err := context.Cause(b.self.Current()); err != nil || len(facts) == 0 { // An amendment may have retired the key.
		return err
	}
	b.save(facts...)
	_ = b.store.Sync() // The task copying logs the failure, and tries again.
	return nil
}

// saveExhibit signs and saves an exhibit, unless it is nil or its topic has one.
func (b *base) saveExhibit(e *evidence.Exhibit) error {
	if e == nil || b.local().HasSaved(e.Key()) {
		return nil
	}
	b.sign(e)
	return b.saveOwn(e)
}

// verifyEach calls verify for each index below n, on half of the processors.
func verifyEach(n int, verify func(i int)) {
	var verifying errgroup.Group
	verifying.SetLimit((runtime.GOMAXPROCS(0) + 1) / 2)
	for i := range n {
		verifying.Go(func() error { verify(i); return nil })
	}
	verifying.Wait()
}

func (b *base) noteProposal(proposal *evidence.Certificate) (err error) {
	b.change(func(state rules.State) (change kv.Txn) {
		change, err = state.NoteProposal(proposal)
		return change
	})
	return err
}

// bootClock returns [rules.State.Boot]. A simulated machine has none.
func (b *base) bootClock() func() time.Duration {
	if nodedisk.OnSystem(b.self) {
		return sinceBoot
	}
	return nil
}
