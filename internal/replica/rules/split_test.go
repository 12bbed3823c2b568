package rules_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/rulestest"
)

// sealOfTheLane proposes a seal that has the tap's lane as it is now.
func (v *vigil) sealOfTheLane() rulestest.Proposal {
	if len(v.State().OpenLanes()) == 0 {
		v.Open("tap-0")
	}
	head := wire.Head{Lane: v.State().OpenLanes()[0], Size: v.sight.Size}
	v.SignAs(&head, "tap-0")
	cut, report := rules.Cut{Edges: v.State().Edges(), Heads: []wire.Head{head}}, v.State().BeginReport(time.Second, 0)
	report.Lanes = []wire.HeldLane{{Lane: head.Lane, Size: head.Size}}
	for _, name := range v.Majority() {
		v.SignAs(report, name)
		cut.Reports = append(cut.Reports, *report)
	}
	seal, err := v.State().NextSeal(cut)
	must(v.T, err)
	return rulestest.Proposal{Slot: v.State().NextSlot(evidence.Chain, 0), Value: wire.Marshal(seal)}
}

// splitSeal cuts an epoch, and publishes it after an outage. The late replicas first report after that.
func (v *vigil) splitSeal(outage func(), late ...int) *evidence.Timing {
	report := func(isLate bool) {
		for i, w := range v.watchers {
			if slices.Contains(late, i) == isLate {
				w.Reported(v.State(), time.Second, v.Clock)
			}
		}
	}
	proposal := v.sealOfTheLane()
	report(false)
	outage()
	v.run(time.Second)
	report(true)
	must(v.T, v.Decide(proposal))
	v.run(3 * time.Second)
	timing, _ := v.State().NextTimesheet()
	return timing
}

// Every replica watches 50 s. Two put the cut after 20 of them, and two after 30.
func TestTimesheetsKeepAllTheTimeWhenReplicasSplitEvenlyOnACut(t *testing.T) {
	v := newVigil(t, vigilNodes(t, 4))
	v.run(18 * time.Second)
	first := v.splitSeal(func() { v.dark = true; v.run(9 * time.Second) }, 2, 3)
	if early, late := first.Watches[1].Length, first.Watches[2].Length; early != 20*time.Second || late != 30*time.Second {
		t.Fatalf("the cuts are after %v and %v", early, late)
	}
	must(t, v.Decide(v.ProposeTiming(first)))
	v.dark = false
	v.run(17 * time.Second)
	if lost := 50*time.Second - first.Timesheet.Length - v.splitSeal(func() {}).Timesheet.Length; lost != 0 {
		t.Errorf("%v is in no timesheet", lost)
	}
}

// At each cut the replicas restart, or are paused, or the tap is away. They report on either side of that, by clocks
// that differ. Any majority's watches make the timesheet, and in every other run replica-0 lies in its own.
func TestEveryMomentIsInOneTimesheetHoweverTheReplicasSplit(t *testing.T) {
	for _, replicas := range []int{4, 6} {
		nodes := vigilNodes(t, replicas)
		for seed := range uint64(longtest.Pick(20, 500)) {
			v, random := newVigil(t, nodes), rand.New(rand.NewPCG(seed, 0))
			seconds := func(most int) time.Duration { return time.Duration(random.IntN(most+1)) * time.Second }
			for _, i := range random.Perm(replicas)[1:] { // If all jumped forwards, that would be a sleep.
				v.clocks[i] = seconds(40) - 20*time.Second
			}
			var real, shown struct{ length, down, away time.Duration }
			calm := func() *evidence.Timing { // whose seal is cut and published at the next look
				v.run(time.Second)
				for _, w := range v.watchers {
					w.Reported(v.State(), time.Second, v.Clock+rules.LookEvery)
				}
				v.sight.Size++
				must(t, v.Decide(v.sealOfTheLane()))
				v.sight.Size--
				v.run(3 * time.Second)
				timing, _ := v.State().NextTimesheet()
				return timing
			}
			outage := func() {
				d := 3*time.Second + seconds(30)
				switch random.IntN(3) {
				case 0:
					v.restart(d, random.Perm(replicas)[random.IntN(replicas/2+1):]...)
					real.down += d
				case 1:
					v.run(d, random.Perm(replicas)[replicas/2:]...)
					real.down += d
				default:
					v.dark = true
					v.run(d)
					v.dark, real.away = false, real.away+d
				}
			}
			previous := calm()
			must(t, v.Decide(v.ProposeTiming(previous)))
			certify := func(timing *evidence.Timing) {
				if liar := &timing.Watches[0]; seed%2 == 1 {
					*liar = timing.Watches[random.IntN(replicas)]
					liar.Gaps, liar.Odometer = evidence.Gaps{Length: seconds(80)}, random.Uint64()
					if seed%4 == 3 {
						liar.Doubt, liar.Slept = evidence.LongestEpoch, evidence.LongestEpoch
					}
					v.SignAs(liar, "replica-0")
				}
				for range random.IntN(replicas - v.Accord.Majority() + 1) {
					i := random.IntN(len(timing.Watches))
					timing.Watches = slices.Delete(timing.Watches, i, i+1)
				}
				sealed := time.UnixMilli(int64(v.State().Seal(timing.Timesheet.Epoch).UnixMilli))
				sheet := evidence.NewTimesheet(v.Accord, previous.Timesheet, sealed, timing.Watches)
				timing.Timesheet, previous = sheet, timing
				must(t, v.Decide(v.ProposeTiming(timing)))
				shown.length += sheet.Length
				shown.down += sheet.Down.Total()
				shown.away += sheet.Link("tap-0").Away.Total()
			}
			const splits = 5
			began := v.Clock
			for range splits {
				v.run(seconds(10))
				certify(v.splitSeal(outage, random.Perm(replicas)[:random.IntN(replicas)]...))
			}
			certify(calm())
			real.length = v.Clock - began
			covers := func(shown, real time.Duration) bool { return real <= shown && shown <= real+splits*3*rules.LookEvery }
			if shown.length != real.length || !covers(shown.down, real.down) || !covers(shown.away, real.away) {
				t.Errorf("%d replicas, seed %d: the timesheets have %+v, and should have %+v", replicas, seed, shown, real)
			}
		}
	}
}
