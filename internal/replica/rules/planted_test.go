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
	for _, p := range []struct{ name, file, right, wrong string }{
		{"close a lane that is not fenced", "seal.go", "Closed: closed,",
			"Closed: closed || from.Lane.Number < s.LatestLane(from.Lane.Tap),"},
		{"never close a lane", "seal.go", "Fence: s.HasGap(id)", "Fence: false"},
		{"leave a closed lane open", "lanes.go", "if !e.Closed {", "if true {"},
		{"fence too soon", "gaps.go", "s.Now()-silences[i])", "s.Now()-2*silences[i])"},
		{"fence no superseded lane", "gaps.go", "if s.isSuperseded(id) || timedOut", "if timedOut"},
		{"forget a gap before its finding", "gaps.go", "final := s.isConcealed(id) ||", "final := true ||"},
	} {
		t.Run(p.name, func(t *testing.T) {
			longtest.WantCaught(t, p.file, p.right, p.wrong, fmt.Sprint("-schedules=", longSchedules))
		})
	}
}

// TestTheLiarExploitsPlantedFaults breaks one defence at a time, in a copy of the source, and requires that the lying replica gets through.
func TestTheLiarExploitsPlantedFaults(t *testing.T) {
	const reasons = "../../../core/wire/reasons.go"
	for _, p := range []struct{ name, file, right, wrong string }{
		{"cut below the highest report", reasons, "e.Head.Size != highest && !forked", "e.Head.Size > highest && !forked"},
		{"close without fences", reasons, "e.Closed && !held.Fenced", "false"},
		{"leave out a reported lane", reasons, "l.Size > 0 && l.Lane.Number > s.LatestLane(l.Lane.Tap)", "false"},
		{"take reports from half", reasons, "n < a.Majority() || n != len(s.Reports)", "n < a.Majority()-1 || n != len(s.Reports)"},
		{"take an old epoch's reports", reasons, "r.Epoch != s.Epoch || r.Previous != s.Previous", "false"},
		{"seal a closed lane again", "../../../evidence/follows.go", "id.Number != last[id.Tap]+1", "false"},
		{"convict on a bare majority of three", "../../../evidence/noninclusion.go", "a.Majority() + 2", "a.Majority() + 1"},
		{"cosign twice", "slots.go", "before != nil && before.Value != e.Value", "before != nil && false"},
		{"endorse unchecked", "slots.go", "err = s.checkSeal(d.Seal)", "err = evidence.CheckFollows(d.Seal, s.Seal(s.LastSealed()))"},
		{"cosign what nobody endorsed", "slots.go", " || chosen.Verify(s.Accord) != nil", ""},
		{"endorse a seal that is not due", "seal.go", "evidence.CheckFollows(seal, previous), s.checkDue(seal)", "evidence.CheckFollows(seal, previous)"},
	} {
		t.Run(p.name, func(t *testing.T) {
			longtest.WantCaught(t, p.file, p.right, p.wrong, "-run=^TestSimulationWithALiar$", fmt.Sprint("-schedules=", longSchedules))
		})
	}
}

// TestTheLiarExploitsPlantedFaultsAfterTheSeal does the same for the defences of draws, reveals, misses and votes.
func TestTheLiarExploitsPlantedFaultsAfterTheSeal(t *testing.T) {
	const wire = "../../../core/wire/"
	for _, p := range []struct{ name, file, right, wrong string }{
		{"take another root's draw", wire + "draw.go", "d.Epoch != s.Epoch || d.Root != s.Root()", "false"},
		{"believe any fact", "facts.go", "s.Lacks(f) && f.Verify(s.Accord) == nil", "s.Lacks(f)"},
		{"endorse any reveal", "reveals.go", "err := r.Verify(s.Accord)", "err := error(nil)"},
		{"count time while an opening waits", "lapse.go", "\tcase s.waiting:\n", ""},
		{"miss on one lapse", wire + "lapse.go", "len(r.Lapses) < a.Majority()", "len(r.Lapses) < 1"},
		{"take another challenge's votes", "../../../evidence/verdict.go",
			"v.Index != ch.Reveal.Index || ", ""},
	} {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			longtest.WantCaught(t, p.file, p.right, p.wrong, "-run=^TestSimulationOfChallengesWithALiar$", fmt.Sprint("-schedules=", longSchedules))
		})
	}
}

// A liar gains nothing by this fault alone, because an honest replica signs no lapse that a majority
// does not bear out. So a test of the verifier must catch it.
func TestPlantedFaultsBehindASecondDefenceAreCaught(t *testing.T) {
	const wire = "../../../core/wire/"
	for _, p := range []struct{ name, file, right, wrong, folder, test, message string }{
		{"miss on half of the lapses", "lapse.go", "len(r.Lapses) < a.Majority()", "len(r.Lapses) < a.Majority()-1",
			".", "TestOneLyingReplicaCannotMakeAMiss", "a reveal with one lapse verifies"},
	} {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			path, err := filepath.Abs(wire + p.file)
			must(t, err)
			overlay := longtest.Plant(t, path, p.right, p.wrong)
			out, _ := exec.Command("go", "test", "-overlay", overlay, "-vet=off", "-run", "^"+p.test+"$", p.folder).CombinedOutput()
			if !bytes.Contains(out, []byte(p.message)) || !bytes.Contains(out, []byte("--- FAIL")) {
				t.Errorf("not caught:\n%s", out)
			}
		})
	}
}

