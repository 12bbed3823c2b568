package rules_test

import (
	"bytes"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tapseal/tapseal/test/support/longtest"
)

// TestTheSimulationCatchesPlantedFaults breaks one rule at a time, in a copy of the source,
// and requires that the simulation's random schedules notice.
func TestTheSimulationCatchesPlantedFaults(t *testing.T) {
	longtest.Only(t)
	for _, p := range []struct{ name, file, right, wrong string }{
		{"write a rival seal", "seal.go", "	return t, nil\n", "t.Put, t.Create = t.Create, nil\nreturn t, nil\n"},
		{"close a lane that is not fenced", "seal.go", "		from := edge.Previous\n", "from := edge.Previous\nedge.Fence = from.Lane.Number < s.LatestLane(from.Lane.Tap) || edge.Fence\n"},
		{"never close a lane", "seal.go", "Fence: s.HasGap(id)", "Fence: false"},
		{"leave a closed lane open", "seal.go", "t.DeletePrefix = append(t.DeletePrefix, openLanes.at(id).name)", ""},
		{"cosign only the last seal", "cosign.go", "	seal := s.Seal(epoch)\n", "epoch = max(epoch, s.LastSealed())\nseal := s.Seal(epoch)\n"},
		{"open a gap after the close", "gaps.go", "t.Present = []string{openLanes.at(id).name}", ""},
		{"fence too soon", "gaps.go", "s.Now()-silences[i])", "s.Now()-2*silences[i])"},
		{"fence no superseded lane", "gaps.go", "superseded := id.Number < s.LatestLane(id.Tap)", "superseded := false"},
		{"forget a gap before its finding", "gaps.go", "final := s.isConcealed(id) ||", "final := true ||"},
		{"tick on a stale time", "clock.go", "return s.duringThisTick(put(", "return (put("},
	} {
		t.Run(p.name, func(t *testing.T) {
			longtest.WantCaught(t, p.file, p.right, p.wrong, fmt.Sprint("-schedules=", longSchedules))
		})
	}
}

// TestTheLiarExploitsPlantedFaults breaks one defence at a time, in a copy of the source, and requires that the lying replica gets through.
func TestTheLiarExploitsPlantedFaults(t *testing.T) {
	longtest.Only(t)
	const reasons = "../../../core/wire/reasons.go"
	for _, p := range []struct{ name, file, right, wrong string }{
		{"cut below the highest report", reasons, "e.Head.Size != highest && !forked", "e.Head.Size > highest && !forked"},
		{"close without fences", reasons, "e.Closed && !held.Fenced", "false"},
		{"leave out a reported lane", reasons, "l.Size > 0 && l.Lane.Number > s.LatestLane(l.Lane.Tap)", "false"},
		{"take reports from half", reasons, "n < a.Majority() || n != len(s.Reports)", "n < a.Majority()-1 || n != len(s.Reports)"},
		{"take an old epoch's reports", reasons, "r.Epoch != s.Epoch || r.Previous != s.Previous", "false"},
		{"seal a closed lane again", reasons, "id.Number != last[id.Tap]", "false"},
		{"convict on a bare majority of three", reasons, "a.Majority() + 2", "a.Majority() + 1"},
		{"forget what was cosigned", "cosign.go", "if !s.leadsTo(seal, last) {", "if false {"},
		{"cosign a seal that is not due", "cosign.go", "seal.Verify(s.Accord), s.checkDue(seal)", "seal.Verify(s.Accord)"},
	} {
		t.Run(p.name, func(t *testing.T) {
			longtest.WantCaught(t, p.file, p.right, p.wrong, "-run=^TestSimulationWithALiar$", fmt.Sprint("-schedules=", longSchedules))
		})
	}
}

