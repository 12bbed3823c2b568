//go:build linux

package explorer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
)

// recovery is how long after the last fault the cluster may take over each sign of health.
const recovery = time.Minute

// repeat runs a function again and again, until the result is called.
func (r *run) repeat(rng *rand.Rand, pause time.Duration, work func(context.Context, *rand.Rand)) (stop func()) {
	ctx, cancel := context.WithCancel(r.healthy)
	var working sync.WaitGroup
	working.Go(func() {
		for sleep.For(ctx, around(rng, pause)) {
			work(ctx, rng)
		}
	})
	return func() {
		cancel()
		working.Wait()
	}
}

// startLoad sends the soak's requests to every link. The result waits for those under way.
func (r *run) startLoad(rng *rand.Rand) (stop func()) {
	var open sync.WaitGroup
	client := &http.Client{Transport: amending{r}}
	stopSending := r.repeat(rng, 100*time.Millisecond, func(context.Context, *rand.Rand) {
		send := r.checker.Request(rng, oneOf(rng, "nano", "nano", "nano", "small"))
		link := r.Node(oneOf(rng, r.Names("tap")...)).Public
		open.Go(func() { send(r.healthy, client, link) })
	})
	stopAgent := r.repeat(r.agent, 400*time.Millisecond, func(_ context.Context, rng *rand.Rand) {
		send, link := r.checker.AgentsCall(rng), r.Node(oneOf(rng, r.Names("tap")...)).Public
		open.Go(func() { send(r.healthy, client, link) })
		if m, _ := r.Accord().Model("steady"); m != nil && rng.IntN(3) == 0 {
			steady := r.checker.SteadyCall(rng)
			open.Go(func() { steady(r.healthy, client, link) })
		}
	})
	stopOthers := r.repeat(rand.New(rand.NewPCG(1, 1)), 500*time.Millisecond, func(_ context.Context, rng *rand.Rand) {
		imitated := slices.Contains(r.flags, engineFlags()[0]) // The imitations of the model steady can only chat.
		send, link := r.checker.OtherCall(rng, !imitated), r.Node(oneOf(rng, r.Names("tap")...)).Public
		open.Go(func() { send(r.healthy, client, link) })
	})
	return func() {
		stopOthers()
		stopSending()
		stopAgent()
		open.Wait()
	}
}

// amending is a transport that brings the checker up to date before it sees an answer, which may be signed by a new key.
type amending struct{ *run }

func (t amending) RoundTrip(request *http.Request) (*http.Response, error) {
	defer t.tellAmendments()
	return t.HTTP.Transport.RoundTrip(request)
}

func (r *run) tellAmendments() {
	if a := r.Accord(); len(a.Amendments()) > r.checker.Amendments() {
		text, err := accord.Encode(a)
		if err := cmp.Or(err, r.checker.Amend(text)); err != nil {
			r.violate("the second verifier refuses an amendment: %v", err)
		}
	}
}

