package audit

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
)

// An Amendment replaces the accord's terms, starting at a given epoch. It needs two signatures: the
// operator first calls [Amendment.Agree], and the office then calls [Sign].
type Amendment struct {
	Number    uint64 // amendments are numbered consecutively from 1
	From      uint64 // the first epoch under the new terms
	Terms     Terms
	Agreement [ed25519.SignatureSize]byte // the operator's signature over the fields above
	Signed
}

func (*Amendment) kind() string  { return "amendment" }
func (m *Amendment) Key() string { return fmt.Sprintf("amendment/%010d", m.Number) }

// proposal encodes the part of the amendment that the operator signs.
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

// Verify checks that m is a valid amendment of the terms that came before m. The accord a must include
// every earlier amendment, and may include m and later ones.
func (m *Amendment) Verify(a *Accord) error {
	for a.amendment != nil && a.amendment.Number >= m.Number {
		a = a.previous
	}
	_, err := a.Amend(m)
	return err
}

// Amend verifies that m is the accord's next amendment, and returns the accord with m applied.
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
	next, err := a.withTerms(m.Terms)
	if err != nil {
		return nil, err
	}
	next.id, next.amendment, next.previous = a.id, m, a
	next.retire()
	next.version = sha256.Sum256(canon.Append(append([]byte(tagPrefix+"version\n"), a.version[:]...), m.proposal))
	return next, nil
}

// Version returns a hash of the accord's first terms and all of its amendments. With no amendments it is the accord's ID.
//
// Signatures show only that the parties agreed to an amendment. What shows that the ledger took it, and took no other, is
// that a published seal names the version.
func (a *Accord) Version() Hash { return a.version }

// Includes reports whether a is the given version of the accord, or a later one.
func (a *Accord) Includes(version Hash) bool {
	for a != nil && a.version != version {
		a = a.previous
	}
	return a != nil
}

// CheckVersion checks that a seal names this version of the accord. It may also name an earlier one, provided that none of
// the amendments since then applies to the seal's epoch or to the next. So whoever verifies a seal has the true terms of
// both those epochs.
func (a *Accord) CheckVersion(s *Seal) error {
	for ; a.version != s.Version; a = a.previous {
		if a.amendment == nil {
			return fmt.Errorf("epoch %d was sealed under amendments that this copy of the accord lacks: run \"tapseal accord fetch\"", s.Epoch)
		}
		if m := a.amendment; m.From <= s.Epoch+1 {
			return fmt.Errorf("epoch %d was sealed without this copy's amendment %d, so the ledger never took that: see \"A lying replica\" in docs/runbook.md", s.Epoch, m.Number)
		}
	}
	return nil
}

// CheckAmendedInTime checks the amendments that s names, and that prev did not. Each must leave the notice that
// [Accord.Earliest] asks for. s must have been verified. prev is the seal before, or nil.
func (a *Accord) CheckAmendedInTime(prev, s *Seal) error {
	before := a.id
	if prev != nil {
		before = prev.Version
	}
	for a.version != s.Version && a.previous != nil {
		a = a.previous
	}
	for ; a.version != before; a = a.previous {
		m := a.amendment
		if m == nil {
			return fmt.Errorf("epoch %d drops an amendment that the epoch before had", s.Epoch)
		}
		if m.From < a.previous.Earliest(&m.Terms, s.Epoch-1) {
			return fmt.Errorf("amendment %d came too late to apply from epoch %d", m.Number, m.From)
		}
	}
	return nil
}

// CheckChange returns an error if no amendment may replace a's terms with t. Both parties check this before they sign, and
// so does the ledger. It asks more than [Accord.Amend], which checks only what the evidence rests on.
func (a *Accord) CheckChange(t Terms) error {
	next, err := a.withTerms(t)
	if err != nil {
		return err
	}
	if t.Name != a.Name || t.Nonce != a.Nonce {
		return errors.New("an amendment may not change the accord's name or nonce: start from the file that \"tapseal accord terms\" writes")
	}
	if !slices.Equal(a.Names(Office), next.Names(Office)) {
		return errors.New("an amendment may replace the office's key or host, but not rename it")
	}
	if (t.OpeningKey == a.OpeningKey) != (t.CheckersDrawKey == a.CheckersDrawKey) {
		return errors.New("opening_key and checkers_draw_key come from one secret, so change both or neither: they are key and draw in opening.pub")
	}
	if vaults := a.Displaced(t, Vault); len(vaults) > 1 {
		return fmt.Errorf("an amendment may retire, move or replace the key of only one vault, so that the others can reveal meanwhile: make one each for %s", listNames(vaults))
	}
	if err := checkShortened(&a.Policy, &t.Policy); err != nil {
		return err
	}
	for _, n := range t.Nodes {
		if err := a.checkHistory(n); err != nil {
			return err
		}
	}
	for _, old := range a.Nodes {
		_, kept := next.Node(old.Name)
		taken := func(n Node) bool { return n.Addr == old.Addr || n.Public == old.Public }
		if !kept && old.Role == Tap && slices.ContainsFunc(t.Nodes, taken) {
			return fmt.Errorf("%s must record until it is retired, so no other node may take its addresses yet: to change its box, keep its name and replace its key", old.Name)
		}
	}
	return nil
}

