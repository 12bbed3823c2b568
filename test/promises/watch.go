//go:build linux

package promises

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/test/promises/rig"
	"github.com/tapseal/tapseal/test/promises/verify"
)

// watch keeps asking every replica and the office, until ctx ends. It is no fault for them not to answer.
func (r *run) watch(ctx context.Context, watching *sync.WaitGroup) {
	every := func(pause time.Duration, do func(context.Context)) {
		watching.Go(func() {
			for sleep(ctx, pause/2+rand.N(pause)) {
				do(ctx)
			}
		})
	}
	for _, n := range r.rig.Role("replica") {
		every(r.Poll, func(ctx context.Context) {
			if from := max(r.history.audited(), 4) - 3; rand.N(40) > 0 {
				r.askEpochs(ctx, n.Name, from)
			} else {
				r.askEpochs(ctx, n.Name, 1)
			}
		})
	}
	every(r.Poll*2/3, r.askChallenges)
	every(r.Poll*5/6, r.askUnpublished)
	every(time.Second, r.askOffice)
	every(time.Second, r.askReplicasForLoss)
	every(3*time.Second, r.askFindings)
	every(4*time.Second, func(ctx context.Context) { r.askStanding(ctx) })
	every(r.Poll*5/6, r.complain)
	every(r.Poll+2*time.Second, r.workOnCase)
	every(30*time.Millisecond, r.gatherBlobs)
	if r.upHas("--policy=hold=") {
		every(followUpEvery, r.followUp)
	}
	if r.Liar != "" {
		every(2*time.Second, r.watchAsNewReader)
	}
	every(100*time.Millisecond, r.auditNext)
}

// unheard returns an error while some watcher has not yet had anything to check.
// A short run on a busy machine could otherwise end without having tested much.
func (r *run) unheard() (err error) {
	sizes := "sizes of pieces compared with what a client got"
	if r.accord.Scheduled() { // no client sees a piece
		sizes = "receipts checked against the schedule"
	}
	for _, what := range []string{
		"reports by the office", "reports of challenges", "complaints that were rightly dismissed",
		"padded bytes traced from a receipt to a draw", "openings compared with what a client sent and got",
		"whole answers with reasoning", "whole answers with a tool call", sizes,
	} {
		err = errors.Join(err, unless(r.total(what) > 0, "there are no %s", what))
	}
	for _, path := range paths {
		err = errors.Join(err, unless(r.total("whole answers from "+path) > 0, "%s has given no answer", path))
	}
	return err
}

// commandLimit is how long a command is given to answer.
const commandLimit = 30 * time.Second

// ask runs a command that prints an object a line, and says whether it succeeded.
func ask[Row any](ctx context.Context, r *run, stdin []byte, args ...string) (rows []Row, ok bool) {
	return askFrom[Row](ctx, r, r.Dir, stdin, args...)
}

// askFrom is like ask, for a reader whose accord, keys and cache are in dir.
func askFrom[Row any](ctx context.Context, r *run, dir string, stdin []byte, args ...string) (rows []Row, ok bool) {
	rows, err := rowsOf[Row](ctx, r, dir, stdin, args...)
	return rows, err == nil
}

// rowsOf is like askFrom, and says why the command failed.
func rowsOf[Row any](ctx context.Context, r *run, dir string, stdin []byte, args ...string) (rows []Row, _ error) {
	ctx, cancel := context.WithTimeout(ctx, commandLimit)
	defer cancel()
	stdout, stderr, exit := r.rig.Ask(ctx, stdin, append(args, "--json", "--dir", dir)...)
	r.checkText("the output of tapseal "+args[0], append(stderr, stdout...))
	for line := range bytes.Lines(stdout) {
		var row Row
		if err := json.Unmarshal(line, &row); err != nil && exit == 0 {
			r.violate("commands", "tapseal %v printed %.200q", args, line)
		}
		rows = append(rows, row)
	}
	if exit == 1 && args[0] != "receipt" {
		r.violate("commands", "tapseal %v found something unsound: %s", args, stderr)
	}
	return rows, unless(exit == 0 || exit == 1 && args[0] == "receipt",
		"tapseal %v ended with status %d: %s", args, exit, bytes.TrimSpace(stderr))
}

