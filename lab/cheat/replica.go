package cheat

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// Victim is the tap about which a replica lies.
const Victim = "tap-1"

// Silenced is the checker whose votes an erasing replica removes.
const Silenced = "checker-2"

// Slandered is the count in a slandering replica's false measurements.
const Slandered = 987654

// Replica returns a replica's hooks. A lying replica proposes each seal and each bundle before its turn,
// and changes those statements just before it signs them.
func (s Set) Replica() replica.Options {
	if s[HidingReplica]+s[FramingReplica]+s[MiscountingReplica]+s[ErasingReplica]+s[SlanderingReplica] == 0 {
		return replica.Options{}
	}
	l := &lyingReplica{cheats: s, heads: map[wire.LaneID]wire.Head{}}
	options := replica.Options{Hurry: true, BeforeSigning: l.lie}
	if s[ErasingReplica] > 0 {
		options.Forget = forget
	}
	if s[SlanderingReplica] > 0 {
		options.Invent = slander
	}
	return options
}

// forget picks the votes of Silenced, and all that findings and the claim of coverage rest on. It spares what the liar needs to
// go on listing and archiving epochs.
func forget(f wire.Fact) bool {
	switch f := f.(type) {
	case *evidence.Vote:
		if f.Signer != Silenced {
			return false
		}
	case *evidence.Exhibit, *evidence.Incident, *evidence.Measurement, *evidence.Probe, *evidence.ProbeReport, *evidence.Watch, *evidence.Note:
	case evidence.CaseFact:
	default:
		return false
	}
	confess("forgetting evidence")
	return true
}

var confessions = rate.Sometimes{Interval: time.Second}

// confess logs a lie, so that a test can see that there was one.
func confess(what string) { confessions.Do(func() { slog.Warn("telling a lie", "by", what) }) }

// slander signs a false measurement of each kind, for the last published epoch or for the victim's lane. It also dates each true
// bypass in the present.
func slander(state rules.State) (lies []wire.Fact) {
	epoch, lane := state.LastSealed(), state.LatestLane(Victim)
	if epoch == 0 {
		return nil
	}
	topics := []evidence.Topic{{Cause: evidence.TapSilent, Subject: Victim, Number: lane}, {Cause: evidence.TapReturned, Subject: Victim, Number: lane}}
	for cause, subject := range map[evidence.Cause]string{
		evidence.GapsOverBudget: Victim, evidence.RevealsOverdue: "vaults", evidence.SealOverdue: "replicas", evidence.DrawOverdue: "office-0",
		evidence.VerdictOverdue: "checkers", evidence.CheckerAbsent: Silenced,
	} {
		topics = append(topics, evidence.Topic{Cause: cause, Subject: subject, Number: epoch})
	}
	for e := range state.View.Range("exhibit/bypassed/", "") {
		var exhibit evidence.Exhibit
		if wire.Unmarshal(e.Value, &exhibit) == nil {
			topics = append(topics, exhibit.Topic)
		}
	}
	for _, topic := range topics {
		// A longer measurement replaces the last.
		m := &evidence.Measurement{Topic: topic, Epoch: epoch, Time: state.Wall, Length: time.Hour + time.Duration(epoch), Count: Slandered}
		state.Sign(m)
		lies = append(lies, m)
	}
	confess("signing false measurements")
	return lies
}

type lyingReplica struct {
	cheats Set

	mu    sync.Mutex
	heads map[wire.LaneID]wire.Head // each lane's head in the last seal that this replica signed
}

func (l *lyingReplica) lie(statement wire.Statement) {
	switch s := statement.(type) {
	case *wire.Seal:
		l.cutShort(s)
	case *evidence.Bundle:
		if l.cheats[ErasingReplica] > 0 {
			dropThirdVotes(s)
		}
	case *evidence.Summary:
		if l.cheats[MiscountingReplica] > 0 {
			for _, v := range []*evidence.Verdicts{&s.ByRequest, &s.ByByte, &s.ByCredit, &s.ByWork, &s.FollowUps} {
				if v.Mismatch > 0 {
					confess("counting mismatches as matches")
				}
				v.Match, v.Mismatch = v.Match+v.Mismatch, 0
			}
		}
	}
}

// dropThirdVotes removes the votes of Silenced that no verdict needs, which leaves the bundle valid.
func dropThirdVotes(b *evidence.Bundle) {
	for i := range b.Challenges {
		ch := &b.Challenges[i]
		others := slices.DeleteFunc(slices.Clone(ch.Votes), func(v evidence.Vote) bool { return v.Signer == Silenced })
		if evidence.Verdict(others) != evidence.Undecided {
			ch.Votes = others
		}
	}
}

// cutShort leaves the victim's lane where the previous seal had it, if it has had output since. It needs the tap's
// signature on that older head, so it can do so only if the lane is new or if it made that seal itself.
func (l *lyingReplica) cutShort(seal *wire.Seal) {
	l.mu.Lock()
	defer l.mu.Unlock()
	framing := l.cheats[FramingReplica] > 0
	for i := range seal.Cut {
		e := &seal.Cut[i]
		id := e.Head.Lane
		older := l.heads[id]
		older.Lane = id
		if (framing || l.cheats[HidingReplica] > 0) && id.Tap == Victim && e.Added().Bytes > 0 && older.Size == e.FromSize {
			e.Head, e.Closed = older, e.Closed || framing
			confess("sealing a lane short")
		}
		l.heads[id] = e.Head
	}
}
