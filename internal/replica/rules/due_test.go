package rules_test

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// The liar moves each of the ledger's notes of when a step is due into the future.
func TestDelaysAreReportedThoughTheLedgerSaysThatNothingIsDue(t *testing.T) {
	p, _ := newPanel(t)
	epoch := p.Publish()
	p.Commit(p.State().PutOff(epoch, time.Hour))
	p.pass(19 * time.Second)
	p.wantMade()
	p.pass(8 * time.Second)
	p.wantMade(audit.DrawOverdue)

	must(t, p.Draw(epoch))
	p.Commit(p.State().PutOff(epoch, time.Hour))
	p.pass(14 * time.Second)
	p.RevealAll(epoch)
	p.pass(29 * time.Second)
	p.wantMade(audit.DrawOverdue, audit.RevealsOverdue)
	p.pass(8 * time.Second)
	p.wantMade(audit.DrawOverdue, audit.RevealsOverdue, audit.VerdictOverdue)
}

func TestTimeWithoutRoomMakesNobodyLate(t *testing.T) {
	p, _ := newPanel(t)
	epoch := p.Publish()
	withoutRoom := func() {
		for range 30 {
			p.Commit(p.State().RecordNoRoom(epoch, p.State().Now())...)
			p.pass(time.Second)
		}
	}
	withoutRoom()
	must(t, p.Draw(epoch))
	withoutRoom()
	p.RevealAll(epoch)
	p.pass(20 * rules.TickEvery)
	p.wantMade()
}

// A lying leader records no opening for a while, and then says that the vaults were late (P9).
func TestOpeningsThatWaitedForTheReplicasAreNotHeldAgainstTheOperator(t *testing.T) {
	for subject, unrecorded := range map[string]time.Duration{"replicas": 12 * time.Second, "vaults": time.Second} {
		p, _ := newPanel(t)
		epoch := p.Publish()
		must(t, p.Draw(epoch))
		p.unrecorded = unrecorded
		p.pass(14 * time.Second)
		p.RevealAll(epoch)
		p.lie(audit.Finding{Cause: audit.RevealsOverdue, Subject: "vaults", Epoch: epoch, Length: 14 * time.Second, Count: 1})
		p.pass(10 * time.Second)
		p.wantMade(audit.RevealsOverdue)
		if f := p.made[0]; f.Subject != subject {
			t.Errorf("with %v of waiting for the replicas, the finding names the %s", unrecorded, f.Subject)
		}
	}
}