// TestTheLiarExploitsPlantedFaultsInTiming does the same for the defences of an operator that is slow or late.
func TestTheLiarExploitsPlantedFaultsInTiming(t *testing.T) {
	for _, p := range []struct{ name, operator, file, right, wrong string }{
		{"never restart a window", "Slow", "reveals.go", "\tif opened {", "if opened && false {"},
		{"cosign twice", "Late", "slots.go", "before != nil && before.Value != e.Value", "before != nil && false"},
		{"reveal a challenge twice", "Late", "reveals.go", " || state.revealed.Has(r.Index)", ""},
	} {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			longtest.WantCaught(t, p.file, p.right, p.wrong, "-run=^TestSimulationOfA"+p.operator+"OperatorWithALiar$", fmt.Sprint("-schedules=", longSchedules))
		})
	}
}

// TestTheScenariosCatchPlantedFaults breaks one rule at a time, in a copy of the source,
// and requires that the scenario file which documents that rule gives a different output.
func TestTheScenariosCatchPlantedFaults(t *testing.T) {
	for _, p := range []struct{ name, scenario, file, right, wrong string }{
		{"miss at the deadline itself", "deadline_silence", "lapse.go", "s.Now() <= s.Deadline(epoch)", "s.Now() < s.Deadline(epoch)"},
		{"take openings after the miss", "deadline_silence", "reveals.go", "case held != nil && held.Blob != r.Blob:", "case held != nil && false:"},
		{"never move the deadline", "deadline_example", "deadline.go", ", s.timeOf(openingTimes.at(epoch)))", ")"},
		{"never stop service", "deadline_example", "deadline.go", "if s.quietSince(epoch) > overdue ||", "if"},
		{"stop service for silence", "deadline_slow", "deadline.go", "if s.quietSince(epoch) > overdue", "if s.Now() > overdue"},
		{"ignore draws that pile up", "deadline_slow", "delays.go", "limit = min(limit, InFlight*max(policy.Epoch.Duration, s.length(epoch)))", ""},
		{"take a proposal for a slot that is decided", "deadline_races", "slots.go", "return slot.Epoch <= s.LastArchived() || slot.Number < next.Number", "return false"},
		{"restart only the epoch's own window", "deadline_order", "reveals.go", "epoch > after && r.unrevealed > 0", "false"},
		{"miss an epoch before an earlier one", "deadline_order", "lapse.go", "s.Deadline(epoch) {\n\t\t\tbreak", "s.Deadline(epoch) {\ncontinue"},
		{"blame checkers for an earlier epoch's window", "deadline_order", "delays.go", "			e.stage = reached\n			e.restart()", "e.stage = reached"},
		{"give a long epoch no more time", "deadline_order", "deadline.go", "int(s.ChallengeCount(epoch))", "0"},
		{"stop service with no finding", "deadline_lapses", "delays.go", "(over || !heldUp)", "(over || !heldUp || true)"},
		{"serve on while the misses are held up", "deadline_lapses", "deadline.go", " || heldUp {", " || heldUp && false {"},
		{"miss what there was no room for", "deadline_full", "deadline.go", "s.noRoomAt(epoch), s.timeOf(openingTimes", "s.timeOf(openingTimes"},
		{"report what there was no room for", "deadline_full", "delays.go", "e.stage <= awaitingReveals &&", "false &&"},
		{"let a silent vault hold the draws", "deadline_draws", "draw.go", "s.timeOf(drawTimes.at(epoch-1)) + halfEpoch", "s.dueAt(epoch - 1)"},
		{"hold a draw beyond due", "deadline_draws", "draw.go", "/2), s.dueAt(old))", "/2), 2*s.dueAt(old))"},
		{"blame the office for a draw that was held", "deadline_draws", "delays.go", "if paced ||", "if paced && false ||"},
		{"never close a lane", "seal_lanes", "seal.go", "Fence: s.HasGap(id)", "Fence: false"},
		{"endorse a seal that does not follow", "seal_forged", "seal.go", "evidence.CheckFollows(seal, previous), ", ""},
		{"count time beyond the service limit", "seal_length", "seal.go", "min(age, s.servedUntil(epoch))", "age"},
		{"ignore what was served after a cut", "seal_length", "seal.go", "report.Length += s.servedAfterCut(previous, previousAge)", ""},
		{"rename a key", "keys", "keys.go", `own+"review/"`, `own+"progress/"`},
	} {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			path, err := filepath.Abs(p.file)
			must(t, err)
			overlay := longtest.Plant(t, path, p.right, p.wrong)
			out, _ := exec.Command("go", "test", "-overlay", overlay, "-vet=off", "-run", "^TestScenarios$/^"+p.scenario+"$", ".").CombinedOutput()
			if !bytes.Contains(out, []byte("testdata/"+p.scenario+".txt:")) || !bytes.Contains(out, []byte("--- FAIL")) {
				t.Errorf("not caught:\n%s", out)
			}
		})
	}
}
