package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/process"
	"github.com/tapseal/tapseal/internal/site"
)

// This file has "accord enact", with which the office signs a proposal and puts it in the ledger.

type accordEnactCmd struct {
	ClientFlags
	Proposal string `arg:"" type:"existingfile" help:"The operator's proposal."`
	Sign     bool   `help:"Sign the proposal. Without this flag, only show what it changes."`
	Force    bool   `help:"Take a replica out of service even if that leaves the ledger without a majority or stops its seals, as when its key is stolen; give the checkers keys that no running one holds; keep a retired office's draw key; or raise the level, and so stop the nodes that cannot follow."`
	newKeyFlag
}

func (c accordEnactCmd) Run(ctx context.Context) error {
	if c.hasSites() {
		return c.runForSites(ctx)
	}
	text, err := config.ReadText(c.Proposal)
	if err != nil {
		return err
	}
	m, err := accord.DecodeAmendment(text)
	if err != nil {
		return fmt.Errorf("%s: %w", c.Proposal, err)
	}
	return c.enact(ctx, m)
}

func (c accordEnactCmd) enact(ctx context.Context, m *wire.Amendment) error {
	self, status, err := c.current(ctx)
	if err != nil && self != nil && self.RPC.KeyReplaced(ctx) {
		return c.finishWithNewKey(ctx, self, m)
	} else if err != nil {
		return fmt.Errorf("this run has signed nothing: %w", err)
	}
	a := self.Accord()
	// Merge accepts only an amendment with both signatures, so sign now. Without --sign, this signature never
	// leaves the process.
	self.Sign(m)
	amended, err := a.Merge([]wire.Amendment{*m})
	if err != nil {
		return err
	}
	if amended != a { // if they are the same, an earlier run has already put m in the ledger
		terms, err := evidence.CheckProposal(a, m)
		if err != nil {
			return err
		}
		// Only the signature of an office that stays shows that somebody will be able to sign the next amendment.
		if _, stays := amended.Own().Node(self.Name); !stays {
			others := slices.DeleteFunc(officesAtHand(site.Dir(c.Dir), amended), func(name string) bool {
				return !slices.Contains(a.Own().Names(wire.Office), name)
			})
			if c.As != "" || len(others) == 0 {
				return fmt.Errorf("%s cannot retire itself: enact this with the key of an office that stays", self.Name)
			}
			c.As = others[0]
			return c.enact(ctx, m)
		}
		if err := accord.CheckHeld(a, terms, self.Name, filepath.Dir(site.Dir(c.Dir).Key(self.Name)), c.NewKey); err != nil {
			return err
		}
		if err := review(a, &wire.Amendment{Number: m.Number, From: m.From, Terms: *terms}, &status); err != nil {
			return err
		}
		if terms.OpeningKey != a.Latest().OpeningKey && c.anyCheckerSays(ctx, self, accord.AskSentElsewhere(terms)) {
			return errors.New(`the new opening key was sent to a key that these terms give to no checker: ` +
				`make the checkers' new keys first, and run "tapseal keys opening" again with their new .pub files`)
		}
		drawKey := accord.CheckDrawKeyLeaves(a, terms)
		if !c.Force {
			spared := errors.Join(health.CheckReplicasToSpare(ctx, self, *terms), health.CheckSealsGoOn(a, *terms))
			if err := errors.Join(spared, c.checkOpeningKeys(ctx, self, terms), drawKey, health.CheckCanFollow(ctx, self, nil, *terms)); err != nil {
				return err
			}
		} else if drawKey != nil { // --force may have been meant for something else.
			fmt.Println("The draw key stays in force, so destroy every copy of the retired office's key file.")
		}
		if !c.Sign {
			fmt.Println("Nothing was signed. To agree, run this again with --sign.")
			return nil
		}
		if err := c.submit(ctx, self, m, amended); err != nil {
			return err
		}
		if len(a.Own().Names(wire.Office)) > 1 && self.RPC.LearnAmendments(ctx) && self.Accord().Includes(amended.Version()) {
			amended = self.Accord() // The ledger's copy may have another office's signature.
		}
	} else if c.Sign { // The folder's file does not show that the ledger has it, since the replicas may have been restored.
		if err := ledger.New(self).Amend(ctx, a.UpTo(m.Number).LastAmendment()); err != nil {
			return fmt.Errorf("this folder has the amendment, but the replicas do not confirm it: %w", err)
		}
	} else {
		fmt.Println("This folder has the amendment already. To have the replicas confirm it, run this again with --sign.")
		return nil
	}
	return c.save(amended)
}

