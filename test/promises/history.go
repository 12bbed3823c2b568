//go:build linux

package promises

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/test/promises/verify"
)

// A history is everything that the cluster has reported. Each method checks one new report against it.
//
// Reports overlap in time, so each item is kept with the time when it was first heard. A report that
// was requested after that time must include the item. One that was requested earlier need not.
type history struct {
	*recorder
	cheat, withhold, checkerLies bool // as in Config

	mayGiveUp atomic.Bool // some openings have been destroyed, and their epochs are not yet audited

	mu       sync.Mutex
	epochs   map[uint64]*epoch
	logRoots map[uint64]verify.Hash // by the epoch log's size
	last     verify.Seal            // of the last bundle that was audited
	lanes    map[verify.Lane]*lane
	findings map[findingName]seenFinding
	kept     []*exchange // some whole exchanges, to be asked about later

	opened    map[reserve]uint64 // the epoch that opened each
	ordered   map[reserve]bool   // those whose orders were confirmed, and that no audited epoch has opened
	caseSteps []string           // as [caseRow.steps] names them

	unsealed []delivery // those that are in no audited epoch
	cutAfter time.Time  // the last audited epoch was cut later than this
}

type epoch struct {
	heard, heardClosed time.Time
	root               string
	closed             epochRow
	challenges         []challenge

	archived      map[vote]bool // the votes of a bundle that lacked some, which only the archived one may
	heardArchived time.Time
	doubted       time.Time // when a bundle last lacked votes, unless they have been listed since
}

type vote struct {
	challenge int
	checker   string
}

type challenge struct {
	by      string
	verdict heard
	votes   map[string]heard
}

type heard struct {
	what string
	when time.Time
}

// A lane is the frames that clients hold receipts for, and the parts that audited epochs hold.
type lane struct {
	frames    map[uint64]*frame
	unplaced  map[uint64]uint64 // released bytes, with their padding, by the index of a frame that is in no part yet
	parts     []part
	scheduled bool // its receipts are for ticks, and its released bytes have no padding
}

type frame struct {
	pieces uint32
	root   verify.Hash

	released uint32 // the sum of the sizes in leaves
	leaves   []leaf // those that clients hold receipts for

	opened map[verify.Hash]int // the leaf of each exchange that has been opened, by its salt
}

type part struct {
	verify.Entry
	epoch    uint64
	released uint64
}

type epochRow struct {
	Epoch, Exchanges, Bytes     uint64
	Root, State                 string
	Challenges, Match, Mismatch int
	Missed                      int `json:"reveal_missed"`
}

type challengeRow struct {
	By, Verdict string
	Votes       map[string]string
}

type findingRow struct {
	Kind, Subject, Cause, Detail string
	Time                         time.Time
	Epoch, Number                uint64
	Seconds                      float64
}

type findingName struct {
	cause, subject string
	number         uint64
}

// A seenFinding is the fullest version of a finding so far, and when that was first seen.
type seenFinding struct {
	findingRow
	first, changed time.Time
}

// keeps reports whether a row says all that an earlier version of its finding did. More facts can lengthen a finding, and raise
// its counts. They can also show that a gap was probed, or that a checker went wrong on an earlier challenge.
func (f findingRow) keeps(earlier findingRow) bool {
	counts := func(f findingRow) []string { return number.FindAllString(uncounted.ReplaceAllString(f.Detail, ""), -1) }
	words := func(f findingRow) string {
		return number.ReplaceAllString(uncounted.ReplaceAllString(f.Detail, ""), "")
	}
	atLeast := func(x, y string) bool { return len(x) > len(y) || len(x) == len(y) && x >= y }
	const unprobed = "no probe tested the link"
	detail := words(f) == words(earlier) && slices.EqualFunc(counts(f), counts(earlier), atLeast) ||
		strings.Contains(earlier.Detail, unprobed) && !strings.Contains(f.Detail, unprobed)
	return f.Kind == earlier.Kind && detail && f.Seconds >= earlier.Seconds &&
		f.Epoch == earlier.Epoch && f.Time.Equal(earlier.Time)
}

var (
	number    = regexp.MustCompile(`[0-9]+`)
	uncounted = regexp.MustCompile(`[0-9][0-9.hm]*s\b|challenge [0-9]+`)
)

func newHistory(r *recorder, accord verify.Hash) *history {
	return &history{
		recorder: r, last: verify.Seal{Root: accord}, logRoots: map[uint64]verify.Hash{},
		epochs: map[uint64]*epoch{}, lanes: map[verify.Lane]*lane{}, findings: map[findingName]seenFinding{},
		opened: map[reserve]uint64{}, ordered: map[reserve]bool{},
	}
}

