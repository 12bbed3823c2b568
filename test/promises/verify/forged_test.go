package verify

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"testing"
)

// key is a node's in the vectors, where every secret is the hash of its name.
func key(of string) ed25519.PrivateKey {
	seed := sum([]byte(of))
	return ed25519.NewKeyFromSeed(seed[:])
}

func (a *Accord) sign(kind, signer string, body ...[]byte) []byte {
	signed := append(slices.Concat(body...), name(signer)...)
	return append(signed, ed25519.Sign(key(signer), append(a.domain(kind), signed...))...)
}

func TestEveryByteOfAnOpeningCounts(t *testing.T) {
	v, a := load(t)
	b, err := a.Bundle(unhex(v.Bundle))
	if err != nil {
		t.Fatal(err)
	}
	opened := 0
	for _, opening := range v.Openings {
		data := unhex(opening.Opening)
		for i := range b.Challenges {
			o, err := a.opens(b, i, data)
			if !slices.Contains(opening.Samples, i) {
				if err == nil {
					t.Errorf("exchange %d opens challenge %d, which falls in another", opening.Exchange, i)
				}
				continue
			}
			if err != nil || !bytes.HasPrefix(unhex(v.Exchanges[opening.Exchange].Text), o.Text) || len(o.Text) == 0 || !o.Declared || o.Mislabelled {
				t.Fatalf("%+v, %v", o, err)
			}
			opened++
			for at := range data {
				changed := slices.Clone(data)
				changed[at] ^= 1
				if o, err := a.opens(b, i, changed); err == nil && !o.Mislabelled {
					t.Errorf("challenge %d opens with byte %d changed", i, at)
				}
			}
		}
	}
	if opened != len(b.Challenges) {
		t.Errorf("the vectors open %d of %d challenges", opened, len(b.Challenges))
	}
}

func FuzzOpeningsFindingsAndAmendments(f *testing.F) {
	v, a := load(f)
	b, _ := a.Bundle(unhex(v.Bundle))
	f.Add(unhex(v.Openings[0].Opening))
	f.Add(a.finding(dissented, "checker-0", none, none, nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		for i := range b.Challenges {
			a.opens(b, i, data)
		}
		a.Finding(data)
		a.amendment(&reader{data: data})
		if a.Amendments() > 0 {
			t.Fatal("an amendment was forged")
		}
	})
}

func TestAnAmendmentNeedsBothPartiesAndRetiresAKey(t *testing.T) {
	v, a := load(t)
	public := func(of string) []byte { return key(of)[32:] }
	amendment := func(number, from uint64, operator, office string) []byte {
		body := slices.Concat(u64(number), u64(from), name(""), make([]byte, 5*32), u64(1), make([]byte, 8*8+4*4+5*8+4+40+1), u32(0),
			u32(1), name("checker-0"), name("checker"), public("a new key"), name(""), name(""), u32(0))
		signed := a.sign("amendment", office, body, ed25519.Sign(key(operator), append(a.domain("agreement"), body...)))
		return fmt.Appendf(nil, "[[amendment]]\nsigned = '%s'", base64.StdEncoding.EncodeToString(append(name("amendment"), signed...)))
	}
	for why, text := range map[string][]byte{
		"no operator": amendment(1, 5, "office-0", "office-0"), "no office": amendment(1, 5, "operator", "replica-0"),
		"a number skipped": amendment(2, 5, "operator", "office-0"), "no epoch": amendment(1, 0, "operator", "office-0"),
	} {
		if a.Amend(text) == nil || a.Amendments() > 0 {
			t.Errorf("accepted an amendment with %s", why)
		}
	}
	a, err := ParseAccord(append([]byte(v.AccordTOML), amendment(1, 5, "operator", "office-0")...))
	if err != nil {
		t.Fatal(err)
	}
	if a.Amend(amendment(1, 6, "operator", "office-0")) == nil {
		t.Error("accepted a second first amendment")
	}
	good := func(epoch uint64, under string) bool {
		return a.signs(epoch, "checker", "checker-0", nil, ed25519.Sign(key(under), nil))
	}
	if got := [4]bool{good(4, "checker-0"), good(5, "checker-0"), good(4, "a new key"), good(5, "a new key")}; got != [4]bool{true, false, true, true} {
		t.Errorf("the old key and the new, before and after, are good: %v", got)
	}
}

var none = []byte{0}

func (a *Accord) finding(cause byte, subject string, head, next []byte, reasons []byte, tags ...string) []byte {
	return a.signedBy("replica-0", "replica-1", a.findingBody(cause, subject, head, next, reasons, tags...))
}

