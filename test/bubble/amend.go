package bubble

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/model"
)

// A Change edits the terms for an amendment. The functions of this file make the usual ones.
type Change = func(*wire.Terms)

// Amend has the operator and the office make one amendment, from the earliest epoch that it can have, and returns
// that epoch. It returns once the ledger has the amendment, and does not wait for any node to hear of it.
//
// It starts the nodes that the amendment adds. A node whose key or address it changes is started again with the same disk:
// as soon as it hears of that and exits, and otherwise after two seconds. One that is down stays down, and one that is
// paused is left alone until it is resumed.
func (c *Cluster) Amend(changes ...Change) (from uint64) {
	c.t.Helper()
	from, err := c.TryAmend(changes...)
	c.check(err)
	return from
}

// AmendLater enacts an amendment of the policy or the models that will not apply during the test.
func (c *Cluster) AmendLater(changes ...Change) {
	c.t.Helper()
	if err := c.submit(c.Accord(), changed(c.Accord(), changes), 1<<20); err != nil {
		c.t.Fatal(err)
	}
}

// TryAmend is like Amend, but returns an error if "tapseal accord" would refuse the terms, or the ledger has not
// taken them within [Timeout].
func (c *Cluster) TryAmend(changes ...Change) (from uint64, err error) {
	return c.amend(false, changes)
}

// ForceAmend is like TryAmend with --force: it takes a vault or a replica out of service even if that cannot be spared.
func (c *Cluster) ForceAmend(changes ...Change) (from uint64, err error) {
	return c.amend(true, changes)
}

func (c *Cluster) amend(force bool, changes []Change) (from uint64, err error) {
	a := c.Accord()
	terms := changed(a, changes)
	if err := evidence.CheckChange(a, terms); err != nil {
		return 0, err
	}
	if !force {
		vault, office := c.As(c.Names("vault")[0]), c.As(c.office())
		if err := errors.Join(health.CheckVaultsToSpare(c.t.Context(), vault, terms), health.CheckReplicasToSpare(c.t.Context(), office, terms)); err != nil {
			return 0, err
		}
	}
	earlier := a.Amendments()
	taken := func() bool { return len(c.Accord().Amendments()) > len(earlier) }
	Within(Timeout, func() bool {
		if !taken() {
			err = c.submit(a, terms, 0)
		}
		return taken()
	})
	if !taken() {
		return 0, fmt.Errorf("the ledger did not take the amendment: %w", err)
	}
	from = c.Accord().Amendments()[len(earlier)].From
	c.Note("amendment %d applies from epoch %d: %.300s", len(earlier)+1, from, strings.Join(accord.DescribeLast(c.Accord().At(from)), " "))
	time.AfterFunc(administratorDelay, c.replaceStale)
	for _, n := range terms.Nodes {
		if _, existed := a.Own().Node(n.Name); !existed {
			c.Restart(n.Name)
		}
	}
	return from, nil
}

func changed(a *wire.Accord, changes []Change) wire.Terms {
	terms := *a.Latest()
	terms.Nodes, terms.Models = slices.Clone(terms.Nodes), slices.Clone(terms.Models)
	for i := range terms.Nodes {
		terms.Nodes[i].Gateways = slices.Clone(terms.Nodes[i].Gateways)
	}
	for _, change := range changes {
		change(&terms)
	}
	return terms
}

// Misinform gives a running replica an amendment that both parties have signed, but that the ledger never took. The replica then
// passes it on in every way that it would a true one.
func (c *Cluster) Misinform(replica string, from uint64, changes ...Change) error {
	a := c.Accord()
	m := &wire.Amendment{Number: a.AmendmentCount() + 1, From: from, Terms: changed(a, changes)}
	m.Agree(a, c.Secrets(accord.OperatorName).SigningKey())
	c.As(c.office()).Sign(m)
	c.mu.Lock()
	c.misinformed = replica
	c.mu.Unlock()
	c.Note("%s holds a refused amendment, from epoch %d", replica, from)
	_, err := c.Self(replica).Adopt(append(a.Amendments(), *m))
	return err
}

