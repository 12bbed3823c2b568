package sites

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/office/register"
	"github.com/tapseal/tapseal/test/bubble"
)

// Its file is the very one that an honest exporter writes if the site was switched off when it left.
func TestADossierWithoutASiteThatHasLeftIsNotComplete(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		p := newProvider(t, cheating)
		p.leave(0, p.sites[0].Progress().Sealed)
		span := recount.Span{From: time.Now().UTC().Truncate(time.Second)}
		p.sites[0].Chat(10)
		p.sites[0].Settle()
		s, parts := p.export(span)
		if j := must(p.verify(s, parts...)); len(j.Lacking) > 0 {
			t.Errorf("the whole dossier lacks %v", j.Lacking)
		}
		s.Sites[0] = register.Checkpoint{}
		j, err := p.verify(s)
		if name := s.Roster.Latest().Sites[0].Name; err != nil || !slices.Equal(j.Lacking, []string{name}) ||
			!strings.Contains(strings.Join(j.Cautions, " "), "no evidence of "+name) {
			t.Errorf("the dossier gives %+v: %v", j, err)
		}
	})
}