// startWatching keeps reading the audit, as inspectors and users would. It is no fault to get no answer.
func (r *run) startWatching(rng *rand.Rand) (stop func()) {
	stops := []func(){
		r.repeat(fork(rng), 500*time.Millisecond, func(ctx context.Context, rng *rand.Rand) { r.readEpochs(ctx, oneOf(rng, r.Names("replica")...)) }),
		r.repeat(fork(rng), 2*time.Second, func(ctx context.Context, _ *rand.Rand) { r.readFindings(ctx) }),
		r.repeat(fork(rng), time.Second, r.complain),
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

// readEpochs asks one replica about the recent epochs, and audits those that have closed.
func (r *run) readEpochs(ctx context.Context, replica string) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	epochs, err := r.Ledger().Pinned(replica).Epochs(ctx, max(r.checker.Audited(), 1), 0)
	for _, e := range epochs {
		r.sawEpoch(replica, &e)
		if e.Epoch != r.checker.Audited()+1 || !e.Drawn {
			continue
		}
		if err := r.readBundle(ctx, e.Epoch); err != nil {
			return err
		}
	}
	return err
}

func (r *run) sawEpoch(who string, e *evidence.Summary) {
	r.tellEpoch(who, e)
	if v := e.Verdicts(); e.Failures() > 0 {
		r.violate("VIOLATION P7: epoch %d has %d mismatches and %d missed reveals", e.Epoch, v.Mismatch, v.Missed)
	}
}

func (r *run) tellEpoch(who string, e *evidence.Summary) {
	v := e.Verdicts()
	r.checker.SawEpoch(who, map[string]any{
		"epoch": e.Epoch, "root": e.Root, "exchanges": e.Totals.Exchanges, "bytes": e.Totals.Bytes, "state": e.State(),
		"challenges": v.Challenges, "match": v.Match, "mismatch": v.Mismatch, "reveal_missed": v.Missed + v.Unreplayed,
	})
}

// readBundle gives the checker a drawn epoch's votes so far, and its whole bundle if it is closed.
func (r *run) readBundle(ctx context.Context, epoch uint64) error {
	asked := time.Now()
	b, err := r.Ledger().Bundle(ctx, epoch)
	if err != nil {
		return err
	}
	r.tellAmendments()
	r.tellBundle(asked, b)
	return nil
}

// tellBundle gives the checker a bundle that must have all that was known when it was asked for.
func (r *run) tellBundle(asked time.Time, b *evidence.Bundle) {
	epoch := b.Published.Seal.Epoch
	rows, closed, bases := []map[string]any{}, true, b.Draw.Bases(r.Accord(), &b.Published.Seal)
	bases = append(bases, slices.Repeat([]wire.Basis{wire.ByFollowUp}, len(b.Challenges)-len(bases))...)
	for i, c := range b.Challenges {
		votes, verdict := map[string]string{}, c.Verdict().Outcome().String()
		for _, vote := range c.Votes {
			votes[vote.Signer] = vote.Reason.Outcome().String()
		}
		rows, closed = append(rows, map[string]any{"by": bases[i].String(), "verdict": verdict, "votes": votes}), closed && verdict != "pending"
	}
	r.checker.SawChallenges(asked, epoch, rows)
	if closed && epoch <= r.checker.Audited()+1 {
		r.checker.SawBundle(asked, epoch, wire.Marshal(b))
	}
}

// readFindings makes a reading, as the console does, and checks its findings and its standing.
func (r *run) readFindings(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	asked := time.Now()
	reading, err := r.Reader().Next(ctx, r.reading)
	if err != nil {
		return err
	} else if reading.Trouble != nil {
		return reading.Trouble
	}
	r.tellAmendments()
	var rows []map[string]any
	for _, f := range reading.Findings {
		rows = append(rows, map[string]any{
			"kind": f.Kind(), "subject": f.Subject, "cause": f.Cause.String(), "detail": f.Detail(), "time": f.Time, "epoch": f.Epoch,
			"number": f.Number(), "seconds": f.Length.Seconds(),
		})
		same := func(known *evidence.Finding) bool {
			return known.Topic() == f.Topic() && bytes.Equal(known.Marshal(), f.Marshal())
		}
		if !slices.ContainsFunc(r.reading.Findings, same) {
			r.Note("finding: %s, %s: %s", f.Cause, f.Subject, f.Detail())
			r.checker.SawEvidence(f.Key(), f.Marshal())
			r.checkCause(f)
		}
	}
	r.checker.SawFindings(asked, rows)
	r.checkPast(r.reading, reading)
	if s := reading.StandingBetween(r.Accord(), time.Time{}, time.Time{}, ""); s.Overall == standing.NotCompliant {
		r.violate("VIOLATION P7: an honest operator is not compliant: %s", s.Because)
	}
	r.reading = reading
	return nil
}

// checkPast checks that a later reading has the same timesheets as an earlier one, and the same date and epoch for each
// finding.
func (r *run) checkPast(earlier, later *recount.Reading) {
	for _, was := range earlier.Observed.Timeline {
		if is := later.Observed.Timeline.At(was.Epoch); was.Certified && is != nil && is.Certified &&
			!reflect.DeepEqual(was, is) {
			r.violate("THE PAST MOVED: the timesheet %+v is now %+v", was, is)
		}
	}
	for _, was := range earlier.Findings {
		for _, is := range later.Findings {
			if is.Topic() == was.Topic() && (is.Epoch != was.Epoch || !is.Time.Equal(was.Time)) {
				r.violate("THE PAST MOVED: %s went from %v in epoch %d to %v in epoch %d", was.Key(), was.Time, was.Epoch,
					is.Time, is.Epoch)
			}
		}
	}
}

// causes lists, for some findings, the roles of which one must have been struck for the finding to be true.
var causes = map[evidence.Cause][]string{
	evidence.TapReturned:    {"tap", "replica"},
	evidence.TapSilent:      {"tap", "replica"},
	evidence.SealOverdue:    {"replica"},
	evidence.DrawOverdue:    {"office", "replica", "checker"},
	evidence.CheckerAbsent:  {"checker", "replayer", "replica"},
	evidence.VerdictOverdue: {"checker", "replayer", "replica", "vault", "tap"},
	evidence.RevealsOverdue: {"vault", "tap", "replica"},
}

func (r *run) checkCause(f *evidence.Finding) {
	r.mu.Lock()
	roles, listed := causes[f.Cause]
	possible := !listed || slices.ContainsFunc(roles, func(role string) bool { return r.touched[role] })
	r.mu.Unlock()
	if !possible {
		r.violate("FALSE FINDING: %s, though nothing has struck a %s: %s", f.Cause, strings.Join(roles, " or a "), f.Detail())
	}
}

// complain complains of a true receipt, which must never be called missing.
func (r *run) complain(ctx context.Context, _ *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	receipt, err := evidence.ParseReceipt(r.checker.SomeReceipt())
	if err != nil { // no client has one yet
		return
	}
	if status, err := r.Ledger().Complain(ctx, receipt.Release); err == nil && status.State == ledger.Missing {
		r.violate("VIOLATION P1: the replicas call a true receipt missing: record %d of lane %v", receipt.Release.Index, receipt.Release.Lane)
	}
}

// unsettled returns an error if one of some nodes is down, or will be restarted to take up an amendment.
func (r *run) unsettled(names []string) error {
	for _, name := range names {
		self, entry := r.Self(name), r.Node(name)
		if self == nil {
			return fmt.Errorf("%s is down", name)
		}
		if own := self.Node(); self.Current().Err() != nil || own.Key != entry.Key || own.Addr != entry.Addr || own.Public != entry.Public {
			return fmt.Errorf("%s still has its old key or address", name)
		}
	}
	return nil
}

// unready returns an error unless some nodes are all ready, and know of every amendment.
func (r *run) unready(names []string) error {
	err := r.unsettled(names)
	for _, name := range names {
		if why := r.Ready(name); why != nil {
			err = cmp.Or(err, fmt.Errorf("%s is not ready: %w", name, why))
		} else if self := r.Self(name); self == nil || self.Accord().Version() != r.Accord().Version() {
			err = cmp.Or(err, fmt.Errorf("%s has missed an amendment", name))
		}
	}
	return err
}

// await fails the run unless a check passes in time.
func (r *run) await(what string, check func() error) {
	var err error
	if !bubble.Within(recovery, func() bool { err = check(); return err == nil || r.healthy.Err() != nil }) {
		r.violate("NO RECOVERY: after %v it is not so that %s: %v", recovery, what, err)
	}
}

// checkRecovery checks that the cluster needs nobody's help once the faults are over.
func (r *run) checkRecovery() {
	r.await("every node is ready", func() error { return r.unready(r.Names()) })
	r.await("every link serves", func() error {
		r.HTTP.CloseIdleConnections() // a failover may have led one to another tap
		for _, tap := range r.Names("tap") {
			if a := r.Post(tap, bubble.Request("Are you there?", 5, false)); !a.Whole() {
				return fmt.Errorf("%s answers %d %s", tap, a.Status, a.Response)
			}
		}
		return nil
	})
	r.awaitAudit()
	r.await("tapseal status calls everything well", func() (err error) {
		for _, line := range r.Status() {
			if line.State != health.OK {
				err = errors.Join(err, fmt.Errorf("%s is %s: %s", line.Name, line.State, line.Detail))
			}
			if line.State == health.Slow && strings.HasPrefix(line.Name, "engine ") {
				r.note("%s was slow, so it gets new requests", line.Name)
				r.askEngines()
			}
		}
		return err
	})
}

// askEngines gives every engine some requests. Status judges an engine by its latest answers, which may be from the storm.
func (r *run) askEngines() {
	var asking sync.WaitGroup
	for _, tap := range r.Names("tap") {
		for i := range 12 {
			asking.Go(func() { r.Post(tap, steadyRequest(fmt.Sprint(i, r.Elapsed()), 5)) })
		}
	}
	asking.Wait()
}

// awaitAudit waits until the checker has audited everything that has been released.
func (r *run) awaitAudit() {
	var last uint64
	r.await("the audit catches up", func() error {
		status, err := r.Ledger().Status(r.healthy)
		if err != nil {
			return err
		}
		last = cmp.Or(last, status.Sealed+2)
		if r.checker.Audited() < last {
			return fmt.Errorf("epoch %d is not closed, and the ledger says %+v", r.checker.Audited()+1, status)
		}
		return nil
	})
}

// checkCalm checks that the faults do not spoil a later period.
func (r *run) checkCalm() {
	r.await("coverage holds over a recent period", func() error {
		from := time.Now()
		r.awaitAudit()
		s, _, err := r.Reader().Judge(r.healthy, from, time.Time{})
		if err == nil && s.Claims.Coverage.State != standing.Holds {
			return fmt.Errorf("the standing is %s: %s", s.Overall, s.Claims.Coverage.Because)
		}
		return err
	})
}

// retired returns the nodes that amendments have removed.
func (r *run) retired() (names []string) {
	for _, n := range r.Accord().Retirements() {
		names = append(names, n.Name)
	}
	return names
}

// checkRetired checks that every node whose retirement has begun exits. A vault first stays until the last epoch in which
// an exchange that it stored can end, so its time to exit starts when that epoch is closed, or should have been.
func (r *run) checkRetired() {
	a, epoch := r.Accord(), r.checker.Audited()
	begun := slices.DeleteFunc(slices.Clone(a.Retirements()), func(n wire.Retirement) bool { return n.From > epoch })
	r.await("every retired tap and gateway has exited", func() error {
		for _, n := range begun {
			if n.Role != wire.Vault && r.Self(n.Name) != nil {
				return fmt.Errorf("%s still runs", n.Name)
			}
		}
		return nil
	})
	for _, n := range begun {
		// The stay is counted in epochs when the vault retires, so later amendments can stretch or shrink it.
		then := a.InForce(n.From).Policy
		last := n.From + uint64((then.MaxAge.Duration+wire.CancelTime+then.Silence.Duration)/then.Epoch.Duration)
		left := time.Duration(last-min(last, r.checker.Audited())) * a.Latest().Policy.Epoch.Duration
		bubble.Within(left, func() bool { return r.Self(n.Name) == nil || r.checker.Audited() >= last })
		r.await(n.Name+" has exited", func() error {
			if r.Self(n.Name) != nil {
				return fmt.Errorf("it must stay until epoch %d, and the audit has reached %d", last, r.checker.Audited())
			}
			return nil
		})
	}
}

// checkEnding checks what can be said only once the load and the watchers have stopped.
func (r *run) checkEnding() {
	stop := r.startWatching(rand.New(rand.NewPCG(0, 0)))
	r.await("every receipt's record is in an epoch", r.checker.Unplaced)
	r.await("every gap has its finding", func() error { return r.checker.Unexplained(r.retired()...) })
	r.checkRetired()
	stop()
	for _, replica := range r.Names("replica") {
		r.await(replica+" lists every epoch", func() error {
			epochs, err := r.Ledger().Pinned(replica).Epochs(r.healthy, 1, 0)
			for _, e := range epochs {
				r.sawEpoch(replica, &e)
			}
			if err == nil && uint64(len(epochs)) < r.checker.Audited() {
				return fmt.Errorf("it has %d", len(epochs))
			}
			return err
		})
	}
	r.await("a new reader finds every finding", func() error {
		r.reading = new(recount.Reading)
		return r.readFindings(r.healthy)
	})

	log := r.Log()
	if i := strings.Index(log, "confirmed data is lost"); i >= 0 {
		line, _, _ := strings.Cut(log[strings.LastIndex(log[:i], "\n")+1:], "\n")
		r.violate("DATA LOST: %s", line)
	}
	r.checker.SawBytes("the log", []byte(log))
	for _, name := range r.Names("replica", "office") {
		files, _ := r.Disk(name).List()
		for _, file := range files {
			size, _ := r.Disk(name).Size(file)
			data := make([]byte, min(size, 1<<20)) // the rest of a longer one is a journal's zeros
			_ = r.Disk(name).Read(file, 0, data)
			r.checker.SawBytes(file+" on "+name, data)
		}
	}
	if r.checker.Count("challenges") == 0 || r.checker.Count("padded bytes traced from a receipt to a draw") == 0 {
		r.violate("the run checked no challenge, or no receipt")
	}
}