// TestTheLiarExploitsPlantedFaultsAfterTheSeal does the same for the defences of draws, reveals, misses and votes.
func TestTheLiarExploitsPlantedFaultsAfterTheSeal(t *testing.T) {
	longtest.Only(t)
	const audit = "../../../audit/"
	for _, p := range []struct{ name, file, right, wrong string }{
		{"take another root's draw", audit + "draw.go", "d.Epoch != s.Epoch || d.Root != s.Root()", "false"},
		{"believe any reveal", "saved.go", "s.Lacks(f) && f.Verify(s.Accord) == nil", "s.Lacks(f)"},
		{"forget reveals in a restart", "lapse.go", "	if w.seen.Later == nil {\n", "if w.seen.Later == nil {\nw.revision = saved.View.Revision()\n"},
		{"count time while an opening waits", "lapse.go", "\tcase s.waiting:\n", ""},
		{"miss on one lapse", audit + "lapse.go", "len(r.Lapses) < a.Majority()", "len(r.Lapses) < 1"},
		{"take another challenge's votes", audit + "verdict.go", "v.Index != sample.Index || ", ""},
		{"blame a count that is not final", audit + "lies.go", "if !s.Archived() {", "if false {"},
	} {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			longtest.WantCaught(t, p.file, p.right, p.wrong, "-run=^TestSimulationOfChallengesWithALiar$", fmt.Sprint("-schedules=", longSchedules))
		})
	}
}

// A liar gains nothing by either of these faults alone, because an honest replica signs no lapse that a majority
// does not bear out, and counts no vote that it has not verified. So a test of the verifier must catch each.
func TestPlantedFaultsBehindASecondDefenceAreCaught(t *testing.T) {
	longtest.Only(t)
	const audit = "../../../audit/"
	for _, p := range []struct{ name, file, right, wrong, folder, test, message string }{
		{"miss on half of the lapses", "lapse.go", "len(r.Lapses) < a.Majority()", "len(r.Lapses) < a.Majority()-1",
			".", "TestOneLyingReplicaCannotMakeAMiss", "a reveal with one lapse verifies"},
		{"blame a count that is not final", "lies.go", "if !s.Archived() {", "if false {",
			audit, "TestOnlyAReplicasOwnFalseStatementNamesItALiar", "a count that is not final"},
	} {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			path, err := filepath.Abs(audit + p.file)
			must(t, err)
			overlay := longtest.Overlay(t, map[string]string{path: longtest.Changed(t, path, p.right, p.wrong)})
			out, _ := exec.Command("go", "test", "-overlay", overlay, "-vet=off", "-run", "^"+p.test+"$", p.folder).CombinedOutput()
			if !bytes.Contains(out, []byte(p.message)) || !bytes.Contains(out, []byte("--- FAIL")) {
				t.Errorf("not caught:\n%s", out)
			}
		})
	}
}

// TestTheLiarExploitsPlantedFaultsInTiming does the same for the defences of an operator that is slow or late.
func TestTheLiarExploitsPlantedFaultsInTiming(t *testing.T) {
	longtest.Only(t)
	for _, p := range []struct{ name, operator, right, wrong string }{
		{"sign lapses without asking the others", "Slow", "own.Covers(theirs, last)", "own.Covers(theirs, 0)"},
		{"forget misses in a restart", "Late", "add(w.seen.Missed, r)", "if w.revision > 0 {\nadd(w.seen.Missed, r)\n}"},
	} {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			longtest.WantCaught(t, "lapse.go", p.right, p.wrong, "-run=^TestSimulationOfA"+p.operator+"OperatorWithALiar$", fmt.Sprint("-schedules=", longSchedules))
		})
	}
}

