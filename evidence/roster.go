package evidence

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// This file defines the roster: the list of an operator's sites, each of which has an accord of its own. Both parties
// sign each edition of it, and no edition may drop a site. So neither can hide one in which a cheat was caught.

// MaxSites is the most sites that a roster can ever have had.
const MaxSites = 256

// A Site is one entry in a roster.
type Site struct {
	Name    string    `toml:"name"`
	Accord  wire.Hash `toml:"accord"`  // its identity
	Console string    `toml:"console"` // the URL at which its receipts are looked up

	// Joined is when the site was added, to the second. It tells a reader that an edition is too old for a period.
	Joined time.Time `toml:"joined"`
	// Left is when it left, or zero. It is then judged only up to LastEpoch.
	Left      time.Time `toml:"left,omitzero"`
	LastEpoch uint64    `toml:"last_epoch,omitempty"`
}

// SiteOf returns the entry of a site that has the given accord.
func SiteOf(name string, a *wire.Accord, joined time.Time) Site {
	return Site{Name: name, Accord: a.ID(), Console: cmp.Or(Consoles(a)...), Joined: joined.UTC().Truncate(time.Second)}
}

// Consoles returns the addresses of the offices' consoles, in the accord's order.
func Consoles(a *wire.Accord) (urls []string) {
	for _, n := range a.Directory().StayingNodes() {
		if n.Role == wire.Office && n.Public != "" {
			urls = append(urls, n.Public)
		}
	}
	return urls
}

// HasLeft reports whether the site should no longer serve anybody.
func (s Site) HasLeft() bool { return !s.Left.IsZero() }

const lastRosterDate = 1 << 37 // in Unix seconds

func isRosterDate(t time.Time) bool {
	return t.IsZero() || 0 < t.Unix() && t.Unix() < lastRosterDate && t.Nanosecond() == 0
}

func (s *Site) code(c *canon.Coder) {
	c.Name(&s.Name)
	s.Accord.Code(c)
	c.Name(&s.Console)
	for _, t := range []*time.Time{&s.Joined, &s.Left} {
		seconds := max(t.Unix(), 0)
		canon.I64(c, &seconds)
		c.Require(0 <= seconds && seconds < lastRosterDate, "a date is out of range")
		if c.Reading() && seconds > 0 {
			*t = time.Unix(seconds, 0).UTC()
		}
	}
	c.U64(&s.LastEpoch)
}

// An Edition is the roster as it stood at one time.
type Edition struct {
	Number   uint64    `toml:"number"`            // from 1
	Previous wire.Hash `toml:"previous,omitzero"` // the Digest of the edition before
	Name     string    `toml:"name"`
	Register string    `toml:"register"` // its URL

	// Operator and Office are the keys that sign the next edition. Those of the first edition also sign that one.
	Operator wire.Key `toml:"operator"`
	Office   wire.Key `toml:"office"`

	OperatorSignature wire.Signature `toml:"operator_signature"`
	OfficeSignature   wire.Signature `toml:"office_signature,omitzero"`

	Sites []Site `toml:"site"`
}

// body encodes or decodes what the parties sign.
func (e *Edition) body(c *canon.Coder) {
	c.U64(&e.Number)
	e.Previous.Code(c)
	c.Label(&e.Name)
	c.Name(&e.Register)
	c.Fixed(e.Operator[:])
	c.Fixed(e.Office[:])
	canon.ListUpTo(c, MaxSites, &e.Sites, (*Site).code)
}

func (e *Edition) code(c *canon.Coder) {
	e.body(c)
	c.Fixed(e.OperatorSignature[:])
	c.Fixed(e.OfficeSignature[:])
}

func (e *Edition) message() []byte { return canon.Append([]byte(wire.TagPrefix+"roster\n"), e.body) }

// Digest returns the hash that fixes a valid edition, and all those before it.
func (e *Edition) Digest() wire.Hash { return sha256.Sum256(e.message()) }

// Sign returns a party's signature on an edition that has passed [Roster.CheckNext].
func (e *Edition) Sign(key ed25519.PrivateKey) wire.Signature {
	return wire.Signature(ed25519.Sign(key, e.message()))
}

// A Roster is a chain of verified editions, oldest first. No method changes one.
type Roster []Edition

// ID returns the roster's identity, which is the digest of its first edition.
func (r Roster) ID() wire.Hash { return r[0].Digest() }

// Latest returns the last edition. The caller must not change it.
func (r Roster) Latest() *Edition { return &r[len(r)-1] }

// Signers returns the edition whose keys must sign e, which is to follow r.
func (r Roster) Signers(e *Edition) *Edition {
	if len(r) == 0 {
		return e
	}
	return r.Latest()
}