func (r *run) askEpochs(ctx context.Context, replica string, from uint64) bool {
	asked := time.Now()
	rows, ok := ask[epochRow](ctx, r, nil, "epochs", "--replica", replica, "--from", fmt.Sprint(from))
	if !ok {
		return false
	}
	if useless, noMajority := r.absences.useless(asked, time.Now(), ""); noMajority || useless[replica] {
		r.violate("catch-up", "%s, asked at %s, answered though none of %v can have voted or answered", replica, stamp(asked), useless)
	}
	if replica != lyingReplica || !r.liar.lying.Load() {
		r.history.sawEpochs(replica, asked, from, rows)
		return true
	}
	for _, row := range rows { // Whoever asks only the liar may be told too little, but nothing false.
		r.history.sawSummary(replica, row)
	}
	return true
}

// askChallenges asks about an epoch that is being judged, or was lately.
func (r *run) askChallenges(ctx context.Context) {
	if n := min(r.history.published(time.Now()), max(r.history.audited(), 1)+rand.N[uint64](3)); n > 0 {
		r.askChallengesOf(ctx, n)
	}
}

// loneVotes counts the reports that could have shown a verdict from one vote.
const loneVotes = "reports of a challenge with one vote"

func (r *run) askChallengesOf(ctx context.Context, n uint64) bool {
	asked := time.Now()
	rows, ok := ask[challengeRow](ctx, r, nil, "challenges", "--epoch", fmt.Sprint(n))
	if ok {
		r.count("reports of challenges", 1)
		r.history.sawChallenges(asked, n, rows)
		if slices.ContainsFunc(rows, func(row challengeRow) bool { return len(row.Votes) == 1 }) {
			r.count(loneVotes, 1)
		}
	}
	return ok
}

// askUnpublished looks for challenges of an epoch that is still not published afterwards.
func (r *run) askUnpublished(ctx context.Context) {
	n := fmt.Sprint(r.history.published(time.Now()) + 1)
	if rows, _ := ask[challengeRow](ctx, r, nil, "challenges", "--epoch", n); len(rows) > 0 {
		if epochs, ok := ask[epochRow](ctx, r, nil, "epochs", "--from", n); ok && len(epochs) == 0 {
			r.violate("P3", "epoch %s has challenges, and is not published", n)
		}
	}
}

func (r *run) askFindings(ctx context.Context) {
	asked := time.Now()
	if rows, ok := ask[findingRow](ctx, r, nil, "findings"); ok {
		r.history.sawFindings(asked, rows)
	}
}

func (r *run) page(ctx context.Context, path string) ([]byte, bool) {
	return r.pageOf(ctx, r.rig.Console, path)
}

func (r *run) pageOf(ctx context.Context, console, path string) ([]byte, bool) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, "GET", console+path, nil)
	request.Header.Set("Authorization", "Bearer "+rig.Token)
	response, err := r.clients[0].Do(request)
	if err != nil {
		return nil, false
	}
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	r.checkText("the console's "+path, page)
	return page, err == nil && response.StatusCode == http.StatusOK
}

