//go:build linux

package promises

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/promises/rig"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// soak runs the command of that name. If the test fails, its folder stays.
func soak(t *testing.T, flags ...string) (output string, exit int) {
	if err := rig.Possible(); err != nil && os.Getenv("CI") != "" && os.Geteuid() == 0 {
		t.Fatal(err)
	} else if err != nil {
		t.Skip(err)
	}
	dir, err := os.MkdirTemp("", "tapseal-soak")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if !t.Failed() {
			os.RemoveAll(dir)
		}
	})
	binary := filepath.Join(dir, "soak")
	if out, err := exec.Command("go", "build", "-o", binary, "./soak").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	cmd := exec.Command(binary, append(flags, "--dir", dir, fmt.Sprint("--rate=", min(100, 10*runtime.NumCPU())))...)
	var out bytes.Buffer
	cmd.Stdout = io.MultiWriter(&out, t.Output())
	cmd.Stderr = cmd.Stdout
	runtime.LockOSThread() // the soak dies with this thread
	defer runtime.UnlockOSThread()
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	cmd.Run()
	return out.String(), cmd.ProcessState.ExitCode()
}

func wantKept(t *testing.T, flags ...string) (output string) {
	out, exit := soak(t, flags...)
	if exit != 0 {
		t.Fatalf("soak %v: exit status %d", flags, exit)
	}
	wantSome(t, out, "faults", "challenges", "padded bytes traced from a receipt to a draw",
		"reports by the office", "reports of challenges",
		"openings compared with what a client sent and got", "findings whose evidence was checked", "complaints that were rightly dismissed", "standings that were checked",
		"connections of the operator's nodes",
		"whole answers from /v1/responses", "whole answers with reasoning", "whole answers with a tool call",
		"(sizes of pieces compared with what a client got|receipts checked against the schedule)",
		"dossiers that were verified")
	return out
}

func wantSome(t *testing.T, out string, totals ...string) {
	for _, total := range totals {
		if !regexp.MustCompile(`(?m)^ +[1-9]\d* ` + total + `$`).MatchString(out) {
			t.Errorf("the run shows nothing, since it had no %s", total)
		}
	}
}

// turns limits the soaks that run beside the two of ten minutes, which start at once. A soak keeps about four cores
// busy, so together they take half of a machine with 32, and leave the rest to the other packages.
// With only one turn, the package would come close to its time limit.
var turns = make(chan struct{}, max(2, runtime.NumCPU()/16))

// takeTurn makes the test a parallel one, and waits until there is room for its soak.
func takeTurn(t *testing.T) {
	t.Parallel()
	turns <- struct{}{}
	t.Cleanup(func() { <-turns })
}

// This soak has four replicas and HTTPS, as all do unless they say otherwise. It alone runs the binary that the other
// packages' tests use, because the one whose clock and system calls can fail takes longer to build than to test.
func TestPromisesHoldThroughOneStorm(t *testing.T) {
	if longtest.Race() {
		t.Skip("the soak is a program of its own, which the race detector would not see")
	}
	t.Parallel()
	out := wantKept(t, "--seed=1", "--duration=1s", "--storm=12s", "--poll=2s", "--stock", "--binary", harness.Binary(t))
	for _, want := range []string{"4 replicas:", "responses over https and HTTP/1.1", "responses over https and HTTP/2.0"} {
		if !strings.Contains(out, want) {
			t.Errorf("the run does not say %q", want)
		}
	}
}

// This soak and the next are in cleartext, which takes a shorter path through a tap.
func TestPromisesHoldWithThreeReplicas(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	wantKept(t, "--seed=3", "--duration=10m", "--replicas=3", "--cleartext")
}

func TestPromisesHoldWithFiveReplicasAndCheats(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	wantKept(t, "--seed=5", "--duration=10m", "--replicas=5", "--cleartext", "--cheat")
}

func TestPromisesHoldWhileDeadlinesPass(t *testing.T) {
	longtest.Only(t)
	takeTurn(t)
	wantKept(t, "--seed=7", "--duration=4m", "--withhold", "--deadline=5s")
}

func TestPromisesHoldWhileTheAccordIsAmended(t *testing.T) {
	longtest.Only(t)
	takeTurn(t)
	wantKept(t, "--seed=9", "--duration=4m", "--storm=6s", "--amend")
}

