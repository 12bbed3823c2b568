package register

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/parallel"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/epochlog"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
)

// A Dossier is a period's evidence at all the sites. Its file is a [Snapshot], and then each site's own dossier in the
// roster's order. A site that has none is silent, so the office can leave one out only by leaving the standing
// unconfirmed.
type Dossier struct {
	*Snapshot
	parts []*recount.Dossier // one for each of its Sites, or nil

	witnessed []epochlog.Witnessed // likewise, but only for the exporter, since the file does not have it
}

func newDossier(s *Snapshot) *Dossier {
	return &Dossier{s, make([]*recount.Dossier, len(s.Sites)), make([]epochlog.Witnessed, len(s.Sites))}
}

// WriteDossier writes the dossier of a span, for a register that does not run. It makes drafts in the folder scratch.
func (r *Register) WriteDossier(ctx context.Context, to io.Writer, span recount.Span, office ed25519.PrivateKey,
	scratch string) (*Dossier, error) {
	followers := r.listed.Load().followers
	d, inPeriod := newDossier(r.Snapshot(span)), r.Judge(span).Views
	d.Span = &span
	errs := make([]error, len(followers))
	parallel.Each(followers, func(i int, f *follower) {
		defer f.close()
		kept := f.view.Load()
		errs[i] = kept.unknown
		if kept.unknown != nil || f.self == nil {
			return
		}
		part, err := f.writeDossier(ctx, filepath.Join(scratch, f.site.Name), span)
		if err == nil && part.Standing().Overall != standing.NotCompliant {
			err = f.checkKeptIn(ctx, kept, part.Reading)
		}
		if _, ofOurDisk := errors.AsType[*fs.PathError](err); ofOurDisk {
			errs[i] = err
		} else if err == nil {
			d.witnessed[i] = f.reader.Witnessed(ctx)
			d.parts[i], d.Sites[i] = part, Checkpoint{
				Accord: part.Accord, Cosignatures: lastCosigned(part.Reading), Dossier: part.Sum,
			}
		} else if inPeriod[f.site.Name] != nil {
			r.config.Log.Warn("the dossier lacks a site", "site", f.site.Name, "error", err)
		}
	})
	if err := errors.Join(append(errs, ctx.Err())...); err != nil {
		return nil, err
	}
	if err := d.checkKeyInForce(d.Roster); err != nil {
		return nil, fmt.Errorf("the dossier would not verify, since %w: export with the latest roster.toml and its key", err)
	}
	_, err := to.Write(d.Sign(office))
	for i, f := range followers {
		if err == nil && d.parts[i] != nil {
			err = copyFile(to, filepath.Join(scratch, f.site.Name))
		}
	}
	return d, err
}

func (f *follower) writeDossier(ctx context.Context, path string, span recount.Span) (*recount.Dossier, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	d, err := f.reader.WriteDossier(ctx, file, span)
	return d, errors.Join(err, file.Close())
}

// checkKeptIn returns an error if a site's evidence is not of the history that the register has kept, or has less.
func (f *follower) checkKeptIn(ctx context.Context, kept *View, part *recount.Reading) error {
	if len(kept.Replaced) > 0 {
		return recount.ErrTwoHistories
	}
	if err := kept.CheckKeptIn(part); err != nil || kept.Last() == 0 || kept.Last() >= part.Range.Skip {
		return err
	}
	// They have no epoch in common, so the replicas must show that their history goes on from the kept one.
	next, err := f.reader.Next(ctx, kept.Reading)
	if err != nil {
		return err
	}
	return next.CheckRootsIn(part)
}

func copyFile(to io.Writer, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(to, file)
	return err
}

// ReadDossier verifies the dossiers that follow a snapshot, which must have a span.
func (s *Snapshot) ReadDossier(from io.Reader) (*Dossier, error) {
	d := newDossier(s)
	for i, site := range s.Sites {
		if site.Dossier == (wire.Hash{}) {
			continue
		}
		part, err := recount.ReadDossier(site.Accord, from)
		if err == nil && (part.Sum != site.Dossier || part.Span != *s.Span) {
			err = errors.New("its dossier is not the one that was signed, or is of another period")
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", s.Roster.Latest().Sites[i].Name, err)
		}
		d.parts[i] = part
	}
	if err := d.checkKeyInForce(s.trusted); err != nil {
		return nil, err
	}
	return d, nil
}

// Judge judges the dossier's period. trusted is the reader's own roster, in case the office chose an edition from
// before some site had joined.
func (d *Dossier) Judge(trusted evidence.Roster) *Judgement {
	roster, end := d.Roster, d.Made
	if len(trusted) > len(roster) {
		roster = trusted
	}
	for _, part := range d.parts {
		if part != nil && part.Reading.Read.After(end) {
			end = part.Reading.Read
		}
	}
	if !d.Span.To.IsZero() && d.Span.To.Before(end) {
		end = d.Span.To
	}
	views := make([]*View, len(roster.Latest().Sites))
	for i, s := range roster.Latest().Sites {
		switch listed := i < len(d.parts); {
		case listed && d.parts[i] != nil:
			views[i] = &View{Reading: d.parts[i].Reading, Accord: d.parts[i].Accord, Witnessed: d.witnessed[i]}
		case listed && d.Sites[i].Violation:
			views[i] = &View{Reading: new(recount.Reading), Err: errUnproved, unknown: errUnproved}
		case listed && d.Sites[i].InSpan:
			views[i] = &View{Reading: new(recount.Reading), Err: errLacking, unknown: errLacking}
		case listed || !s.Joined.After(end):
			views[i] = &View{Reading: new(recount.Reading), Err: errLacking}
		}
	}
	j := judge(roster, views, *d.Span, d.Made, func(v *View) string {
		if v.Read.Before(d.Made.Add(-standing.ClockSpread)) && (d.Span.To.IsZero() || v.Read.Before(d.Span.To)) {
			return "Its evidence is from " + v.Read.UTC().Format(time.DateTime) + " UTC, before the dossier was made."
		}
		return ""
	})
	var unshown []string
	for name, v := range j.Others {
		if v.Accord == nil {
			unshown = append(unshown, name)
		}
	}
	for _, s := range j.BySite {
		if s.Silent {
			j.Lacking = append(j.Lacking, s.Name)
		}
	}
	j.Lacking = slices.Sorted(slices.Values(append(j.Lacking, unshown...)))
	if len(unshown) > 0 {
		j.Cautions = append(j.Cautions, "It has no evidence of "+evidence.ListNames(unshown)+", which had left before this period "+
			"by the roster. Only both parties' signatures say that nothing was served there since.")
	}
	if key := d.Roster.Latest().Office; key != roster.Latest().Office {
		j.Cautions = append(j.Cautions, fmt.Sprintf("It is signed with the office's key of edition %d, which has been "+
			"replaced since. Its evidence is from before the sites' replicas heard of that.", len(d.Roster)))
	}
	return j
}

var (
	errLacking  = errors.New("the dossier lacks it")
	errUnproved = errors.New("the dossier lacks it, but the office says that it had seen a violation there")
)