// submit makes one attempt to have the ledger take the next amendment of a, from the given epoch at the earliest.
func (c *Cluster) submit(a *wire.Accord, terms wire.Terms, from uint64) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second)
	defer cancel()
	operator, office := c.Secrets(accord.OperatorName), c.As(c.office())
	status, err := ledger.New(office).Status(ctx)
	if err != nil {
		return err
	}
	m := &wire.Amendment{Number: 1, From: max(from, accord.Earliest(a, &terms, status.Sealed)), Terms: terms}
	for _, earlier := range a.Amendments() {
		m.Number, m.From = earlier.Number+1, max(m.From, earlier.From+1)
	}
	m.Agree(a, operator.SigningKey())
	office.Sign(m)
	results, err := ledger.New(office).Submit(ctx, m)
	return errors.Join(append(results, err)...)
}

// Entry returns a node's entry in some terms, for a Change to edit.
func Entry(t *wire.Terms, name string) *wire.Node {
	return &t.Nodes[slices.IndexFunc(t.Nodes, func(n wire.Node) bool { return n.Name == name })]
}

// withNewSigningKey keeps a copy of some secrets with a new signing key, and returns that key's public half.
func (c *Cluster) withNewSigningKey(s config.Secrets) wire.Key {
	s.Signing = accord.NewSecret()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.keys[s.Public()] = s
	return s.Public()
}

// NewKey replaces the keys of nodes, or of the "operator". With any office, all get new keys and a new draw key.
func (c *Cluster) NewKey(who ...string) Change {
	return func(t *wire.Terms) {
		names := c.Names(who...)
		if slices.ContainsFunc(c.Names("office"), func(name string) bool { return slices.Contains(names, name) }) {
			names = slices.Compact(slices.Sorted(slices.Values(append(names, c.Names("office")...))))
		}
		draw, public := accord.NewDrawKey()
		for _, name := range names {
			s := c.Secrets(name)
			if s.Draw != (wire.Key{}) {
				s.Retired = append(slices.Clip(s.Retired), s.Draw)
				s.Draw, t.DrawKey = draw, public
			}
			if name == accord.OperatorName {
				t.Operator = c.withNewSigningKey(s)
			} else {
				Entry(t, name).Key = c.withNewSigningKey(s)
			}
		}
	}
}

// NewOpeningKey replaces the key to which openings are encrypted. Checkers read their key files only when they start, so
// the amendment must replace their own keys too, which this does.
func (c *Cluster) NewOpeningKey() Change {
	return func(t *wire.Terms) {
		var secret wire.Key
		secret, t.OpeningKey, t.CheckersDrawKey = accord.NewOpeningKey()
		for _, name := range c.Names("checker") {
			s := c.Secrets(name)
			s.Opening, s.Retired = secret, append(slices.Clip(s.Retired), s.Opening)
			Entry(t, name).Key = c.withNewSigningKey(s)
		}
	}
}

// ForgetEarlierKeys takes a node's replaced secrets out of its key file, from its next start.
func (c *Cluster) ForgetEarlierKeys(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.secrets(name)
	s.Retired = nil
	c.keys[s.Public()] = s
}

// Move gives nodes another address for the other nodes to call them at.
func (c *Cluster) Move(who ...string) Change {
	return func(t *wire.Terms) {
		for _, name := range c.Names(who...) {
			Entry(t, name).Addr = c.net.FreeAddr()
		}
	}
}

// MovePublic gives taps, or the office, another address for clients.
func (c *Cluster) MovePublic(who ...string) Change {
	return func(t *wire.Terms) {
		for _, name := range c.Names(who...) {
			Entry(t, name).Public = "http://" + c.net.FreeAddr()
		}
	}
}