// Draft returns an unsigned edition that follows r, which may be empty, and changes nothing.
func (r Roster) Draft() Edition {
	if len(r) == 0 {
		return Edition{Number: 1}
	}
	e := r.Latest()
	return Edition{
		Number: e.Number + 1, Previous: e.Digest(), Name: e.Name, Register: e.Register,
		Operator: e.Operator, Office: e.Office, Sites: slices.Clone(e.Sites),
	}
}

var (
	siteName = regexp.MustCompile(`^[a-z][a-z0-9-]{0,62}$`)
	siteURL  = regexp.MustCompile(`^https?://[\w.:\[\]-]{1,200}$`)

	// A site's name is also that of its folder, which lies beside these.
	notSiteNames = []string{"keys", "data", "logs", "cache", "tls"}
)

// CheckNext checks all but the signatures of an edition that is to follow r.
func (r Roster) CheckNext(e *Edition) error {
	var errs []error
	want := func(ok bool, format string, args ...any) {
		if !ok {
			errs = append(errs, fmt.Errorf(format, args...))
		}
	}
	before := r.Draft()
	want(e.Number == before.Number && e.Previous == before.Previous,
		"edition %d does not follow this roster, which has %d", e.Number, len(r))
	want(e.Name != "" && canon.IsLabel(e.Name), "the roster needs a name of up to 255 bytes, on one line")
	want(siteURL.MatchString(e.Register), "the register's URL should be like https://host:port, not %q", e.Register)
	want(e.Operator != e.Office && e.Operator != wire.Key{} && e.Office != wire.Key{},
		"the operator and the office each need a key of their own")
	want(0 < len(e.Sites) && len(e.Sites) <= MaxSites, "a roster has from 1 to %d sites", MaxSites)
	for i, s := range e.Sites {
		want(siteName.MatchString(s.Name) && !slices.Contains(notSiteNames, s.Name),
			"a site's name is lower-case letters, digits and dashes, and none of %v: %q will not do", notSiteNames, s.Name)
		want(siteURL.MatchString(s.Console), "the console of %q should be like https://host:port, not %q", s.Name, s.Console)
		want(!slices.ContainsFunc(e.Sites[:i], func(o Site) bool { return o.Name == s.Name || o.Accord == s.Accord }),
			"%q has the name or the accord of another site", s.Name)
		want(isRosterDate(s.Joined) && isRosterDate(s.Left) && (s.HasLeft() || s.LastEpoch == 0),
			"%q has an invalid date", s.Name)
	}
	for i, was := range before.Sites {
		want(i < len(e.Sites) && e.Sites[i].Name == was.Name && e.Sites[i].Accord == was.Accord &&
			e.Sites[i].Joined.Equal(was.Joined), "%s may leave, but must keep its place, name, accord and date", was.Name)
	}
	return errors.Join(errs...)
}

// With verifies that e is the roster's next edition, and returns the roster with it.
func (r Roster) With(e Edition) (Roster, error) { return slices.Clip(r).grow(e) }

// grow is like [Roster.With], but appends in place, so that a long chain is not copied for each edition.
func (r Roster) grow(e Edition) (Roster, error) {
	if err := r.CheckNext(&e); err != nil {
		return nil, err
	}
	keys, message := r.Signers(&e), e.message()
	if !ed25519.Verify(keys.Operator[:], message, e.OperatorSignature[:]) {
		return nil, fmt.Errorf("the operator did not sign edition %d of the roster", e.Number)
	}
	if !ed25519.Verify(keys.Office[:], message, e.OfficeSignature[:]) {
		return nil, fmt.Errorf("the office did not sign edition %d of the roster", e.Number)
	}
	return append(r, e), nil
}

// Merge returns the roster with those of a whole chain of editions that it lacks, once it has verified them.
// If r is empty, anybody could have made the result up, so the caller must compare its ID with one that it trusts.
func (r Roster) Merge(editions []Edition) (_ Roster, err error) {
	r = slices.Clip(r)
	for i, e := range editions {
		if i >= len(r) {
			r, err = r.grow(e)
		} else if r[:i].CheckNext(&e) != nil || e.Digest() != r[i].Digest() {
			err = fmt.Errorf("there are two different editions numbered %d", i+1)
		}
		if err != nil {
			return nil, err
		}
	}
	if len(r) == 0 {
		return nil, errors.New("the roster has no edition")
	}
	return r, nil
}

func (r *Roster) code(c *canon.Coder) { canon.List(c, (*[]Edition)(r), (*Edition).code) }

// Marshal returns every edition, in the encoding that is signed.
func (r Roster) Marshal() []byte { return canon.Encode(r.code) }

// MergeEncoded is like [Roster.Merge], for the result of [Roster.Marshal].
func (r Roster) MergeEncoded(data []byte) (Roster, error) {
	var editions Roster
	if err := canon.Decode(data, editions.code); err != nil {
		return nil, err
	}
	return r.Merge(editions)
}
