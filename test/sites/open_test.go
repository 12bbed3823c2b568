package sites

import (
	"errors"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/office/register"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

func TestAHostileExporterCannotLeaveOutASiteThatServedAfterLeaving(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		p := newProvider(t, cheating)
		p.leave(0, p.sites[0].Progress().Sealed)
		span := recount.Span{From: time.Now().UTC().Truncate(time.Second)}
		p.sites[0].Chat(10)
		p.sites[0].Settle()
		s, _ := p.export(span)
		s.Sites[0] = register.Checkpoint{}
		var broken error
		if j, err := p.verify(s); err == nil && len(j.Sites) == 0 {
			broken = errors.New("the site is left out")
		}
		knownbug.Shows(t, broken, "left out")
	})
}
