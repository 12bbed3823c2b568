//go:build linux

package promises

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/test/promises/rig"
)

// longOutage is more than the inspection may be down at once, which is twice the policy's silence.
const longOutage = 2*silence + time.Second

// A standing is what "tapseal standing" prints.
type standing struct {
	Standing, Because string
	Claims            struct {
		Answers, Compute, Channels struct{ State string }
		Coverage                   struct {
			State      string
			Unrecorded float64 `json:"unrecorded_seconds"`
		}
	}
}

// The truth is what the soak knew before it asked for the standing over some period.
type truth struct {
	honest  bool
	caught  bool            // the history holds a mismatch or a missed reveal
	outages []time.Duration // times in which some link certainly recorded nothing

	compute, channels bool // the accord asks for that claim
}

// contradiction returns an error if the standing is better than the truth allows, or accuses an honest operator.
func (t truth) contradiction(s standing) error {
	var down, longest time.Duration
	for _, outage := range t.outages {
		down, longest = down+outage, max(longest, outage)
	}
	answers, coverage := s.Claims.Answers, s.Claims.Coverage
	compute, channels := s.Claims.Compute.State, s.Claims.Channels.State
	switch {
	case t.honest && (s.Standing == "not-compliant" || answers.State == "violated" || compute == "violated" || channels == "violated") || coverage.State == "violated":
		return errors.New("it accuses the operator of what it did not do")
	case t.caught && (inOrder(s.Standing) || answers.State == "holds"):
		return errors.New("a cheat was caught")
	case longest >= longOutage && coverage.State == "holds":
		return fmt.Errorf("there was an outage of %v", longest)
	case coverage.Unrecorded < down.Seconds():
		return fmt.Errorf("the outages lasted %v in all", down)
	case inOrder(s.Standing) && (answers.State != "holds" || coverage.State != "holds" || t.compute && compute != "holds" || t.channels && channels != "holds"):
		return errors.New("it is better than its worst claim")
	case inOrder(s.Standing) && (s.Standing == "compliant") != t.compute:
		return errors.New("it must be compliant only if compute is checked, and otherwise answers-only")
	case t.compute == (compute == "not-checked") || t.channels == (channels == "not-checked"):
		return fmt.Errorf("the accord asks for compute (%t) and channels (%t)", t.compute, t.channels)
	}
	return nil
}

func (r *run) caught() bool {
	return r.total("challenges: mismatch")+r.total("challenges: reveal-missed") > 0
}

// convicted is like caught, but leaves out the challenges that were given up.
func (r *run) convicted() bool {
	defer r.history.lock()() // under which the three are counted
	return r.total("challenges: mismatch")+r.total("challenges: reveal-missed") > r.total(givenUp)
}

// checkDossier checks, in a calm, that the dossier of a site or a roster shows a violation just if there was one.
func (r *run) checkDossier(ctx context.Context, dir, terms string) {
	file, convicted := r.rig.Scratch("dossier"), r.convicted()
	defer os.Remove(file)
	if !r.await(ctx, "a dossier can be exported", func() error {
		return r.command(ctx, "export", "--dir", dir, "--from=1980-01", "--out", file)
	}) {
		return
	}
	stdout, stderr, exit := r.rig.Ask(ctx, nil, "verify", "--accord", filepath.Join(dir, terms), file)
	data, _ := os.ReadFile(file)
	r.checkText("the dossier", append(data, stdout...))
	r.count("dossiers that were verified", 1)
	accuses, passes := exit == 1 && !bytes.Contains(append(stdout, stderr...), []byte("UNSOUND")), exit == 0 || exit == 3
	if ctx.Err() == nil && !(accuses && (r.Cheat || r.Withhold) || passes && !convicted) {
		r.violate("standing", "verifying the dossier under %s gives status %d: %s%s", terms, exit, stdout, stderr)
	}
}

// askStanding checks the standing over the cluster's whole life. It may be called at any time.
func (r *run) askStanding(ctx context.Context) (standing, bool) {
	s, err := r.checkStanding(ctx, truth{caught: r.caught()})
	return s, err == nil
}

func (r *run) checkStanding(ctx context.Context, t truth, flags ...string) (standing, error) {
	rows, err := rowsOf[standing](ctx, r, r.Dir, nil, append([]string{"standing"}, flags...)...)
	if err != nil || len(rows) != 1 {
		return standing{}, cmp.Or(err, fmt.Errorf("tapseal standing printed %d lines", len(rows)))
	}
	r.judgeStanding(fmt.Sprint("tapseal standing ", flags), t, rows[0])
	return rows[0], nil
}

