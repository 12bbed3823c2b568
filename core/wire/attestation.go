package wire

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/canon"
)

// An Attestation is a checker's statement of whether it can replay a profile, which means that one of its
// replayers gives the profile's known answers. Without attestations, the operator could serve a model that
// is declared, and that nobody is able to check.
//
// A checker's first attestation of a profile must say that it is able. It replaces that with a later version
// whenever the answer changes.
type Attestation struct {
	Profile Hash
	Version uint64 // from 1
	Able    bool
	Signed
}

// ProxiedLink returns what checkers of earlier releases attested, in place of a profile, of a tap behind a proxy. Ledgers
// still hold such attestations, and nothing acts on them.
func ProxiedLink(tap string) Hash { return sha256.Sum256([]byte(TagPrefix + "proxied\n" + tap)) }

func (*Attestation) Kind() string  { return "attestation" }
func (t *Attestation) Key() string { return fmt.Sprintf("attestation/%s/%s", t.Profile, t.Signer) }

func (t *Attestation) Body(c *canon.Coder) {
	t.Profile.Code(c)
	c.U64(&t.Version)
	c.Bool(&t.Able)
}

// Verify checks that a checker signed the attestation, and that the accord has declared the profile.
func (t *Attestation) Verify(a *Accord) error {
	isLink := func(tap string) bool { return ProxiedLink(tap) == t.Profile }
	if a.Profile(t.Profile) == nil && !slices.ContainsFunc(a.Directory().NamesSince(Tap, 0), isLink) {
		return fmt.Errorf("the accord has never declared the profile %s", t.Profile)
	}
	if t.Version == 0 || t.Version == 1 && !t.Able {
		return fmt.Errorf("the attestations of %s must begin with a version 1 that says it is able", t.Signer)
	}
	return a.CheckSigned(t)
}

// Replaces reports whether t is later than other, by the same checker and of the same profile. A checker that crashed may have
// signed one version twice, and then the one that says that it is unable counts.
func (t *Attestation) Replaces(other *Attestation) bool {
	return t.Version > other.Version || t.Version == other.Version && other.Able && !t.Able
}

// Attestations holds the latest known attestation of each profile by each checker, all verified.
type Attestations map[Hash][]Attestation

// Latest returns a checker's attestation of a profile. If there is none, the result's Version is 0.
func (ts Attestations) Latest(profile Hash, checker string) Attestation {
	if i := ts.index(profile, checker); i >= 0 {
		return ts[profile][i]
	}
	return Attestation{}
}

func (ts Attestations) index(profile Hash, checker string) int {
	return slices.IndexFunc(ts[profile], func(t Attestation) bool { return t.Signer == checker })
}

// With returns a copy of ts that also has whichever of the given attestations are new, or later versions. So a
// replica cannot undo an attestation by answering with an older version.
func (ts Attestations) With(news ...Attestation) Attestations {
	all := Attestations{}
	maps.Copy(all, ts)
	for _, t := range news {
		if i, old := all.index(t.Profile, t.Signer), all[t.Profile]; i < 0 {
			all[t.Profile] = append(slices.Clip(old), t)
		} else if t.Replaces(&old[i]) {
			all[t.Profile] = slices.Replace(slices.Clone(old), i, i+1, t)
		}
	}
	return all
}

// Attested reports whether two checkers have each said, at some time, that they could replay the profile. That is
// as many as a verdict needs. Checkers whose keys have since been replaced count too.
func (ts Attestations) Attested(profile Hash) bool { return len(ts[profile]) >= 2 }

// CheckProfile returns nil if one of the named model's profiles may answer, and otherwise says why not.
//
// A profile is served while two checkers' latest word is that they can replay it, since there could otherwise be no
// verdict. One checker cannot stop what both others can replay, nor can checkers that go down once they have attested
// it. Nor can any request, because attestations depend on the known answers alone.
func (ts Attestations) CheckProfile(a *Accord, name string, profile Hash) error {
	var silent, unable []string
	for _, checker := range a.Checkers() {
		if t := ts.Latest(profile, checker); t.Version == 0 {
			silent = append(silent, checker)
		} else if !t.Able {
			unable = append(unable, checker)
		}
	}
	switch {
	case !ts.Attested(profile):
		return fmt.Errorf("the model %s has not yet been attested by %s: give their replayers an engine with its profile", name, strings.Join(silent, " and "))
	case len(unable)+len(silent) >= 2:
		unable = append(unable, silent...)
		return fmt.Errorf("the model %s cannot be replayed by %s: see their replayers' logs", name, strings.Join(unable, " and "))
	}
	return nil
}

// ServableQuestion is the format of a health check that asks a tap whether [Attestations.CheckProfile] passes for an epoch's
// terms and a profile's digest.
const ServableQuestion = "servable %d %s"

// CertificateQuestion likewise asks a tap whether its link's certificate has the key with a given SHA-256.
const CertificateQuestion = "certificate %x"

// ProxyQuestion asks the same of the certificates that the operator has declared for proxies in front of the tap.
const ProxyQuestion = "proxy %x"