// signedBy returns a finding that one node has drafted and another has seconded.
func (a *Accord) signedBy(drafter, seconder string, body []byte) []byte {
	drafted := a.sign("finding", drafter, body, none)[len(body)+1:]
	return append(name("finding"), a.sign("finding", seconder, body, []byte{1}, drafted)...)
}

func TestAFindingNeedsTwoReplicas(t *testing.T) {
	_, a := load(t)
	body := a.findingBody(dissented, "checker-1", none, none, []byte{1, 2, 1})
	for why, unsound := range map[string][]byte{
		"a seconded suggestion":  a.signedBy("replica-0", "replica-1", slices.Concat(body[:len(body)-1], none)),
		"a draft":                append(name("finding"), a.sign("finding", "replica-0", body, none)...),
		"one replica twice":      a.signedBy("replica-0", "replica-0", body),
		"a draft by the office":  a.signedBy("office-0", "replica-0", body),
		"a second by the office": a.signedBy("replica-0", "office-0", body),
	} {
		if a.Finding(unsound) == nil {
			t.Errorf("accepted %s", why)
		}
	}
}

func (a *Accord) findingBody(cause byte, subject string, head, next []byte, reasons []byte, tags ...string) []byte {
	tags = append(tags, slices.Repeat([]string{string(make([]byte, 3*12))}, 3)...)
	votes := u32(uint32(len(reasons)))
	for i, reason := range reasons {
		votes = append(votes, a.sign("vote", fmt.Sprint("checker-", i), u64(1), make([]byte, 4+32), []byte{reason}, []byte(tags[i]))...)
	}
	return slices.Concat([]byte{cause}, name(subject), u64(1), u64(1), make([]byte, 7*8), head, next, u32(0), none, none, votes, u32(0), none, []byte{1})
}

func TestAFindingNeedsItsEvidence(t *testing.T) {
	_, a := load(t)
	head := func(lane uint64) []byte {
		return append([]byte{1}, a.sign("head", "tap-0", name("tap-0"), u64(lane), u64(1), make([]byte, 32+27*8+1))...)
	}
	next := func(lane uint64, signer string) []byte {
		return append([]byte{1}, a.sign("lane", signer, name("tap-0"), u64(lane), make([]byte, 2*32))...)
	}
	for _, sound := range [][]byte{a.finding(tapReturned, "tap-0", head(1), next(2, "tap-0"), nil), a.finding(dissented, "checker-1", none, none, []byte{1, 2, 1})} {
		if err := a.Finding(sound); err != nil {
			t.Error(err)
		}
		sound[len(sound)-1] ^= 1
		if a.Finding(sound) == nil {
			t.Error("accepted a finding that no replica signed")
		}
	}
	for why, unsound := range map[string][]byte{
		"a gap with no head":                 a.finding(tapSilent, "tap-0", none, none, nil),
		"another lane's head":                a.finding(tapReturned, "tap-0", head(2), next(2, "tap-0"), nil),
		"lanes that do not join up":          a.finding(tapReturned, "tap-0", head(1), next(3, "tap-0"), nil),
		"a lane that no tap opened":          a.finding(tapReturned, "tap-0", head(1), next(2, "vault-0"), nil),
		"a dissenter who is outvoted by one": a.finding(dissented, "checker-1", none, none, []byte{1, 2}),
		"a dissenter in the majority":        a.finding(dissented, "checker-0", none, none, []byte{1, 2, 1}),
		"three different votes":              a.finding(dissented, "checker-0", none, none, []byte{1, 2, 3}),
		"a bypass":                           a.finding(bypassed, "tap-0", none, none, nil),
	} {
		if a.Finding(unsound) == nil {
			t.Errorf("accepted %s", why)
		}
	}
}

func TestALazyCheckerIsShownByTheOtherTwo(t *testing.T) {
	_, a := load(t)
	const tag, other = "a replay's  ", "another one "
	hash := sha256.Sum256([]byte("tapseal/v2/replay-tag-hash\n" + tag))
	right, none12 := string(hash[:12]), string(make([]byte, 12))
	// Each case has the entries about checker-0, in its own vote and in the other two.
	for entries, sound := range map[[3]string]bool{
		{other, right, right}: true, {right, right, right}: true, {none12, right, right}: true,
		{tag, right, right}: false, {tag, right, other}: false, {other, none12, none12}: false,
	} {
		rest := none12 + none12
		err := a.Finding(a.finding(skippedReplay, "checker-0", none, none, []byte{1, 1, 1}, entries[0]+rest, entries[1]+rest, entries[2]+rest))
		if (err == nil) != sound {
			t.Errorf("%q: %v", entries, err)
		}
	}
}