// Add adds a node. A new tap has every gateway behind it, and a new gateway is behind every tap.
// If there are racks, a vault or a gateway joins the one with fewest vaults.
func (c *Cluster) Add(name string) Change {
	return func(t *wire.Terms) {
		role, _ := site.SplitName(name)
		added, secrets := wire.Node{Name: name, Role: wire.Role(role), Addr: c.net.FreeAddr()}, c.Secrets(accord.OperatorName)
		if added.Role == wire.Tap {
			added.Public, secrets = "http://"+c.net.FreeAddr(), config.Secrets{}
		} else if added.Role == wire.Office {
			added.Addr, added.Public, secrets = "", "http://"+added.Addr, c.Secrets(c.office())
		}
		for i, n := range t.Nodes {
			if n.Role == added.Role && (added.Rack == "" || inRack(t, n.Rack) < inRack(t, added.Rack)) {
				added.Rack = n.Rack
			}
			if added.Role == wire.Tap && n.Role == wire.Gateway {
				added.Gateways = append(added.Gateways, n.Name)
			} else if added.Role == wire.Gateway && n.Role == wire.Tap {
				t.Nodes[i].Gateways = append(n.Gateways, name)
			}
		}
		added.Key = c.withNewSigningKey(secrets)
		t.Nodes = append(t.Nodes, added)
	}
}

// inRack counts the vaults of a rack.
func inRack(t *wire.Terms, rack string) (vaults int) {
	for _, n := range t.Nodes {
		if n.Role == wire.Vault && n.Rack == rack {
			vaults++
		}
	}
	return vaults
}

// Retire removes a node from the terms, and from each tap's gateways.
func (c *Cluster) Retire(name string) Change {
	return func(t *wire.Terms) {
		t.Nodes = slices.DeleteFunc(t.Nodes, func(n wire.Node) bool { return n.Name == name })
		for i, n := range t.Nodes {
			t.Nodes[i].Gateways = slices.DeleteFunc(n.Gateways, func(g string) bool { return g == name })
		}
	}
}

// SetPolicy changes lines of the policy, such as "samples=5".
func (c *Cluster) SetPolicy(settings ...string) Change {
	return func(t *wire.Terms) {
		for _, setting := range settings {
			c.check(accord.SetPolicy(&t.Policy, setting))
		}
	}
}

// SetModels declares these of the built-in models, and no others.
func (c *Cluster) SetModels(names ...string) Change {
	return func(t *wire.Terms) {
		t.Models = nil
		for _, name := range names {
			t.Models = append(t.Models, model.Named(name).Declaration())
		}
	}
}

// Declare makes a name stand for built-in models' profiles. So it gives a model new weights, or adds or moves an alias.
func (c *Cluster) Declare(name string, models ...*model.Model) Change {
	var declared []wire.Model
	for _, m := range models {
		declared = append(declared, wire.Model{Name: name, Profile: m.Declaration().Profile})
	}
	return func(t *wire.Terms) { t.Models = accord.WithModel(t.Models, declared...) }
}

// RotateRetentionKey takes a step of "tapseal keys retention", which is "add", "use" or "drop", if the nodes' answers
// show it to be safe. It changes only the key files. The test then restarts the vaults, or after "use" the gateways.
func (c *Cluster) RotateRetentionKey(step string) error {
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	operator, vault := c.Secrets(accord.OperatorName), c.As(c.Names("vault")[0])
	switch step {
	case "add":
		accord.AddRetentionKey(&operator)
	case "use":
		accord.UseNextRetentionKey(&operator)
	case "drop":
		accord.DropOldRetentionKeys(&operator)
	default:
		return fmt.Errorf("a rotation has no step %q", step)
	}
	if err := retention.LearnNodes(ctx, vault); err != nil {
		return err
	}
	if err := retention.CheckRotation(ctx, vault, operator, step == "drop"); err != nil {
		return err
	}
	c.Note("retention key: %s", step)
	c.mu.Lock()
	defer c.mu.Unlock()
	for public, s := range c.keys {
		if s.Retention != (wire.Key{}) {
			s.Retention, s.NextRetention, s.OldRetention = operator.Retention, operator.NextRetention, operator.OldRetention
			c.keys[public] = s
		}
	}
	return nil
}