func TestPromisesHoldWithBandsOfIdleWork(t *testing.T) {
	longtest.Only(t)
	takeTurn(t)
	const idle = "--up=--policy=compute.idle."
	wantKept(t, "--seed=23", "--duration=1m", "--storm=10s", "--up=--accelerators=1", "--up=--policy=compute.budget=1.0",
		idle+"bands=128", idle+"rows=128", idle+"width=64", idle+"steps=1")
}

func TestPromisesHoldUnderAReleaseSchedule(t *testing.T) {
	longtest.Only(t)
	takeTurn(t)
	out := wantKept(t, "--seed=29", "--duration=1m", "--storm=10s", "--up=--release-tick=100ms",
		"--scenarios=lost-gateway")
	wantSome(t, out, "receipts checked against the schedule", "calls resumed in scenarios")
}

// The soak works out each draw for itself, so this checks the samples that traffic and long prompts add.
func TestPromisesHoldUnderADeclaredVolume(t *testing.T) {
	longtest.Only(t)
	takeTurn(t)
	wantKept(t, "--seed=31", "--duration=1m", "--storm=10s", "--volume=2000")
}

func TestPromisesHoldWhileReservesAreOpened(t *testing.T) {
	longtest.Only(t)
	takeTurn(t)
	out := wantKept(t, "--seed=19", "--duration=3m", "--storm=10s", "--amend", "--up=--policy=hold=3")
	if !strings.Contains(out, " reserves opened") {
		t.Error("the run shows nothing, since no reserve was opened")
	}
}

func TestPromisesHoldAtTwoSitesWithOldEpochsInChapters(t *testing.T) {
	longtest.Only(t)
	takeTurn(t)
	out := wantKept(t, "--seed=25", "--duration=3m", "--sites", "--cheat", "--scenarios=lost-site",
		"--up=--node-flag=replica=--chapter-epochs=8")
	wantSome(t, out, "standings of all sites: not-compliant", "chapters on the replicas' disks", "steps of cases")
}

func TestPromisesHoldWhileManyVaultsCannotDeliver(t *testing.T) {
	longtest.Only(t)
	takeTurn(t)
	wantKept(t, "--seed=15", "--duration=4m", "--deadline=5s", "--faults=staggered-vaults,unreadable-vaults,merged-frames")
}

// The planted bug ack-before-sync meets the same fault, so this shows that the fault alone breaks nothing.
func TestPromisesHoldThroughBlackoutsThatCostTheTapsTheirRecords(t *testing.T) {
	longtest.Only(t)
	takeTurn(t)
	wantKept(t, "--seed=1", "--duration=2m", "--replicas=3", "--faults=forgetful-blackout", "--storm=1ms")
}

// Between them, the tests below play every scenario but new-checker-keys, which is run by hand. Storms are left out, because the soaks above have them.
const mostScenarios = "--scenarios=stop-all,dark-link,replace-vaults,two-then-two,no-majority,bare-majority,missed-amendment,full-replicas,large-exchanges,lost-majority"

func TestPromisesHoldInEveryScenario(t *testing.T) {
	longtest.Only(t)
	takeTurn(t)
	wantPlayed(t, "--seed=11", "--replicas=4", mostScenarios)
}

func TestPromisesHoldInEveryScenarioWithThreeReplicas(t *testing.T) {
	longtest.Only(t)
	takeTurn(t)
	wantPlayed(t, "--seed=11", "--replicas=3", mostScenarios, "--cleartext")
}

func TestReplicasRecoverWhenOpeningsMeetTheEdgeOfTheirDisks(t *testing.T) {
	longtest.Only(t)
	takeTurn(t)
	wantPlayed(t, "--seed=11", "--replicas=4", "--scenarios=filling-replicas")
}

func TestEveryChallengeEndsWhenOpeningsAreLost(t *testing.T) {
	longtest.Only(t)
	takeTurn(t)
	wantPlayed(t, "--seed=11", "--replicas=4", "--scenarios=lost-openings,not-replayable", "--up=--policy=give_up=1m")
}

