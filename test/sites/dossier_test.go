package sites

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/office/register"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// export returns a dossier's snapshot, and the sites' own dossiers.
func (p *provider) export(span recount.Span) (register.Snapshot, [][]byte) {
	var file bytes.Buffer
	d := must(p.newRegister().WriteDossier(p.t.Context(), &file, span, p.office.SigningKey(), p.t.TempDir()))
	parts := bytes.Split(file.Bytes(), []byte(recount.DossierHeader))[1:]
	for i := range parts {
		parts[i] = append([]byte(recount.DossierHeader), parts[i]...)
	}
	return *d.Snapshot, parts
}

// verify has the office sign a snapshot, and reads it with some dossiers as anybody would.
func (p *provider) verify(s register.Snapshot, parts ...[]byte) (*register.Judgement, error) {
	file := bytes.NewReader(append(s.Sign(p.office.SigningKey()), slices.Concat(parts...)...))
	read, err := register.ReadSnapshot(*p.roster.Load(), file)
	if err != nil {
		return nil, err
	}
	d, err := read.ReadDossier(file)
	if err != nil || file.Len() > 0 {
		return nil, errors.Join(err, errors.New("it was not all read"))
	}
	return d.Judge(*p.roster.Load()), nil
}

func TestTheOfficeCannotPassACheatByLeavingItsSiteOutOfADossier(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		p, hour := newProvider(t, nil), recount.Span{Last: time.Hour}
		first, cheat := p.roster.Load(), newProvider(t, []string{"--cheat=other-model"}).sites[0]
		defer p.sites[0].Kill(p.sites[0].Names()...)
		p.sites = append(p.sites, cheat)
		p.publish(func(e *evidence.Edition) {
			e.Sites = append(e.Sites, evidence.SiteOf("cheat", cheat.Accord(), time.Now()))
		})
		for _, c := range p.sites {
			c.Chat(40)
			c.Settle()
		}
		want := func(what string, overall standing.Compliance, s register.Snapshot, parts ...[]byte) *register.Judgement {
			t.Helper()
			j, err := p.verify(s, parts...)
			if (err != nil) != (overall == "") || err == nil && j.Overall != overall {
				t.Fatalf("%s: %+v, %v", what, j, err)
			}
			return j
		}
		s, parts := p.export(hour)
		if j := want("whole", standing.NotCompliant, s, parts...); !j.Sites["site-0"].InOrder() {
			t.Fatal(j.BySite[1].Because)
		}
		want("cut short", "", s, parts[0])

		short, shortParts := p.export(recount.Span{Last: time.Millisecond})
		s.Sites[1] = short.Sites[1]
		want("with a shorter period at one site", "", s, parts[0], shortParts[1])
		s.Sites[1].Dossier = wire.Hash{}
		want("with no dossier for it", standing.ComplianceUnconfirmed, s, parts[0])
		s.Sites = s.Sites[:1]
		want("with no entry for it", "", s, parts[0])
		s.Roster, s.Made = *first, s.Made.Add(-time.Hour)
		want("under an old edition and date", standing.ComplianceUnconfirmed, s, parts[0])
		if _, err := register.ReadSnapshot(*first, bytes.NewReader(s.Sign(p.operator.SigningKey()))); err == nil {
			t.Error("the operator signed a snapshot")
		}

		p.newRegister().Read(t.Context())
		cheat.Wipe(cheat.Names()...)
		s, parts = p.export(hour)
		j := want("once it is destroyed", standing.ComplianceUnconfirmed, s, parts...)
		if !strings.Contains(j.BySite[0].Why(), "seen a violation") || j.Claims.Answers.BadShare != 1 {
			t.Errorf("%+v", j.BySite[0])
		}
	})
}

func TestADossierOfASitesLastDaysShowsThatItLeftInGoodOrder(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		p := newProvider(t, []string{"--epoch=5s"})
		c := p.sites[0]
		time.Sleep(100 * time.Second) // The dossier will skip all but a minute of this.
		span := recount.Span{From: time.Now().UTC()}
		c.Chat(150)
		c.WaitSealed(c.Progress().Sealed + 1)
		time.Sleep(4500 * time.Millisecond)
		c.CutPort(strings.TrimPrefix(c.Node("tap-0").Public, "http://"), "checker", "client")
		last := c.Progress().Sealed + 1
		p.publish(func(e *evidence.Edition) {
			e.Sites[0].Left, e.Sites[0].LastEpoch = time.Now().Truncate(time.Second), last
		})
		c.WaitClosed(last + 1)
		c.Kill("tap")
		time.Sleep(15 * time.Second)
		r := p.newRegister()
		r.Read(t.Context())
		s, parts := p.export(span)
		if got, want := must(p.verify(s, parts...)), r.Judge(span); !got.Overall.InOrder() {
			t.Errorf("the dossier says %q, and the register %q", got.Because, want.Because)
		}
	})
}
