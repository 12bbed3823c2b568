package register

import (
	"context"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/core/parallel"
	"github.com/tapseal/tapseal/evidence"
)

// An edition has no date, and a dossier's own is its signer's word. But replicas can say which came first. The office gives each
// site's replicas every new edition, and their testimonies list the latest that they have. So a dossier whose evidence was gathered
// after its key had been replaced carries the proof of that, and one from before never does.

// checkKeyInForce returns an error if two of a site's replicas knew, as they testified, that the dossier's key had been replaced.
func (d *Dossier) checkKeyInForce(trusted evidence.Roster) error {
	key := d.Roster.Latest().Office
	ends := func(r evidence.Roster) bool { return len(r) > len(d.Roster) && r.Latest().Office != key }
	for i, part := range d.parts {
		if part == nil {
			continue
		}
		knew := 0
		for _, held := range part.Rosters {
			// A thief who also has the office's key at the site could push the roster out with a longer one of its own.
			if own := held.ID() == d.Roster.ID(); own && ends(held) || !own && ends(trusted) {
				knew++
			}
		}
		if knew >= 2 {
			return fmt.Errorf("it is signed with the office's key of edition %d, which had been replaced before %s's replicas gave their evidence",
				len(d.Roster), d.Roster.Latest().Sites[i].Name)
		}
	}
	return nil
}

// Tell gives a roster to each site's replicas, and returns the names of the sites where that failed, less those that have left.
// A register that runs does the same by itself.
func Tell(ctx context.Context, c Config, roster evidence.Roster) (untold []string) {
	sites := roster.Latest().Sites
	untold = make([]string, len(sites))
	parallel.Each(sites, func(i int, s evidence.Site) {
		f := newFollower(c, s)
		defer f.close()
		told := f.open(new(View)) == nil && f.tell(ctx, roster)
		if !told && !s.HasLeft() {
			untold[i] = s.Name
		}
	})
	return slices.DeleteFunc(untold, func(name string) bool { return name == "" })
}