// askOffice checks what the office reports, which may be out of date but must not be wrong.
func (r *run) askOffice(ctx context.Context) {
	if page, ok := r.page(ctx, "/checkpoint"); ok {
		if n, root, err := r.accord.Checkpoint(string(page)); err != nil {
			r.violate("P2", "the office's checkpoint %q: %v", page, err)
		} else {
			r.history.sawCheckpoint("the office's checkpoint", n, root)
		}
	}
	var list struct{ Epochs []epochRow }
	if page, ok := r.page(ctx, "/api/v1/epochs?limit=8"); ok && json.Unmarshal(page, &list) == nil {
		r.count("reports by the office", 1)
		for _, row := range list.Epochs {
			r.history.sawSummary("the office", row)
		}
	}
	var overview struct{ Standing, Because string }
	if page, ok := r.page(ctx, "/api/v1/overview?period=all"); ok && json.Unmarshal(page, &overview) == nil {
		r.count("standings: "+overview.Standing, 1)
		if overview.Standing == "not-compliant" && !r.Cheat && !r.Withhold {
			r.violate("P7", "the office says that an honest operator is not in compliance: %s", overview.Because)
		}
	}
	r.page(ctx, []string{"/", "/api/v1/findings", fmt.Sprint("/api/v1/epochs/", r.history.audited())}[rand.N(3)])
	err := unready(r.rig.Role("office"))
	if err != nil && strings.Contains(err.Error(), "contradicts") && !r.majorityLost.Load() {
		r.violate("P2", "%v", err)
	}
}

// askReplicasForLoss checks that none has stopped for good. One that holds a second root does, and then shows it to nobody.
func (r *run) askReplicasForLoss(context.Context) {
	err := unready(r.rig.Role("replica"))
	if err != nil && strings.Contains(err.Error(), "history is lost") && !r.majorityLost.Load() {
		r.violate("P2", "%v", err)
	}
}

// complain files a complaint about a valid receipt, new or old. The replicas must never call it missing.
func (r *run) complain(ctx context.Context) {
	receipt := r.answers.someReceipt()
	if receipt == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	stdout, stderr, exit := r.rig.Ask(ctx, nil, "receipt", "complain", "--console", r.rig.Console, receipt)
	if exit == 0 {
		r.count("complaints that were rightly dismissed", 1)
	} else if exit == 1 {
		r.violate("P7", "a complaint about the true receipt %s was upheld: %s%s", receipt, stdout, stderr)
	}
}

// checkLaneEnds asks, in a calm, whether each lane still has the last record that a client has a receipt for.
// The bundles show that too, but there are no more of them once a record that was sealed has been lost.
// A lane that gets no answer is asked about again at the next call.
func (r *run) checkLaneEnds(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	for lane, x := range r.answers.takeFurthest() {
		stdout, _, exit := r.rig.Ask(ctx, nil, "receipt", "complain", "--console", r.rig.Console, x.receipt)
		if exit == 0 {
			r.count("lanes that still had their last released record", 1)
		} else if exit == 1 {
			r.violate("P1", "a client has a receipt for record %d of lane %v, and the replicas say: %s", x.release.Index, lane, stdout)
		} else {
			r.answers.putBack(x)
		}
	}
}

// checkFindings checks, in a calm, the signed evidence of every finding, again whenever more facts have changed it.
func (r *run) checkFindings(ctx context.Context) {
	folder := r.rig.Scratch("findings")
	defer os.RemoveAll(folder)
	r.await(ctx, "findings can be exported", func() error {
		_, ok := ask[findingRow](ctx, r, nil, "findings", "--evidence", folder)
		return unless(ok, "tapseal findings fails")
	})
	files, _ := os.ReadDir(folder)
	for _, file := range files {
		data, _ := os.ReadFile(filepath.Join(folder, file.Name()))
		was := r.evidence[file.Name()]
		r.evidence[file.Name()] = sha256.Sum256(data)
		if was != r.evidence[file.Name()] {
			r.count("findings whose evidence was checked", 1)
			r.checkText(file.Name(), data)
			if err := r.accord.Finding(data); err != nil {
				r.violate("findings", "%s: %v: %x", file.Name(), err, data)
			}
		}
	}
}

// A calm waits for the soak's own audit. So the timeline shows each step of that which takes longer than noteworthy.
const noteworthy = 5 * time.Second

