package sites

import (
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/office/register"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestADossierFailsIfItsKeyHadBeenReplaced(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p, hour := newProvider(t, nil), recount.Span{Last: time.Hour}
		c, first := p.sites[0], p.roster.Load()
		tell := func(r evidence.Roster) {
			settings := register.Config{Data: t.TempDir(), Log: slog.New(slog.DiscardHandler), Open: func(evidence.Site) (*node.Self, error) {
				return node.NewOn(c.Machine("register"), c.Accord(), "office-0", c.Secrets("office-0"), "", slog.New(slog.DiscardHandler))
			}}
			if untold := register.Tell(t.Context(), settings, r); len(untold) > 0 {
				t.Fatalf("%v were not told", untold)
			}
		}
		c.WaitClosed(1)
		p.publish(func(e *evidence.Edition) { e.Name = "renamed" })
		tell(*p.roster.Load())
		p.roster.Store(first) // An edition that leaves the key alone spoils no dossier.
		early, earlyParts := p.export(hour)
		p.publish(func(e *evidence.Edition) { e.Name = "renamed" })
		p.publish(func(e *evidence.Edition) { e.Office = config.Secrets{Signing: accord.NewSecret()}.Public() })
		latest := p.roster.Load()
		tell(*latest)

		// steal signs for evidence that is gathered now, as the first edition's office.
		steal := func() error {
			var part strings.Builder
			d := must(c.Reader().WriteDossier(t.Context(), &part, hour))
			s := early
			s.Made, s.Sites = time.Now().UTC().Truncate(time.Microsecond), []register.Checkpoint{{Accord: d.Accord, Dossier: d.Sum}}
			_, err := p.verify(s, []byte(part.String()))
			return err
		}
		for _, trusted := range []*evidence.Roster{first, latest} {
			p.roster.Store(trusted)
			if err := steal(); err == nil || !strings.Contains(err.Error(), "had been replaced") {
				t.Errorf("under edition %d, the thief's dossier gives %v", len(*trusted), err)
			}
			if _, err := p.verify(early, earlyParts...); err != nil {
				t.Errorf("under edition %d, a dossier from before the replacement gives %v", len(*trusted), err)
			}
		}
		p.roster.Store(first)
		if _, err := p.newRegister().WriteDossier(t.Context(), io.Discard, hour, p.office.SigningKey(), t.TempDir()); err == nil {
			t.Error("an office with an old folder exports what will not verify")
		}

		own := (*first)[0] // The thief has the site's key too, and makes a longer roster of its own.
		own.Name = "the thief's"
		p.roster.Store(new(evidence.Roster))
		p.publish(func(e *evidence.Edition) { *e = own })
		for range len(*latest) {
			p.publish(func(*evidence.Edition) {})
		}
		tell(*p.roster.Load())
		p.roster.Store(latest)
		if err := steal(); err == nil || !strings.Contains(err.Error(), "had been replaced") {
			t.Errorf("with the roster pushed out, the thief's dossier gives %v", err)
		}
	})
}