func (h *history) lock() (unlock func()) {
	h.mu.Lock()
	return h.mu.Unlock
}

// published returns the last epoch that was known, before a time, to be published.
func (h *history) published(before time.Time) (last uint64) {
	defer h.lock()()
	for n, e := range h.epochs {
		if e.heard.Before(before) {
			last = max(last, n)
		}
	}
	return last
}

func (h *history) audited() uint64 {
	defer h.lock()()
	return h.last.Epoch
}

func (h *history) isClosed(n uint64) bool {
	defer h.lock()()
	return h.epochs[n] != nil && !h.epochs[n].heardClosed.IsZero()
}

// sawCheckpoint takes the root of the epoch log at size n, which must be the one that epoch n's bundle gives.
// An epoch may never get a bundle, so it must also be the root of the log of the roots that have been reported.
func (h *history) sawCheckpoint(who string, n uint64, root verify.Hash) {
	defer h.lock()()
	h.logRoot(who, n, root)
	var roots [][]byte
	for e := h.epochs[1]; e != nil; e = h.epochs[uint64(len(roots))+1] {
		root, _ := hex.DecodeString(e.root) // a root that is not hexadecimal fails the comparison below
		roots = append(roots, root)
	}
	if size := min(n, uint64(len(roots))); size > h.last.Epoch {
		if seen, known := h.logRoots[size]; known && seen != verify.LogRoot(roots[:size]) {
			h.violate("P2", "the epoch log of size %d has the root %x, and the epochs' roots give another", size, seen)
		}
	}
}

func (h *history) logRoot(who string, n uint64, root verify.Hash) {
	h.count("reports of a root", 1)
	if was, known := h.logRoots[n]; known && was != root {
		h.violate("P2", "%s says that the epoch log of size %d has the root %x, and it had %x", who, n, root, was)
	}
	h.logRoots[n] = root
}

func (h *history) root(who string, n uint64, root string) *epoch {
	h.count("reports of a root", 1)
	e := h.epochs[n]
	if e == nil {
		e = &epoch{heard: time.Now(), root: root}
		h.epochs[n] = e
		h.note("%s: epoch %d has the root %.16s", who, n, root)
	}
	if e.root != root {
		h.violate("P2", "%s says that epoch %d has the root %s, and it had %s", who, n, root, e.root)
	}
	return e
}

// sawEpochs takes a list of all published epochs from some number on.
func (h *history) sawEpochs(who string, asked time.Time, from uint64, rows []epochRow) {
	if known := h.published(asked); from+uint64(len(rows)) <= known {
		h.violate("P2", "%s, asked at %s, knows %d epochs from %d on, and epoch %d was published", who, stamp(asked), len(rows), from, known)
	}
	defer h.lock()()
	for i, row := range rows {
		if row.Epoch != from+uint64(i) {
			h.violate("P2", "%s lists epoch %d in place of %d", who, row.Epoch, from+uint64(i))
		}
		h.summary(who, asked, row)
	}
}

// sawSummary takes a report that may be of any age.
func (h *history) sawSummary(who string, row epochRow) {
	defer h.lock()()
	h.summary(who, time.Time{}, row)
}

func (h *history) summary(who string, asked time.Time, row epochRow) {
	e := h.root(who, row.Epoch, row.Root)
	switch closed := row.State == "closed"; {
	case closed && row.Match+row.Mismatch+row.Missed != row.Challenges:
		h.violate("P3", "%s says that an epoch is closed, with verdicts lacking: %+v", who, row)
	case closed && e.heardClosed.IsZero():
		e.closed, e.heardClosed = row, time.Now()
		h.note("%s: epoch %d is closed with %d match, %d mismatch, %d missed", who, row.Epoch, row.Match, row.Mismatch, row.Missed)
	case !e.heardClosed.IsZero() && (closed || e.heardClosed.Before(asked)) && row != e.closed:
		h.violate("P4", "%s says %+v, and it was %+v", who, row, e.closed)
	}
}

// sawChallenges takes all the challenges of a published epoch, or none if it is not drawn.
func (h *history) sawChallenges(asked time.Time, n uint64, rows []challengeRow) {
	defer h.lock()()
	for _, v := range h.challenges(asked, n, rows) {
		h.violate("P4", "the vote of %s on challenge %d/%d is gone", v.checker, n, v.challenge)
	}
	if e := h.epochs[n]; !asked.Before(e.doubted) {
		e.doubted = time.Time{}
	}
}