// With one export at a time, a busy machine's audit never catches up with epochs of two seconds.
const exportsAtOnce = 6

// auditNext audits the next few epochs that are closed.
func (r *run) auditNext(ctx context.Context) {
	var exporting sync.WaitGroup
	var checks [exportsAtOnce]func() bool
	first := r.history.audited() + 1
	for i := uint64(0); i < exportsAtOnce && r.history.isClosed(first+i); i++ {
		exporting.Go(func() { checks[i] = r.export(ctx, first+i) })
	}
	exporting.Wait()
	for _, check := range checks {
		if check == nil || !check() {
			return
		}
	}
}

// audit exports and checks the bundle of a closed epoch, and reports whether it could be had.
func (r *run) audit(ctx context.Context, n uint64) bool { return r.export(ctx, n)() }

// export is the first half of audit, and returns the second.
func (r *run) export(ctx context.Context, n uint64) (check func() bool) {
	asked, file := time.Now(), filepath.Join(r.Dir, fmt.Sprintf("epoch-%d-%d.bundle", n, rand.Uint32()))
	ctx, cancel := context.WithTimeout(ctx, commandLimit)
	defer cancel()
	_, stderr, exit := r.rig.Ask(ctx, nil, "export", "--dir", r.Dir, "--epoch", fmt.Sprint(n), "--out", file)
	if took := time.Since(asked); took > noteworthy {
		r.note("exporting epoch %d took %v, and ended with status %d: %.200s", n, took, exit, bytes.TrimSpace(stderr))
	}
	data, _ := os.ReadFile(file)
	os.Remove(file)
	return func() bool {
		began := time.Now()
		if exit == 0 && !r.checkBundle(asked, n, file, data) {
			os.WriteFile(file, data, 0o644) // for whoever traces the violation
		}
		if took := time.Since(began); took > noteworthy {
			r.note("the soak itself took %v to check epoch %d", took, n)
		}
		return exit == 0
	}
}

// checkBundle takes the bundle of a closed epoch, and reports whether it is sound.
func (r *run) checkBundle(asked time.Time, n uint64, file string, data []byte) bool {
	r.checkText(file, data)
	b, err := r.accord.Bundle(data)
	if err == nil && b.Epoch == n {
		r.checkOpenings(b)
		r.history.sawBundle(asked, b)
		r.history.checkOrdersKept(r.accord)
		return true
	}
	promise := "P2"
	if errors.Is(err, verify.ErrDraw) {
		promise = "P3"
	} else if errors.Is(err, verify.ErrVerdict) {
		promise = "P4"
	}
	r.violate(promise, "%s: %v", file, err)
	r.history.skip(n)
	return false
}

// checkOldEvidence checks, in a calm, that receipts and some old bundles can still be had and have not changed.
func (r *run) checkOldEvidence(ctx context.Context) {
	for range min(5, r.history.audited()) {
		r.auditAgain(ctx, 1+rand.N(r.history.audited()))
	}
	r.checkLateVotes(ctx)
	kept, epochs := r.history.takeKept()
	type receiptRow struct {
		Status string
		Epoch  uint64
	}
	var rows []receiptRow
	r.await(ctx, "receipts can be checked", func() error {
		dir := r.Dir
		if r.roster != nil && rand.N(2) == 0 { // which must find each receipt's site
			dir = r.roster.dir
		}
		for batch := range slices.Chunk(kept[len(rows):], 1000) { // A long round has too many for one commandLimit.
			var lines bytes.Buffer
			for _, x := range batch {
				json.NewEncoder(&lines).Encode(map[string]any{"request": x.body, "response": x.response, "receipt": x.receipt})
			}
			got, _ := askFrom[receiptRow](ctx, r, dir, lines.Bytes(), "receipt", "verify", "-")
			if len(got) != len(batch) {
				return fmt.Errorf("tapseal receipt verify gives %d lines for %d", len(got), len(batch))
			}
			rows = append(rows, got...)
		}
		return nil
	})
	for i, row := range rows {
		r.count("receipts that the replicas call "+row.Status, 1)
		switch age := time.Since(kept[i].sent); {
		case row.Status == "sealed" && (epochs[i] == 0 || row.Epoch == epochs[i]):
		case row.Status == "committed" && epochs[i] == 0:
		case row.Status == "expired" && age > receiptWindow:
		case row.Status == "unproven" && age > receiptWindow && r.accord.KeyIsReplaced(kept[i].signed): // A thief may have it.
		default:
			r.violate("P1", "the receipt for %v, %v old and of epoch %d, is %+v", kept[i], age, epochs[i], row)
		}
	}
}