func TestNoPromiseBreaksWhenOfficesAreLost(t *testing.T) {
	longtest.Only(t)
	takeTurn(t)
	wantPlayed(t, "--seed=11", "--replicas=4", "--scenarios=lost-offices", "--offices=2")
}

func TestNoPromiseBreaksWhenACheckerIsLate(t *testing.T) {
	longtest.Only(t)
	takeTurn(t)
	wantPlayed(t, "--seed=11", "--replicas=4", "--scenarios=late-checker,struck-seal")
}

func TestNoPromiseBreaksWithOldReplicasWrongLeasesAGreedyClientOrALateOffice(t *testing.T) {
	longtest.Only(t)
	takeTurn(t)
	wantPlayed(t, "--seed=11", "--replicas=4", "--scenarios=restored-majority,wrong-leases,greedy-client,late-office",
		"--up=--node-flag=vault=--capacity=16000000")
}

func TestNoPromiseBreaksWhenRacksAreLost(t *testing.T) {
	longtest.Only(t)
	takeTurn(t)
	wantPlayed(t, "--seed=11", "--replicas=4", "--scenarios=lost-racks", "--up=--racks=3")
}

// This one does not run beside the other soaks, because no request may fail in it.
func TestNoRequestFailsWhileReplicasRestartBesideADeadOne(t *testing.T) {
	longtest.Only(t)
	wantPlayed(t, "--seed=13", "--replicas=5", "--scenarios=dead-replica")
}

// Nor does this one.
func TestNoStreamFailsWithItsGateway(t *testing.T) {
	longtest.Only(t)
	wantPlayed(t, "--seed=13", "--replicas=4", "--scenarios=lost-gateway")
}

func TestNoStreamFailsInADrain(t *testing.T) {
	longtest.Only(t)
	wantPlayed(t, "--seed=14", "--replicas=4", "--scenarios=drains")
}

func TestPromisesHoldWhenSharedTextIsLostOrOld(t *testing.T) {
	longtest.Only(t)
	takeTurn(t)
	wantPlayed(t, "--seed=11", "--replicas=4", "--scenarios=lost-sources,old-sources,missed-recipe")
}

func wantPlayed(t *testing.T, seed, replicas, scenarios string, flags ...string) {
	out := wantKept(t, append(flags, seed, replicas, scenarios, "--duration=0s", "--storm=0s")...)
	for name := range strings.SplitSeq(strings.TrimPrefix(scenarios, "--scenarios="), ",") {
		if !strings.Contains(out, " 1 scenarios: "+name+"\n") {
			t.Errorf("%s was not played", name)
		}
	}
}

// eachBug runs a subtest for each planted bug, with the words of its header's fields.
func eachBug(t *testing.T, test func(t *testing.T, patch string, field func(string) []string)) {
	patches, _ := filepath.Glob("bugs/*.patch")
	if len(patches) == 0 {
		t.Fatal("there are no planted bugs")
	}
	for _, patch := range patches {
		t.Run(strings.TrimSuffix(filepath.Base(patch), ".patch"), func(t *testing.T) {
			text, err := os.ReadFile(patch)
			if err != nil {
				t.Fatal(err)
			}
			test(t, patch, func(name string) []string {
				_, rest, _ := strings.Cut(string(text), "\n"+name+":")
				line, _, _ := strings.Cut(rest, "\n")
				return strings.Fields(line)
			})
		})
	}
}

func TestEveryPlantedBugStillApplies(t *testing.T) {
	eachBug(t, func(t *testing.T, patch string, _ func(string) []string) {
		if err := rig.Compiles(patch); err != nil {
			t.Errorf("plant it again in the code as it now is: %v", err)
		}
	})
}

func TestEveryPlantedBugIsCaught(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	eachBug(t, func(t *testing.T, patch string, field func(string) []string) {
		takeTurn(t)
		run := append([]string{"--replicas=3"}, field("Run")...) // unless the patch asks for another number
		out, exit := soak(t, append(run, "--bug", patch, "--until", strings.Join(field("Breaks"), ","), "--duration=10m")...)
		if breaks := strings.Join(field("Breaks"), "|"); exit != 1 || !regexp.MustCompile(`VIOLATION (`+breaks+`):`).MatchString(out) {
			t.Errorf("exit status %d, and no violation of %s", exit, breaks)
		}
	})
}