// bundleVotes takes a bundle's challenges. The archived bundle leaves out third votes that came too late for it, and
// never changes. Those votes must still be listed with the challenges, so their epoch is doubted until they are.
func (h *history) bundleVotes(asked time.Time, n uint64, rows []challengeRow) {
	e, has, lacking := h.epochs[n], map[vote]bool{}, h.challenges(asked, n, rows)
	for i, row := range rows {
		for checker := range row.Votes {
			has[vote{i, checker}] = true
		}
	}
	if e.archived != nil && e.heardArchived.Before(asked) && !maps.Equal(has, e.archived) {
		h.violate("P4", "epoch %d's archived bundle had %d votes, and now has other %d", n, len(e.archived), len(has))
	}
	if len(lacking) == 0 {
		return
	}
	e.doubted = time.Now()
	if e.archived == nil {
		e.archived, e.heardArchived = has, time.Now()
		h.count("votes that came too late for their bundle", len(lacking))
		h.note("the bundle of epoch %d lacks %d votes", n, len(lacking))
	}
}

// doubted returns the epochs whose challenges must be listed again, to show that no vote is lost.
func (h *history) doubted() (epochs []uint64) {
	defer h.lock()()
	for n, e := range h.epochs {
		if !e.doubted.IsZero() {
			epochs = append(epochs, n)
		}
	}
	return epochs
}

// challenges returns the votes that the rows lack, though they were known before the rows were asked for.
func (h *history) challenges(asked time.Time, n uint64, rows []challengeRow) (lacking []vote) {
	e := h.epochs[n]
	if e.challenges == nil {
		for _, row := range rows {
			e.challenges = append(e.challenges, challenge{by: row.By, verdict: heard{"pending", time.Now()}, votes: map[string]heard{}})
		}
	}
	if len(rows) != len(e.challenges) {
		if len(rows) > 0 || e.challenges[0].verdict.when.Before(asked) {
			h.violate("P3", "epoch %d has %d challenges, and had %d", n, len(rows), len(e.challenges))
		}
		return nil
	}
	for i, row := range rows {
		c, agreeing := &e.challenges[i], 0
		if c.by != row.By {
			h.violate("P3", "challenge %d/%d is by %s, and was by %s", n, i, row.By, c.by)
		}
		for checker, vote := range row.Votes {
			if c.votes[checker].what == "" {
				c.votes[checker] = heard{vote, time.Now()}
			}
			if vote == row.Verdict {
				agreeing++
			}
		}
		for checker, was := range c.votes {
			if now, has := row.Votes[checker]; has && now != was.what {
				h.violate("P4", "the vote of %s on challenge %d/%d is %q, and was %q", checker, n, i, now, was.what)
			} else if !has && was.when.Before(asked) {
				lacking = append(lacking, vote{i, checker})
			}
		}
		switch decided := row.Verdict != "pending"; {
		case decided && agreeing < 2:
			h.violate("P4", "challenge %d/%d has the verdict %s from the votes %v", n, i, row.Verdict, row.Votes)
		case c.verdict.what != "pending" && row.Verdict != c.verdict.what && (decided || c.verdict.when.Before(asked)):
			h.violate("P4", "challenge %d/%d is %s, and was %s", n, i, row.Verdict, c.verdict.what)
		case c.verdict.what == "pending" && decided:
			c.verdict = heard{row.Verdict, time.Now()}
		}
	}
	return lacking
}

// sawBundle takes a sound bundle, of the next epoch to be audited or of an earlier one.
func (h *history) sawBundle(asked time.Time, b *verify.Bundle) {
	defer h.lock()()
	row := epochRow{Epoch: b.Epoch, Root: fmt.Sprintf("%x", b.Root), State: "closed", Exchanges: b.Totals().Exchanges, Bytes: b.Totals().Bytes, Challenges: len(b.Challenges)}
	var rows []challengeRow
	for _, c := range b.Challenges {
		votes := map[string]string{}
		for checker, reason := range c.Votes {
			votes[checker] = reason.Outcome()
		}
		rows = append(rows, challengeRow{c.By(), c.Verdict.Outcome(), votes})
		*map[string]*int{"match": &row.Match, "mismatch": &row.Mismatch, "reveal-missed": &row.Missed}[c.Verdict.Outcome()]++
	}
	h.summary("the bundle", asked, row)
	h.logRoot("the bundle", b.Epoch, b.LogRoot)
	h.bundleVotes(asked, b.Epoch, rows)
	if b.Epoch <= h.last.Epoch {
		h.count("bundles checked again later", 1)
		return
	}
	if err := b.Follows(h.last); err != nil && h.last.Root != (verify.Hash{}) {
		h.violate("P6", "epoch %d: %v", b.Epoch, err)
	}
	h.last = b.Seal
	h.count("epochs", 1)
	for _, e := range b.Entries {
		h.extend(b.Epoch, e)
	}
	h.checkNoneHidden(b.Epoch)
	h.sawOrders(b)
	for i, c := range b.Challenges {
		h.judge(fmt.Sprintf("challenge %d/%d, of record %d of lane %v,", b.Epoch, i, c.Index, c.Lane), c)
	}
}

