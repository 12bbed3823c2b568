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
