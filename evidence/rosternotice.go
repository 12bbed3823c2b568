package evidence

import (
	"errors"
	"slices"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// A RosterNotice is how the office tells a site's checkers of the roster that lists the site. Without it they would take
// a failover to another site for a bypass. The replicas keep only the latest, and list it in each [Testimony].
type RosterNotice struct {
	Roster Roster
	wire.Signed
}

func (*RosterNotice) Kind() string          { return "roster-notice" }
func (*RosterNotice) Key() string           { return "roster" }
func (n *RosterNotice) Body(c *canon.Coder) { n.Roster.code(c) }

// Verify checks that the office signed the notice, and that its roster is valid and lists the site.
func (n *RosterNotice) Verify(a *wire.Accord) error {
	if err := a.CheckSigned(n); err != nil {
		return err
	}
	if len(n.Roster) == 0 || !n.Roster.Lists(a) {
		return errors.New("the roster does not list this site")
	}
	_, err := Roster(nil).Merge(n.Roster)
	return err
}

// Replaces reports whether n is kept in place of a verified notice.
func (n *RosterNotice) Replaces(held *RosterNotice) bool { return len(n.Roster) > len(held.Roster) }

// Lists reports whether the latest edition has the site of an accord.
func (r Roster) Lists(a *wire.Accord) bool {
	return slices.ContainsFunc(r.Latest().Sites, func(s Site) bool { return s.Accord == a.ID() })
}