// judgeStanding checks a standing against the truth, to which it adds what holds for the whole run.
func (r *run) judgeStanding(who string, t truth, s standing) {
	t.honest = !r.Cheat && !r.Withhold
	t.compute, t.channels = r.upHas("--accelerators"), r.upHas("--release-tick")
	r.count("standings that were checked", 1)
	r.count("standings that were checked: "+s.Standing, 1)
	if t.compute {
		r.count("claims about compute: "+s.Claims.Compute.State, 1)
	}
	if t.channels {
		r.count("claims about channels: "+s.Claims.Channels.State, 1)
	}
	if err := t.contradiction(s); err != nil {
		r.violate("standing", "%s says %+v, but %v", who, s, err)
	}
}

// upHas reports whether the run gives this extra flag to "tapseal up".
func (c Config) upHas(flag string) bool {
	return slices.ContainsFunc(c.Up, func(given string) bool { return strings.HasPrefix(given, flag) })
}

// noteOutages remembers the outages since a time. Call it only if no clock was changed since
// then, because a replica that restarts can time its absence only by its wall clock.
func (r *run) noteOutages(since time.Time) {
	for _, outage := range r.absences.outages(since) {
		if outage > silence { // a shorter one need not show
			r.note("no majority of replicas ran for %v", outage)
			r.count("outages that the standing must show, ms", int(outage.Milliseconds()))
			r.outages = append(r.outages, outage)
		}
	}
}

// checkWholeLife checks, in a calm, that the standing shows every outage and every cheat so far.
func (r *run) checkWholeLife(ctx context.Context) bool {
	t := truth{caught: r.caught(), outages: r.outages}
	violated := r.convicted()
	return r.await(ctx, "the standing shows what happened", func() error {
		s, err := r.checkStanding(ctx, t)
		return cmp.Or(err, unless(!violated || s.Standing == "not-compliant", "it is %+v", s))
	})
}

// stopAll pauses or stops the whole cluster, for longer than the inspection may be down.
func (f *fault) stopAll() {
	f.hold = f.between(longOutage, 3*longOutage)
	f.measureOutage(f.hold, func() {
		all := f.take(f.rig.Nodes, len(f.rig.Nodes))
		switch f.rng.IntN(3) {
		case 0:
			f.pause(all)
		case 1:
			f.kill(all, syscall.SIGTERM, nil)
		case 2:
			f.kill(all, syscall.SIGKILL, (*rig.Node).LosePower)
		}
	})
}

// darkLink pauses or kills a tap, for longer than its budget for gaps.
func (f *fault) darkLink() {
	f.hold = gapBudget + 2*time.Second
	f.measureOutage(f.hold, func() {
		if f.rng.IntN(2) == 0 {
			f.pause(f.pick("tap"))
		} else {
			f.kill(f.pick("tap"), syscall.SIGKILL, nil)
		}
	})
}

// measureOutage injects an outage that must show as at least the given length.
// Once service is back, it checks the standing over a period that holds little else.
func (f *fault) measureOutage(least time.Duration, inject func()) {
	// A clock that was ahead has dated findings in the future, and those fall in every recent period.
	if f.total(clockChanges) == 0 && !f.Cheat && !f.Withhold {
		f.await(f.ctx, "an honest operator is compliant", func() error {
			s, err := f.checkStanding(f.ctx, truth{}, "--last=6s")
			return cmp.Or(err, unless(inOrder(s.Standing), "it is %+v", s))
		})
	}
	each(f.rig.Nodes, func(n *rig.Node) { n.SetClock(0) })
	f.awaitAudit(f.ctx)
	began := time.Now()
	inject()
	f.locks.unlock(f.locked...)
	if !f.awaitService(f.ctx) || !f.awaitAudit(f.ctx) {
		return
	}
	f.await(f.ctx, "the standing can be had", func() error {
		// The command measures its period back from when it has read the evidence, so a slow answer is of no use.
		const slack = 5 * time.Second
		asked := time.Now()
		last := asked.Sub(began) + slack
		s, err := f.checkStanding(f.ctx, truth{}, fmt.Sprint("--last=", last))
		if took := time.Since(asked); err != nil {
			return fmt.Errorf("after %v, %w", took, err)
		} else if took > slack {
			f.note("tapseal standing took %v", took)
			return fmt.Errorf("tapseal standing answered, but took %v, and may take %v", took, slack)
		}
		f.note("an outage of %v shows as %.1f s", f.hold, s.Claims.Coverage.Unrecorded)
		f.judgeStanding(fmt.Sprint("the standing over the last ", last), truth{outages: []time.Duration{least}}, s)
		return nil
	})
}

// inOrder reports whether a standing says that all which was checked holds.
func inOrder(standing string) bool { return standing == "compliant" || standing == "answers-only" }