// skip gives up on an epoch whose bundle is unsound, so that the run can go on.
func (h *history) skip(n uint64) {
	defer h.lock()()
	if n > h.last.Epoch {
		h.last = verify.Seal{Epoch: n}
	}
}

// givenUp names the total of the missed reveals that are no violation.
const givenUp = "challenges that were given up"

func (h *history) judge(name string, c verify.Challenge) {
	h.count("challenges", 1)
	if c.Verdict == verify.NotReplayable {
		h.count(givenUp, 1)
	}
	h.count("challenges: "+c.Verdict.Outcome(), 1)
	if f := h.lane(c.Lane).frames[c.Index]; f != nil {
		h.count("challenges of a frame that a client has a receipt for", 1)
		if !c.ByByte || c.Record.Nonce != (verify.Release{Lane: c.Lane, Pieces: f.pieces, Root: f.root}).Nonce() {
			h.violate("P1", "%s is not the frame that a receipt puts there", name)
		}
	}
	const stop, length, deadlinePassed = 1, 2, 6 // two endings, and a reason
	// Another model can begin an answer just as the declared one would, but cannot end in its state.
	cheated, whole := h.cheat && c.Lane.Tap == cheatingLink, !c.ByByte && (c.Record.Ending == stop || c.Record.Ending == length)
	switch outcome := c.Verdict.Outcome(); {
	case (c.Blob == verify.Hash{}) != (c.Verdict == deadlinePassed):
		h.violate("P3", "%s has the reveal %x and the votes %v", name, c.Blob, c.Votes)
	case c.Verdict == deadlinePassed && h.withhold:
	case c.Verdict == verify.NotReplayable && h.mayGiveUp.Load():
	case outcome == "reveal-missed" || outcome == "mismatch" && !cheated:
		h.violate("P7", "%s is %s: %v", name, outcome, c.Votes)
	case outcome == "match" && cheated && whole:
		h.violate("cheats", "%s is a match, though another model served it", name)
	}
	for checker, reason := range c.Votes {
		excused := h.mayGiveUp.Load() && max(reason, c.Verdict) == verify.NotReplayable
		if reason != c.Verdict && !excused && !(h.checkerLies && checker == lyingChecker) {
			h.violate("agreement", "%s has the votes %v", name, c.Votes)
		}
	}
}

func (h *history) lane(id verify.Lane) *lane {
	if h.lanes[id] == nil {
		h.lanes[id] = &lane{frames: map[uint64]*frame{}, unplaced: map[uint64]uint64{}}
	}
	return h.lanes[id]
}

func (h *history) extend(n uint64, e verify.Entry) {
	l := h.lane(e.Lane)
	if len(l.parts) > 0 && l.parts[len(l.parts)-1].Closed {
		h.violate("P6", "lane %v is in epoch %d, after it was closed", e.Lane, n)
	}
	if e.Closed {
		h.count("lanes closed", 1)
		h.note("epoch %d closes lane %v at %d", n, e.Lane, e.Size)
	}
	l.parts = append(l.parts, part{Entry: e, epoch: n})
	for index := range l.unplaced {
		h.place(l, index)
	}
}

func (l *lane) part(index uint64) *part {
	if i, _ := slices.BinarySearchFunc(l.parts, index+1, func(p part, size uint64) int { return cmp.Compare(p.Size, size) }); i < len(l.parts) {
		return &l.parts[i]
	}
	return nil
}