// checkOpeningKeys returns an error if the terms t give the checkers keys that none of them is known to hold. No later amendment could
// mend that, since epochs are drawn in order. One holder is enough, because it can hand them to the others.
func (c accordEnactCmd) checkOpeningKeys(ctx context.Context, self *node.Self, t *wire.Terms) error {
	question := accord.AskOpeningKeys(t.OpeningKey, t.CheckersDrawKey)
	if t.OpeningKey == self.Accord().Latest().OpeningKey || c.anyCheckerSays(ctx, self, question) {
		return nil
	}
	return errors.New(`no running checker holds the new opening_key and checkers_draw_key, which are "key" and "draw" in opening.pub: ` +
		`compare them, and restart a checker after "tapseal keys accept"; if every checker gets a new key of its own too, use --force`)
}

// anyCheckerSays reports whether a running checker answers yes, or a checker's key file does. The lab has those at hand.
func (c accordEnactCmd) anyCheckerSays(ctx context.Context, self *node.Self, question string) bool {
	return slices.ContainsFunc(self.Accord().Checkers(), func(name string) bool {
		s, err := config.LoadSecrets(site.Dir(c.Dir).Key(name))
		return err == nil && accord.AnswerAsChecker(s, question)
	}) || health.AnyCheckerSays(ctx, self, question)
}

// finishWithNewKey completes an earlier run that was cut short after m had replaced the office's own key.
func (c accordEnactCmd) finishWithNewKey(ctx context.Context, old *node.Self, m *wire.Amendment) error {
	if c.NewKey == "" || !c.Sign {
		return errors.New("the replicas say that this key has been replaced, so an earlier run may have put the " +
			"amendment in the ledger: to confirm that and update accord.toml, run this again with --sign and --new-key")
	}
	old.Sign(m)
	amended, err := old.Accord().Merge([]wire.Amendment{*m})
	if err != nil {
		return err
	}
	self, err := process.Identify(amended, c.NewKey, "", slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer self.Close()
	if _, err := ledger.New(self).Status(ctx); err != nil {
		return fmt.Errorf("the replicas do not answer the new key either: %w", err)
	}
	return c.save(self.Accord())
}

// save updates the folder's accord.toml, once an amendment is in the ledger.
func (c accordEnactCmd) save(amended *wire.Accord) error {
	path := site.Dir(c.Dir).Accord()
	if err := config.UpdateAccord(path, amended); err != nil {
		return fmt.Errorf("the amendment is in the ledger, but %s lacks it; run this again: %w", path, err)
	}
	fmt.Printf("It is in the ledger. Any node that it adds or changes needs the new %s.\n", path)
	return nil
}

// submit puts an amendment in the ledger. Its error says whether that may have happened all the same.
func (accordEnactCmd) submit(ctx context.Context, self *node.Self, m *wire.Amendment, amended *wire.Accord) error {
	err := ledger.New(self).Amend(ctx, m)
	if err == nil {
		return nil
	}
	// The amendment itself may have cost the ledger its majority. The replicas that are left still hand it out.
	self.RPC.LearnAmendments(ctx)
	own, _ := amended.Own().Node(self.Name)
	ownKeyReplaced := own.Key != self.Secrets.Public()
	switch {
	case self.Accord().Includes(amended.Version()):
		fmt.Fprintln(os.Stderr, "The replicas have the amendment, but now have no majority: start any node that it has moved or given a new key.")
		return nil
	case ownKeyReplaced && self.RPC.KeyReplaced(ctx): // The replicas refused this key before their reply had left.
		return nil
	case errors.Is(err, quorum.ErrRejected):
		return fmt.Errorf("the amendment was refused: %w", err)
	}
	return fmt.Errorf(`the amendment was signed and sent, and may have taken effect, or may yet; run this again to find out: %w`, err)
}
