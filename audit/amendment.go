package audit

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/internal/canon"
)

// An Amendment replaces the accord's terms from an epoch on.
// The operator agrees to it, and then the office signs it.
type Amendment struct {
	Number    uint64 // from 1, with no holes
	From      uint64 // the first epoch under the new terms
	Terms     Terms
	Agreement [ed25519.SignatureSize]byte // the operator's
	Signed
}

func (*Amendment) kind() string  { return "amendment" }
func (m *Amendment) Key() string { return fmt.Sprintf("amendment/%010d", m.Number) }

func (m *Amendment) proposal(c *canon.Coder) {
	c.U64(&m.Number)
	c.U64(&m.From)
	m.Terms.code(c)
}

func (m *Amendment) body(c *canon.Coder) {
	m.proposal(c)
	c.Fixed(m.Agreement[:])
}

// Agree adds the operator's signature.
func (m *Amendment) Agree(a *Accord, operator ed25519.PrivateKey) {
	copy(m.Agreement[:], ed25519.Sign(operator, canon.Append(a.Domain("agreement"), m.proposal)))
}

// Verify checks m against the terms that it amends, which a must include.
func (m *Amendment) Verify(a *Accord) error {
	for a.amendment != nil && a.amendment.Number >= m.Number {
		a = a.previous
	}
	_, err := a.Amend(m)
	return err
}

// Amend returns the accord with its next amendment applied.
func (a *Accord) Amend(m *Amendment) (*Accord, error) {
	var last Amendment
	if a.amendment != nil {
		last = *a.amendment
	}
	if m.Number != last.Number+1 || m.From <= last.From {
		return nil, fmt.Errorf("amendment %d from epoch %d does not follow amendment %d from epoch %d", m.Number, m.From, last.Number, last.From)
	}
	if err := a.checkSigned(m, m.From, Office); err != nil {
		return nil, err
	}
	if !ed25519.Verify(a.Operator[:], canon.Append(a.Domain("agreement"), m.proposal), m.Agreement[:]) {
		return nil, errors.New("the operator did not sign this amendment")
	}
	next, err := a.successor(m.Terms)
	if err != nil {
		return nil, err
	}
	next.id, next.amendment, next.previous = a.id, m, a
	return next, nil
}

// CheckChange reports why no amendment could put t in the place of a's terms, if that is so.
func (a *Accord) CheckChange(t Terms) error {
	_, err := a.successor(t)
	return err
}

func (a *Accord) successor(t Terms) (*Accord, error) {
	next, err := NewAccord(t)
	if err != nil {
		return nil, err
	}
	for _, role := range []Role{Replica, Checker} {
		if !slices.Equal(a.Names(role), next.Names(role)) {
			return nil, fmt.Errorf("an amendment may replace a %s's key or host, but not add, remove or rename one", role)
		}
	}
	if p, q := a.Policy, next.Policy; p.MaxBody != q.MaxBody || p.MaxTokens != q.MaxTokens || p.MaxAge != q.MaxAge {
		return nil, errors.New("an amendment may not change max_body, max_tokens or max_age: exchanges admitted under them outlive any epoch")
	}
	replaced := 0
	for _, name := range a.Names(Replica) {
		if was, is := a.byName[name], next.byName[name]; was.Key != is.Key || was.Addr != is.Addr {
			replaced++
		}
	}
	if replaced > 1 {
		return nil, errors.New("an amendment may replace only one replica's key or host, so that the others hold its data and vouch for it")
	}
	if err := checkRing(a.Names(Vault), next.Names(Vault)); err != nil {
		return nil, err
	}
	return next, nil
}

// WidestStripe is how many neighbouring vaults share each thing that is retained. Where there are fewer, all do.
const WidestStripe = 9

// checkRing refuses a change of vaults that could lose what they hold. Nobody reads a retired vault, and a
// confirmed write is only sure to survive one loss. Repair then needs a vault to rebuild on. Keeping the order keeps each vault's peers few.
func checkRing(was, is []string) error {
	shared := func(names, others []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(others, name) })
	}
	switch kept, least := shared(was, is), min(len(was), WidestStripe); {
	case len(kept) < max(len(was)-1, 1):
		return errors.New("an amendment may retire only one vault, and not the only one, so that the others can rebuild its shards")
	case len(is) < least:
		return fmt.Errorf("an amendment must leave at least %d vaults, one for each shard of a stripe: add one in the place of the one that is retired", least)
	case !slices.Equal(kept, shared(is, was)):
		return errors.New("an amendment may not change the order of the vaults, which decides which of them share stripes")
	}
	return nil
}

// Merge returns the accord with those of the amendments, oldest first, that it lacks.
// It fails if any is invalid, or differs from the one that a has under its number.
func (a *Accord) Merge(amendments []Amendment) (*Accord, error) {
	known := a.Amendments()
	for i := range amendments {
		m := &amendments[i]
		if n := m.Number; n >= 1 && n <= uint64(len(known)) {
			if !bytes.Equal(Marshal(m), Marshal(&known[n-1])) {
				return nil, fmt.Errorf("there are two different amendments numbered %d", n)
			}
			continue
		}
		var err error
		if a, err = a.Amend(m); err != nil {
			return nil, fmt.Errorf("amendment %d: %w", m.Number, err)
		}
	}
	return a, nil
}

// At returns the accord as it stands for the given epoch.
func (a *Accord) At(epoch uint64) *Accord {
	for a.amendment != nil && a.amendment.From > epoch {
		a = a.previous
	}
	return a
}

// CancelTime is how long a tap gives a gateway to end an over-age exchange, before it disconnects and records the end itself.
const CancelTime = 30 * time.Second

// Earliest returns the first epoch from which new terms may apply, given the last one sealed.
// That is never the open epoch. If they withdraw a model, it is late enough for every
// exchange that is running on that model to have ended.
func (a *Accord) Earliest(t *Terms, sealed uint64) uint64 {
	if !slices.ContainsFunc(a.Models, func(m Model) bool { return !slices.Contains(t.Models, m) }) {
		return sealed + 2
	}
	epoch, silence := a.Policy.Epoch.Duration, a.Policy.Silence.Duration // a silent tap's records may still turn up
	for open := a.At(sealed + 1); a != open; {
		a = a.previous
		epoch, silence = min(epoch, a.Policy.Epoch.Duration), max(silence, a.Policy.Silence.Duration)
	}
	return sealed + 3 + uint64((a.Policy.MaxAge.Duration+CancelTime+silence)/epoch)
}

// Serves reports whether the name stands for one declared model in the given epoch and in all
// later ones. Only then can an honest answer not be a mismatch, whichever epoch it falls in.
func (a *Accord) Serves(name string, epoch uint64) bool {
	digest, ok := a.Model(name)
	for oldest := a.At(epoch); ok && a != oldest; {
		a = a.previous
		ok = slices.Contains(a.Models, Model{name, digest})
	}
	return ok
}

// Amendments returns the amendments that a includes, oldest first.
func (a *Accord) Amendments() []Amendment {
	if a.amendment == nil {
		return nil
	}
	return append(a.previous.Amendments(), *a.amendment)
}