// place counts a frame's released bytes against the one epoch that holds it, if that has been audited.
func (h *history) place(l *lane, index uint64) {
	if p := l.part(index); p != nil {
		p.released += l.unplaced[index]
		h.count("padded bytes traced from a receipt to a draw", int(l.unplaced[index]))
		if index >= p.FromSize && l.overdrawn(p) {
			h.violate("P6", "clients got %d bytes of lane %v in epoch %d, whose draw is over %d", p.released, p.Lane, p.epoch, p.To.Bytes-p.From.Bytes)
		}
		delete(l.unplaced, index)
	} else if len(l.parts) > 0 && l.parts[len(l.parts)-1].Closed {
		p := l.parts[len(l.parts)-1]
		h.violate("P1", "a client has a receipt for record %d of lane %v, which epoch %d closed at %d", index, p.Lane, p.epoch, p.Size)
		delete(l.unplaced, index)
	}
}

// oldestNeeded returns the lowest number of a lane's exchanges that an epoch after the audited ones can draw.
func (h *history) oldestNeeded(id verify.Lane) uint64 {
	defer h.lock()()
	parts := h.lane(id).parts
	if len(parts) == 0 {
		return 0
	}
	if last := parts[len(parts)-1]; !last.Closed {
		return last.Oldest
	}
	return math.MaxUint64
}

// unplaced returns an error while some released frame is in no audited epoch.
func (h *history) unplaced() error {
	defer h.lock()()
	for id, l := range h.lanes {
		for index := range l.unplaced {
			return fmt.Errorf("record %d of lane %v is in none", index, id)
		}
	}
	return nil
}

func (h *history) keep(x *exchange) {
	defer h.lock()()
	h.kept = append(h.kept, x)
}

// takeKept returns the kept exchanges, each with its epoch or 0. Some are kept on, to be asked about when they are old.
func (h *history) takeKept() (kept []*exchange, epochs []uint64) {
	defer h.lock()()
	kept, h.kept = h.kept, nil
	for i, x := range kept {
		epochs = append(epochs, 0)
		if p := h.lane(x.release.Lane).part(x.release.Index); p != nil {
			epochs[i] = p.epoch
		}
		if epochs[i] == 0 || i%3 == 0 {
			h.kept = append(h.kept, x)
		}
	}
	return kept, epochs
}

func (h *history) sawFindings(asked time.Time, rows []findingRow) {
	defer h.lock()()
	missing := maps.Clone(h.findings)
	for _, f := range rows {
		name := findingName{f.Cause, f.Subject, f.Number}
		delete(missing, name)
		if seen, known := h.findings[name]; known {
			if !f.keeps(seen.findingRow) && seen.changed.Before(asked) {
				h.violate("findings", "%+v was rewritten as %+v", seen.findingRow, f)
			} else if f.keeps(seen.findingRow) && !seen.keeps(f) {
				h.findings[name] = seenFinding{f, seen.first, time.Now()}
			}
			continue
		}
		h.findings[name] = seenFinding{f, time.Now(), time.Now()}
		h.count("findings: "+f.Cause, 1)
		h.note("finding: %s, %s, epoch %d: %s", f.Cause, f.Subject, f.Epoch, f.Detail)
		if f.Kind == "concealment" || f.Cause == "bypass-unproven" {
			h.violate("P7", "a finding of concealment, or of a bypass: %+v", f)
		}
		if f.Cause == "receipt-unproven" || f.Cause == "history-lost" || f.Cause == "records-lost" {
			h.violate("P9", "a finding that only a lost majority can cause: %+v", f)
		}
		if f.Kind == "lazy" || f.Kind == "dissent" && !(h.checkerLies && f.Subject == lyingChecker) {
			h.violate("agreement", "a finding against an honest checker: %+v", f)
		}
	}
	for name, seen := range missing {
		if seen.first.Before(asked) {
			h.violate("findings", "this was deleted: %+v", seen.findingRow)
			delete(h.findings, name)
		}
	}
}

// unexplained returns an error unless every lane that was closed has become an outage.
func (h *history) unexplained() error { return h.unexplainedBut(nil) }

// unexplainedBut is like unexplained, but allows one lane of each retired tap to have ended without an outage.
func (h *history) unexplainedBut(retired []string) error {
	defer h.lock()()
	gaps := map[string]int{}
	for id, l := range h.lanes {
		if len(l.parts) > 0 && l.parts[len(l.parts)-1].Closed {
			gaps[id.Tap]++
		}
	}
	for _, f := range h.findings {
		if f.Kind == "outage" {
			gaps[f.Subject]--
		}
	}
	maps.DeleteFunc(gaps, func(tap string, n int) bool { return n == 0 || n == 1 && slices.Contains(retired, tap) })
	return unless(len(gaps) == 0, "closed lanes less outages are %v", gaps)
}
