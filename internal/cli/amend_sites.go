package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
)

// This file has the commands of amend.go for a roster's folder. They make one ordinary amendment at each site. That
// cannot be atomic, so each goes on past a site that fails, names those that lag, and can be run again.

// eachSite calls do for each site that has not left, and returns an error that names those for which it failed.
func (f ClientFlags) eachSite(ctx context.Context, do func(name string, at ClientFlags) error) error {
	roster, err := f.roster()
	if err != nil {
		return err
	}
	var lagging []string
	for _, s := range roster.Latest().Sites {
		if s.HasLeft() {
			continue
		}
		err := ctx.Err()
		if err == nil {
			err = do(s.Name, f.atSite(s))
		}
		if err != nil {
			fmt.Fprintf(os.Stderr, "tapseal: %s: %v\n", s.Name, err)
			lagging = append(lagging, s.Name)
		}
	}
	if len(lagging) > 0 {
		return fmt.Errorf("these sites lag: %s", strings.Join(lagging, ", "))
	}
	return nil
}

func printSiteHeading(name string) { fmt.Printf("== %s\n", name) }

func (c accordFetchCmd) runForSites(ctx context.Context) error {
	return c.eachSite(ctx, func(name string, at ClientFlags) error {
		printSiteHeading(name)
		return accordFetchCmd{at}.Run(ctx)
	})
}

func (c accordTermsCmd) runForSites(ctx context.Context) error {
	var all []*wire.Terms
	err := c.eachSite(ctx, func(name string, at ClientFlags) error {
		self, _, err := at.current(ctx)
		if self == nil {
			return err
		} else if err != nil {
			fmt.Fprintf(os.Stderr, "%s does not answer, so this goes by its accord.toml.\n", name)
		}
		all = append(all, self.Accord().Latest())
		return nil
	})
	if err != nil {
		return err
	}
	shared, err := accord.ShareTerms(all)
	if err != nil {
		return err
	}
	return accord.CreateFile(c.Out, shared, 0o644)
}

func (c accordProposeCmd) runForSites(ctx context.Context) error {
	if _, err := accord.ApplySharedTerms(c.Terms, wire.Terms{}); err != nil {
		return err
	}
	var proposals []byte
	lag := c.eachSite(ctx, func(name string, at ClientFlags) error {
		printSiteHeading(name)
		own := c
		own.ClientFlags = at
		m, err := own.propose(ctx, func(a *wire.Accord) (wire.Terms, error) {
			return accord.ApplySharedTerms(c.Terms, *a.Latest())
		})
		if errors.Is(err, errNoChange) {
			fmt.Println("It has these terms already.")
			return nil
		} else if err == nil {
			proposals = fmt.Appendf(proposals, "%s: %s\n", name, accord.EncodeAmendment(m))
		}
		return err
	})
	if proposals == nil && lag == nil {
		return fmt.Errorf("%s %w", c.Terms, errNoChange)
	} else if proposals == nil {
		return fmt.Errorf("nothing was proposed: %w", lag)
	}
	if err := writeOut(c.Out, proposals); err != nil || lag == nil {
		return err
	}
	return fmt.Errorf("%w; %s has the others: once that is enacted, run this again", lag, c.Out)
}

// proposalHeading finds the site's name that comes before each amendment in a proposal for several.
var proposalHeading = regexp.MustCompile(`(?m)^\s*([a-z0-9-]+):`)

func (c accordEnactCmd) runForSites(ctx context.Context) error {
	text, err := config.ReadText(c.Proposal)
	if err != nil {
		return err
	}
	roster, err := c.roster()
	if err != nil {
		return err
	}
	proposals, encoded := map[string]*wire.Amendment{}, proposalHeading.Split(text, -1)
	for i, heading := range proposalHeading.FindAllStringSubmatch(text, -1) {
		name := heading[1]
		if !slices.ContainsFunc(roster.Latest().Sites, func(s evidence.Site) bool { return s.Name == name && !s.HasLeft() }) {
			return fmt.Errorf("%s amends %s, which is not in the roster", c.Proposal, name)
		}
		if proposals[name], err = accord.DecodeAmendment(encoded[i+1]); err != nil {
			return fmt.Errorf("%s: %s: %w", c.Proposal, name, err)
		}
	}
	if len(proposals) == 0 {
		return fmt.Errorf("%s is no proposal for several sites, so %w", c.Proposal, c.errOneSite())
	}
	err = c.eachSite(ctx, func(name string, at ClientFlags) error {
		printSiteHeading(name)
		if proposals[name] == nil {
			fmt.Println("The proposal does not amend it.")
			return nil
		}
		own := c
		own.ClientFlags = at
		return own.enact(ctx, proposals[name])
	})
	if err != nil {
		return fmt.Errorf("%w; run this again, or if it is too late, have the operator propose the same file again", err)
	}
	return nil
}
