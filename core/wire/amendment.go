package wire

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
)

// An Amendment replaces the accord's terms, starting at a given epoch. It needs two signatures: the
// operator first calls [Amendment.Agree], and the office then calls [Sign].
type Amendment struct {
	Number uint64 // amendments are numbered consecutively from 1
	From   uint64 // the first epoch under the new terms
	// Terms are the new terms. Agree replaces their Models and Nodes with edits, so read those from the amended accord.
	// Amendments of data format 3 and before list them all, and have no edits.
	Terms     Terms
	edits     edits
	Agreement [ed25519.SignatureSize]byte // the operator's signature over the fields above
	Signed
}

func (*Amendment) Kind() string       { return "amendment" }
func (m *Amendment) KeyEpoch() uint64 { return m.From }
func (m *Amendment) Key() string      { return fmt.Sprintf("amendment/%010d", m.Number) }

// proposal encodes the part of the amendment that the operator signs.
func (m *Amendment) proposal(c *canon.Coder) {
	c.U64(&m.Number)
	c.U64(&m.From)
	m.Terms.Code(c)
	if !m.listsAll() {
		m.edits.code(c)
	}
}

func (m *Amendment) listsAll() bool { return len(m.Terms.Models)+len(m.Terms.Nodes) > 0 }

// MaxAmendment is the most bytes in the encoding of a signed amendment.
const MaxAmendment = 1 << 20

func (m *Amendment) Body(c *canon.Coder) {
	m.proposal(c)
	c.Fixed(m.Agreement[:])
}

// Agree adds the operator's signature. It first reduces the lists of models and nodes to what changes in them.
func (m *Amendment) Agree(a *Accord, operator ed25519.PrivateKey) {
	if m.listsAll() {
		m.edits = a.UpTo(m.Number - 1).editsTo(&m.Terms)
		m.Terms.Models, m.Terms.Nodes = nil, nil
	}
	copy(m.Agreement[:], ed25519.Sign(operator, canon.Append(a.Domain("agreement"), m.proposal)))
}

// Verify checks that m is a valid amendment of the terms that came before m. The accord a must include
// every earlier amendment, and may include m and later ones.
func (m *Amendment) Verify(a *Accord) error {
	_, err := a.UpTo(m.Number - 1).Amend(m)
	return err
}

// Amend verifies that m is the accord's next amendment, and returns the accord with m applied.
func (a *Accord) Amend(m *Amendment) (*Accord, error) { return a.AmendEncoded(Marshal(m)) }

// AmendEncoded is like [Accord.Amend], for an amendment as from [Marshal].
func (a *Accord) AmendEncoded(data []byte) (*Accord, error) { return a.amendEncoded(data, true) }

// AmendAgain is like [Accord.AmendEncoded], but verifies no signature. The caller must have verified these very bytes
// before, as an amendment of the same terms.
func (a *Accord) AmendAgain(data []byte) (*Accord, error) { return a.amendEncoded(data, false) }

func (a *Accord) amendEncoded(data []byte, verify bool) (*Accord, error) {
	a.memo.amending.Lock()
	defer a.memo.amending.Unlock()
	if a.memo.next != nil && bytes.Equal(data, a.memo.next.memo.amendment) {
		return a.memo.next, nil
	}
	m, data := new(Amendment), bytes.Clone(data) // It may be part of a long message.
	if err := Unmarshal(data, m); err != nil {
		return nil, err
	}
	next, err := a.amend(m, verify)
	if err == nil {
		a.memo.next, next.memo.amendment = next, data
	}
	return next, err
}

func (a *Accord) amend(m *Amendment, verify bool) (*Accord, error) {
	var last Amendment
	if a.amendment != nil {
		last = *a.amendment
	}
	if m.Number != last.Number+1 || m.From <= last.From {
		return nil, fmt.Errorf("amendment %d from epoch %d does not follow amendment %d from epoch %d", m.Number, m.From, last.Number, last.From)
	}
	proposal := canon.Encode(m.proposal)
	if verify {
		if err := a.CheckSigned(m); err != nil {
			return nil, err
		}
		if !ed25519.Verify(a.terms.Operator[:], append(a.Domain("agreement"), proposal...), m.Agreement[:]) {
			return nil, errors.New("the operator did not sign this amendment")
		}
	}
	next, err := a.apply(m)
	if err != nil {
		return nil, err
	}
	next.id, next.amendment, next.previous = a.id, m, a
	if &next.terms.Nodes[0] == &a.terms.Nodes[0] { // The list is unchanged.
		next.byName, next.byKey, next.retirements = a.byName, a.byKey, a.retirements
	} else {
		next.retire()
	}
	next.version = sha256.Sum256(slices.Concat([]byte(TagPrefix+"version\n"), a.version[:], proposal))
	return next, nil
}