// checkLateVotes asks, in a calm, for the votes that bundles lacked.
func (r *run) checkLateVotes(ctx context.Context) {
	for _, n := range r.history.doubted() {
		r.await(ctx, "challenges can be listed", func() error {
			return unless(r.askChallengesOf(ctx, n), "those of epoch %d cannot", n)
		})
	}
}

func (r *run) auditAgain(ctx context.Context, n uint64) bool {
	return r.await(ctx, "evidence is kept", func() error { return unless(r.audit(ctx, n), "epoch %d cannot be exported", n) })
}

// checkEnding checks what can only be said once the load has stopped.
func (r *run) checkEnding(ctx context.Context) {
	r.await(ctx, "every released frame is in an epoch", r.history.unplaced)
	r.await(ctx, "every gap has its finding", r.history.unexplained)
	r.checkOldEvidence(ctx)
	r.checkFindings(ctx)
	r.checkDossier(ctx, r.Dir, "accord.toml")
	r.await(ctx, "the cases can be listed", func() error {
		_, ok := r.askCases(ctx)
		return unless(ok, "tapseal case list fails")
	})
	for _, n := range r.rig.Role("replica") {
		chapters, _ := filepath.Glob(filepath.Join(n.Data, "history", "*.facts"))
		r.count("chapters on the replicas' disks", len(chapters))
		r.await(ctx, "every replica answers", func() error { return unless(r.askEpochs(ctx, n.Name, 1), "%s does not", n) })
	}
	var auditing sync.WaitGroup
	for i, last := uint64(1), r.history.audited(); i <= exportsAtOnce; i++ {
		auditing.Go(func() {
			for n := i; n <= last && r.auditAgain(ctx, n); n += exportsAtOnce {
			}
		})
	}
	auditing.Wait()
	r.checkLateVotes(ctx)
	if r.Liar != "" {
		r.checkAllIsKept(ctx)
	}
	if r.Cheat && ctx.Err() == nil && (r.total("challenges: mismatch") == 0 || r.checkerLies() && r.total("findings: dissented") == 0) {
		r.violate("cheats", "the cheating link or the lying checker was never caught")
	}
	if r.Withhold && ctx.Err() == nil && r.total("challenges: reveal-missed") == 0 {
		r.violate("cheats", "no withheld opening was missed")
	}
	for _, n := range r.rig.Role("replica", "vault") {
		n.End(syscall.SIGTERM)
		if out, _, exit := r.rig.Ask(ctx, nil, "fsck", "--json", "--accord", filepath.Join(r.Dir, "accord.toml"), n.Data); exit != 0 && ctx.Err() == nil && (exit != 1 || !onlySamples(out)) {
			r.violate("repair", "%s is still damaged: %s", n, out)
		}
	}
}

// onlySamples reports whether fsck found damage in a vault's samples alone. One that has no verdict yet has no other copy to be repaired from.
func onlySamples(out []byte) bool {
	var parts []string
	for line := range bytes.Lines(out) {
		var row struct {
			Part     string
			Problems []string
		}
		if json.Unmarshal(line, &row) == nil && len(row.Problems) > 0 {
			parts = append(parts, row.Part)
		}
	}
	return slices.Equal(parts, []string{"samples"})
}