// checkShortened refuses to shorten a time below what the nodes' own timers allow, as a slip of "ms" for "m" would. Healthy
// nodes would be reported as late, or would be too busy to take the amendment that mends it.
func checkShortened(was, is *Policy) error {
	for _, d := range []struct {
		name    string
		was, is Duration
		least   time.Duration
	}{
		{"epoch", was.Epoch, is.Epoch, 200 * time.Millisecond},
		{"deadline", was.Deadline, is.Deadline, StandbyWithin},
		{"overdue", was.Overdue, is.Overdue, time.Second},
		{"silence", was.Silence, is.Silence, time.Second},
		{"probe", was.Probe, is.Probe, 100 * time.Millisecond},
	} {
		if d.is.Duration < min(d.was.Duration, d.least) {
			return fmt.Errorf("an amendment may not shorten %s to less than %v, which even healthy nodes could not keep to: check the unit of %v", d.name, d.least, d.is.Duration)
		}
	}
	return nil
}

// checkHistory refuses an entry that would give a name another role, or put a key back in use. Statements are verified by
// their signer's name, and a key may have been replaced because it was stolen.
func (a *Accord) checkHistory(n Node) error {
	last, known := a.LastListed(n.Name)
	if known && last.Role != n.Role {
		return fmt.Errorf("%s has been a %s, and cannot become a %s: give the new node a new name", n.Name, last.Role, n.Role)
	}
	for terms := a; terms != nil && n.Key != last.Key; terms = terms.previous {
		if holder, used := terms.NodeWithKey(n.Key); used {
			return fmt.Errorf("the key given for %s has been used before, by %s: make a new one with \"tapseal keys new\"", n.Name, holder.Name)
		}
	}
	return nil
}

// Displaced returns the nodes with the given role that the terms t take out of service, at least for a while: those that t
// retires, moves or gives a new key.
func (a *Accord) Displaced(t Terms, role Role) []string {
	return slices.DeleteFunc(a.Names(role), func(name string) bool {
		was := a.byName[name]
		return slices.ContainsFunc(t.Nodes, func(n Node) bool { return n.Name == name && n.Key == was.Key && n.Addr == was.Addr })
	})
}

// withTerms validates t as a replacement for a's terms. The result is not yet linked to a.
func (a *Accord) withTerms(t Terms) (*Accord, error) {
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
		return nil, errors.New("an amendment may not change max_body, max_tokens or max_age: exchanges admitted under them outlive any epoch, so that takes a new accord")
	}
	if a.Policy.Schedule.withoutBudgets() != next.Policy.Schedule.withoutBudgets() {
		return nil, errors.New("an amendment may change a schedule's budget and limit, but not set, remove or otherwise change one: that takes a new accord")
	}
	if len(a.Displaced(t, Replica)) > 1 {
		return nil, errors.New("an amendment may replace only one replica's key or host, so that the others hold its data and vouch for it: make an amendment for each")
	}
	if err := checkVaultChange(a.Names(Vault), next.Names(Vault)); err != nil {
		return nil, err
	}
	return next, nil
}

// WidestStripe is the most vaults over which one block of the operator's stored text is erasure-coded.
// Each of those vaults holds one shard of the block, and all the shards together are a stripe. If the
// accord has fewer vaults, every block is spread over all of them.
const WidestStripe = 9

// checkVaultChange refuses a change to the list of vaults that could lose stored data. It has three
// rules:
//
//   - At most one vault is retired. It may be switched off at once, and a confirmed write is only
//     guaranteed to survive the loss of one.
//   - Enough vaults remain to hold a whole stripe, so that repair has somewhere to rebuild the retired
//     vault's shards.
//   - The remaining vaults keep their order. Stripes go to neighbours in the list, so each vault then
//     goes on sharing data with only a few others.
func checkVaultChange(was, is []string) error {
	shared := func(names, others []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(others, name) })
	}
	switch kept, least := shared(was, is), min(len(was), WidestStripe); {
	case len(kept) < max(len(was)-1, 1):
		return errors.New("an amendment may retire only one vault, and not the only one, so that the others can rebuild its shards: make an amendment for each")
	case len(is) < least:
		return fmt.Errorf("an amendment must leave at least %d vaults, one for each shard of a stripe: add one in the place of the one that is retired", least)
	case !slices.Equal(kept, shared(is, was)):
		return errors.New("an amendment may not change the order of the vaults, which decides which of them share stripes: put them back in their order")
	}
	return nil
}