// WithEdits is like [Accord.WithTerms] for an amendment, whoever has signed it. Its edits must all show in the terms.
func (a *Accord) WithEdits(m *Amendment) (*Accord, error) {
	next, err := a.apply(m)
	if err != nil {
		return nil, err
	}
	shortest := a.editsTo(next.Latest())
	if !m.listsAll() && !bytes.Equal(canon.Encode(shortest.code), canon.Encode(m.edits.code)) {
		return nil, errors.New(`the amendment holds more than its changes: make it with "tapseal accord propose"`)
	}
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
// both those epochs. The error does not say which is at fault, since the seal may be a forgery.
func (a *Accord) CheckVersion(s *Seal) error {
	for ; a.version != s.Version; a = a.previous {
		if a.amendment == nil {
			return fmt.Errorf("epoch %d was sealed under amendments that this copy of the accord lacks: run \"tapseal accord fetch\"", s.Epoch)
		}
		if m := a.amendment; m.From <= s.Epoch+1 {
			return fmt.Errorf("epoch %d was sealed without this copy's amendment %d", s.Epoch, m.Number)
		}
	}
	return nil
}

// Displaced returns the nodes with the given role that the terms t take out of service, at least for a while: those that t
// retires, moves or gives a new key.
func (a *Accord) Displaced(t Terms, role Role) []string {
	return slices.DeleteFunc(a.Own().Names(role), func(name string) bool {
		was := a.byName[name]
		return slices.ContainsFunc(t.Nodes, func(n Node) bool { return n.Name == name && n.Key == was.Key && n.Addr == was.Addr })
	})
}

// WithTerms validates t as a replacement for a's terms. The result is not yet linked to a.
func (a *Accord) WithTerms(t Terms) (*Accord, error) {
	if _, err := NewAccord(t); err != nil { // Only valid terms can be encoded.
		return nil, err
	}
	return a.withEdits(t, new(a.editsTo(&t)))
}

// apply is like WithTerms, for the terms of an amendment.
func (a *Accord) apply(m *Amendment) (*Accord, error) {
	if m.listsAll() {
		return a.withEdits(m.Terms, new(a.editsTo(&m.Terms)))
	}
	if m.edits.base != a.version {
		return nil, fmt.Errorf("amendment %d was made for other terms than this accord has before it", m.Number)
	}
	return a.withEdits(m.Terms, &m.edits)
}

func (a *Accord) withEdits(t Terms, e *edits) (*Accord, error) {
	next, err := a.edited(t, e)
	if err != nil {
		return nil, err
	}
	if err := a.Own().checkRaised(next.Own()); err != nil {
		return nil, err
	}
	for _, role := range []Role{Replica, Checker} {
		if !slices.Equal(a.Own().Names(role), next.Own().Names(role)) {
			return nil, fmt.Errorf("an amendment may replace a %s's key or host, but not add, remove or rename one", role)
		}
	}
	if p, q := a.terms.Policy, next.terms.Policy; p.MaxBody > q.MaxBody || p.MaxTokens != q.MaxTokens || p.MaxAge != q.MaxAge {
		return nil, errors.New("an amendment may not lower max_body, or change max_tokens or max_age: exchanges admitted under them outlive any epoch, so that takes a new accord")
	}
	if a.terms.Policy.Schedule.withoutBudgets() != next.terms.Policy.Schedule.withoutBudgets() {
		return nil, errors.New("an amendment may change a schedule's budget and limit, but not set, remove or otherwise change one: that takes a new accord")
	}
	if len(a.Displaced(next.terms, Replica)) > 1 {
		return nil, errors.New("an amendment may replace only one replica's key or host, so that the others hold its data and vouch for it: make an amendment for each")
	}
	if err := checkVaultChange(a.Own().Names(Vault), next.Own().Names(Vault)); err != nil && !t.areLater() {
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
	known, earlier := a.AmendmentCount(), []*Accord{a} // earlier[i] has known-i amendments
	for i := range amendments {
		m := &amendments[i]
		if n := m.Number; n >= 1 && n <= known {
			for uint64(len(earlier)) <= known-n {
				earlier = append(earlier, earlier[len(earlier)-1].previous)
			}
			held := earlier[known-n] // Two offices may each have signed what the operator agreed to.
			if !bytes.Equal(Marshal(m), held.memo.amendment) &&
				(!bytes.Equal(canon.Encode(m.Body), canon.Encode(held.amendment.Body)) || m.Verify(a) != nil) {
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

// Since returns all the terms that are in force in the given epoch or a later one, latest first.
func (a *Accord) Since(epoch uint64) iter.Seq[*Accord] {
	return func(yield func(*Accord) bool) {
		for terms := a; yield(terms) && terms.amendment != nil && terms.amendment.From > epoch; {
			terms = terms.previous
		}
	}
}

// LastAmendment returns the amendment that introduced these terms, or nil for the first terms. The caller must not change it.
func (a *Accord) LastAmendment() *Amendment { return a.amendment }

// EncodedAmendment returns that as from [Marshal]. The caller must not change it.
func (a *Accord) EncodedAmendment() []byte { return a.memo.amendment }

// Previous returns the accord as it was before its last amendment, or nil.
func (a *Accord) Previous() *Accord { return a.previous }

// AmendmentCount returns how many amendments a includes. Unlike [Accord.Amendments], it copies nothing.
func (a *Accord) AmendmentCount() uint64 {
	if a.amendment == nil {
		return 0
	}
	return a.amendment.Number
}

// Amendments returns the amendments that a includes, oldest first.
func (a *Accord) Amendments() []Amendment { return a.AmendmentsAfter(0) }

// AmendmentsAfter is like [Accord.Amendments], but leaves out the first n.
func (a *Accord) AmendmentsAfter(n uint64) []Amendment {
	if a.AmendmentCount() <= n {
		return nil
	}
	list := make([]Amendment, a.AmendmentCount()-n)
	for i := range slices.Backward(list) {
		list[i], a = *a.amendment, a.previous
	}
	return list
}

// UpTo returns the accord with only its first n amendments.
func (a *Accord) UpTo(n uint64) *Accord {
	for a.AmendmentCount() > n {
		a = a.previous
	}
	return a
}