// TestTheScenariosCatchPlantedFaults breaks one rule at a time, in a copy of the source,
// and requires that the scenario file which documents that rule gives a different output.
func TestTheScenariosCatchPlantedFaults(t *testing.T) {
	longtest.Only(t)
	for _, p := range []struct{ name, scenario, file, right, wrong string }{
		{"miss at the deadline itself", "deadline_silence", "deadline.go", "case s.Now() > deadline &&", "case s.Now() == deadline || s.Now() > deadline &&"},
		{"take openings after the deadline", "deadline_silence", "admit.go", "if s.progress(r.Epoch).closed() {", "if false {"},
		{"never move the deadline", "deadline_example", "deadline.go", "quietSince: s.Now(), awaited: unrevealed", "quietSince: p.quietSince, awaited: unrevealed"},
		{"never stop service", "deadline_example", "deadline.go", "if s.quietSince(epoch) > s.overdueAt(epoch) ||", "if"},
		{"stop service for silence", "deadline_slow", "deadline.go", "if s.quietSince(epoch) > s.overdueAt(epoch)", "if s.Now() > s.overdueAt(epoch)"},
		{"allow no tick to notice an opening", "deadline_slow", "delays.go", "window + LongestTick", "window"},
		{"ignore draws that pile up", "deadline_slow", "delays.go", "limit = min(limit, inFlight*policy.Epoch.Duration)", ""},
		{"ignore an opening that is not recorded", "deadline_races", "deadline.go", "if s.Unrevealed(epoch) < int(p.awaited) {", "if false {"},
		{"let a paused coordinator close an epoch", "deadline_races", "deadline.go", "t.Unchanged = []kv.Entry{progressKey(epoch).unchanged(s)}", ""},
		{"write to an archived epoch", "deadline_races", "state.go", ", summaries.at(epoch).name)", ")"},
		{"restart only the epoch's own window", "deadline_order", "deadline.go", "case openingCame:", "case openingCame && unrevealed < p.awaited:"},
		{"miss an epoch before an earlier one", "deadline_order", "deadline.go", "\t\t\tdeadline = max(deadline, s.Deadline(epoch))", "deadline = s.Deadline(epoch)"},
		{"blame checkers for an earlier epoch's window", "deadline_order", "delays.go", "			e.stage = reached\n			e.restart()", "e.stage = reached"},
		{"give a long epoch no more time", "deadline_order", "draw.go", "Window(len(picked))", "Window(0)"},
		{"close an epoch without a majority's lapses", "deadline_lapses", "deadline.go", " && s.lapsed(epoch):", ":"},
		{"stop service with no finding", "deadline_lapses", "delays.go", "(over || !heldUp)", "(over || !heldUp || true)"},
		{"serve on while the misses are held up", "deadline_lapses", "deadline.go", " || s.heldUp(epoch, deadline) {", " {"},
		{"miss what there was no room for", "deadline_full", "deadline.go", "max(p.quietSince, s.noRoomAt(epoch))", "p.quietSince"},
		{"report what there was no room for", "deadline_full", "delays.go", "e.stage <= awaitingReveals &&", "false &&"},
		{"write a draw with a stale time", "deadline_draws", "draw.go", "return s.duringThisTick(", "return ("},
		{"let a silent vault hold the draws", "deadline_draws", "draw.go", "s.Draw(epoch-1).At + halfEpoch", "s.Draw(epoch-1).Due"},
		{"hold a draw beyond due", "deadline_draws", "draw.go", "+halfEpoch, due)", "+halfEpoch, 2*due)"},
		{"blame the office for a draw that was held", "deadline_draws", "delays.go", "if paced ||", "if paced && false ||"},
		{"count an outage", "ledger_time", "clock.go", "max(1, min(elapsed, LongestTick)*LongestTick/max(latency, LongestTick))", "elapsed"},
		{"seal a forgotten epoch again", "seal_rivals", "seal.go", "unlessFrozen(epoch, create(sealTimes.at(epoch).entry(s.Now()), s.signed(seal)))", "create(sealTimes.at(epoch).entry(s.Now()), s.signed(seal))"},
		{"never close a lane", "seal_lanes", "seal.go", "Fence: s.HasGap(id)", "Fence: false"},
		{"cosign a seal that does not follow", "seal_cosign", "cosign.go", "err := seal.Follows(s.Seal(epoch - 1))", "err := error(nil)"},
		{"publish without a majority", "seal_cosign", "state.go", "< s.Accord.Majority()", "< 2"},
		{"count time beyond the service limit", "seal_length", "seal.go", "min(age, ServiceLimit(s.policy(epoch)))", "age"},
		{"ignore what was served after a cut", "seal_length", "seal.go", "report.Length += s.servedAfterCut(previous, previousAge)", ""},
		{"rename a key", "keys", "keys.go", `+ "pace"`, `+ "progress"`},
	} {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			path, err := filepath.Abs(p.file)
			must(t, err)
			overlay := longtest.Overlay(t, map[string]string{path: longtest.Changed(t, path, p.right, p.wrong)})
			out, _ := exec.Command("go", "test", "-overlay", overlay, "-vet=off", "-run", "^TestScenarios$/^"+p.scenario+"$", ".").CombinedOutput()
			if !bytes.Contains(out, []byte("testdata/"+p.scenario+".txt:")) || !bytes.Contains(out, []byte("--- FAIL")) {
				t.Errorf("not caught:\n%s", out)
			}
		})
	}
}