// Merge applies those of the given amendments that the accord does not have yet. They must be in order,
// oldest first. It fails if one is invalid, or differs from the accord's amendment with the same
// number.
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

// At returns the accord with the terms that are in force in the given epoch. At(0) has the first terms.
func (a *Accord) At(epoch uint64) *Accord {
	for a.amendment != nil && a.amendment.From > epoch {
		a = a.previous
	}
	return a
}

// CancelTime is how long a tap waits for a gateway to end an exchange that has passed [Policy.MaxAge].
// After that, the tap closes the connection and records the end of the exchange itself.
const CancelTime = 30 * time.Second

// Earliest returns the first epoch from which the terms t may apply, given the last sealed epoch.
//
// An amendment never applies to the open epoch, sealed+1, so the result is at least sealed+2. If t
// withdraws a model, the result is later still: every exchange that is running on that model must have
// ended and been sealed first. Otherwise an honest answer could be judged against terms that no longer
// declare its model.
func (a *Accord) Earliest(t *Terms, sealed uint64) uint64 {
	kept := 0
	for i := range t.Models {
		if a.Declares(t.Models[i].Name, t.Models[i].Digest()) {
			kept++
		}
	}
	if kept >= len(a.Models) {
		return sealed + 2
	}
	// An exchange can run for MaxAge plus CancelTime, and its records can arrive up to Policy.Silence
	// later. To convert that time to epochs, assume the shortest Epoch and the longest Silence of any
	// terms from the open epoch on.
	epoch, silence := a.Policy.Epoch.Duration, a.Policy.Silence.Duration
	for open := a.At(sealed + 1); a != open; {
		a = a.previous
		epoch, silence = min(epoch, a.Policy.Epoch.Duration), max(silence, a.Policy.Silence.Duration)
	}
	return sealed + 3 + uint64((a.Policy.MaxAge.Duration+CancelTime+silence)/epoch)
}

// Serves reports whether a model name stands for the same profile in the given epoch and under
// all later terms. A tap serves only such models, because it cannot know in which epoch an answer will
// fall, and an answer from a profile that is not declared in that epoch is a mismatch.
func (a *Accord) Serves(name string, epoch uint64) bool {
	m, digest := a.Model(name)
	ok := m != nil
	for oldest := a.At(epoch); ok && a != oldest; {
		a = a.previous
		ok = a.Declares(name, digest)
	}
	return ok
}

// AmendmentCount returns how many amendments a includes. Unlike [Accord.Amendments], it copies nothing.
func (a *Accord) AmendmentCount() uint64 {
	if a.amendment == nil {
		return 0
	}
	return a.amendment.Number
}

// Amendments returns the amendments that a includes, oldest first.
func (a *Accord) Amendments() []Amendment {
	if a.amendment == nil {
		return nil
	}
	return append(a.previous.Amendments(), *a.amendment)
}

// codeAccord encodes or decodes an accord's first terms and its amendments.
func codeAccord(first *Terms, amendments *[]Amendment) func(*canon.Coder) {
	return func(c *canon.Coder) {
		first.code(c)
		canon.List(c, amendments, codeSigned)
	}
}

// Marshal returns the accord's first terms and its amendments, in the encoding that is hashed and signed. With
// them, whoever knows the accord's identity can verify any statement.
func (a *Accord) Marshal() []byte {
	return canon.Encode(codeAccord(&a.At(0).Terms, new(a.Amendments())))
}

// ParseAccord reverses [Accord.Marshal], and verifies each amendment. Anybody can make up an accord, so the caller
// must compare the result's ID with one that it trusts.
func ParseAccord(data []byte) (*Accord, error) {
	var first Terms
	var amendments []Amendment
	if err := canon.Decode(data, codeAccord(&first, &amendments)); err != nil {
		return nil, err
	}
	a, err := NewAccord(first)
	if err != nil {
		return nil, err
	}
	for i := range amendments {
		if a, err = a.Amend(&amendments[i]); err != nil {
			return nil, err
		}
	}
	return a, nil
}
