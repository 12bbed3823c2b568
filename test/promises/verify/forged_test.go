package verify

import (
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

func TestEveryByteOfAnOpeningCounts(t *testing.T) { inBothFormats(t, everyByteOfAnOpeningCounts) }

func everyByteOfAnOpeningCounts(t *testing.T, v vectors, a *Accord) {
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
			text := unhex(v.Exchanges[opening.Exchange].Text)
			if err != nil || !o.HasText(text[:o.Length]) || o.Length == 0 || o.HasText(text[1:o.Length]) || !o.Declared || o.Mislabelled {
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

func TestAProfileIsDeclaredOnlyFromTheTermsThatGiveIt(t *testing.T) {
	v, a := load(t)
	b, err := a.Bundle(unhex(v.Bundle))
	if err != nil {
		t.Fatal(err)
	}
	giving, other, opening := a.terms[0], a.terms[0], v.Openings[0]
	other.models = map[string][]Hash{}
	for model := range giving.models {
		other.models[model] = []Hash{{1}}
	}
	for about, c := range map[string]struct {
		first, next terms
		from        uint64
		want        bool
	}{
		"never":           {other, other, b.Epoch, false},
		"an epoch later":  {other, giving, b.Epoch + 1, false},
		"from its epoch":  {other, giving, b.Epoch, true},
		"until its epoch": {giving, other, b.Epoch, true},
	} {
		c.next.from = c.from
		a.terms = []terms{c.first, c.next}
		if o, err := a.opens(b, opening.Samples[0], unhex(opening.Opening)); err != nil || o.Declared != c.want {
			t.Errorf("declared %s: %+v, %v", about, o, err)
		}
	}
}

func FuzzOpeningsFindingsAndAmendments(f *testing.F) {
	v, a := load(f)
	b, _ := a.Bundle(unhex(v.Bundle))
	f.Add(unhex(v.Openings[0].Opening))
	for _, finding := range v.Findings {
		f.Add(unhex(finding))
	}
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
			u32(1), name("checker-0"), name("checker"), public("a new key"), name(""), name(""), u32(0), name(""))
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
	carrying := func(amendments ...[]byte) error {
		head := slices.Concat(name("facts"), []byte{2}, u32(uint32(len(amendments))))
		_, first := load(t)
		return first.Finding(slices.Concat(head, slices.Concat(amendments...), unhex(v.Findings["dissented"])))
	}
	signed := a.terms[1].amendment
	if err := carrying(signed); err != nil {
		t.Errorf("a finding that carries the amendment: %v", err)
	}
	if carrying() == nil || carrying(signed, signed) == nil || carrying(append(slices.Clone(signed[:len(signed)-1]), ^signed[len(signed)-1])) == nil {
		t.Error("accepted a finding whose amendments are missing, repeated or forged")
	}
	good := func(epoch uint64, under string) bool {
		return a.signs(epoch, "checker", "checker-0", nil, ed25519.Sign(key(under), nil))
	}
	if got := [4]bool{good(4, "checker-0"), good(5, "checker-0"), good(4, "a new key"), good(5, "a new key")}; got != [4]bool{true, false, true, true} {
		t.Errorf("the old key and the new, before and after, are good: %v", got)
	}
}

func TestEveryByteOfAFindingCounts(t *testing.T) {
	v, a := load(t)
	if len(v.Findings) != 4 {
		t.Fatalf("the vectors have %d findings", len(v.Findings))
	}
	for cause, finding := range v.Findings {
		data := unhex(finding)
		if err := a.Finding(data); err != nil {
			t.Errorf("%s: %v", cause, err)
		}
		for at := range data {
			changed := slices.Clone(data)
			changed[at] ^= 1
			if a.Finding(changed) == nil {
				t.Errorf("%s is good with byte %d changed", cause, at)
			}
		}
	}
}

func TestAFindingNeedsTwoReplicas(t *testing.T) {
	_, a := load(t)
	// measured returns a finding of the given length. The first signer measured a length of 0, the next of 1, and so on.
	measured := func(cause byte, length uint64, signers ...string) []byte {
		topic := slices.Concat([]byte{cause}, name("tap-0"), u64(1))
		data := slices.Concat(name("facts"), []byte{1}, topic, u64(1), u64(0), u64(length), make([]byte, 5*8), u32(uint32(len(signers))))
		for i, signer := range signers {
			data = append(data, a.sign("measurement", signer, topic, u64(1), u64(0), u64(uint64(i)), u64(0))...)
		}
		return slices.Concat(data, []byte{0}, u32(0), u32(0))
	}
	if err := a.Finding(measured(tapReturned, 1, "replica-0", "replica-1", "replica-2")); err != nil {
		t.Error(err)
	}
	for why, unsound := range map[string][]byte{
		"one replica":        measured(tapReturned, 0, "replica-0"),
		"one replica twice":  measured(tapReturned, 0, "replica-0", "replica-0"),
		"the office's word":  measured(tapReturned, 0, "office-0", "replica-0"),
		"the highest length": measured(tapReturned, 2, "replica-0", "replica-1", "replica-2"),
		"the lowest length":  measured(tapReturned, 0, "replica-0", "replica-1", "replica-2"),
		"a bypass":           measured(bypassed, 0, "replica-0", "replica-1"),
	} {
		if a.Finding(unsound) == nil {
			t.Errorf("accepted %s", why)
		}
	}
}

// voted returns the vectors' finding of dissent, with another cause and subject, and other votes.
func (a *Accord) voted(v vectors, cause byte, subject string, reasons []byte, tags ...string) []byte {
	tags = append(tags, slices.Repeat([]string{string(make([]byte, 3*12))}, 3)...)
	votes := func(reasons []byte) []byte {
		list := u32(uint32(len(reasons)))
		for i, reason := range reasons {
			list = append(list, a.sign("vote", fmt.Sprint("checker-", i), u64(1), make([]byte, 4+32), []byte{reason}, []byte(tags[i]))...)
		}
		return list
	}
	data, head := unhex(v.Findings["dissented"]), slices.Concat(name("facts"), []byte{1, cause}, name(subject))
	return slices.Concat(head, data[len(head):len(data)-len(votes([]byte{1, 1, 1}))], votes(reasons))
}

func TestADissentNeedsItsVotes(t *testing.T) {
	v, a := load(t)
	if err := a.Finding(a.voted(v, dissented, "checker-2", []byte{1, 1, 2})); err != nil {
		t.Error(err)
	}
	for why, unsound := range map[string][]byte{
		"a dissenter who is outvoted by one": a.voted(v, dissented, "checker-1", []byte{1, 2}),
		"a dissenter in the majority":        a.voted(v, dissented, "checker-0", []byte{1, 2, 1}),
		"three different votes":              a.voted(v, dissented, "checker-0", []byte{1, 2, 3}),
	} {
		if a.Finding(unsound) == nil {
			t.Errorf("accepted %s", why)
		}
	}
}

func TestALazyCheckerIsShownByTheOtherTwo(t *testing.T) {
	v, a := load(t)
	const tag, other = "a replay's  ", "another one "
	hash := sha256.Sum256([]byte("tapseal/v2/replay-tag-hash\n" + tag))
	right, none12 := string(hash[:12]), string(make([]byte, 12))
	// Each case has the entries about checker-0, in its own vote and in the other two.
	for entries, sound := range map[[3]string]bool{
		{other, right, right}: true, {right, right, right}: true, {none12, right, right}: true,
		{tag, right, right}: false, {tag, right, other}: false, {other, none12, none12}: false,
	} {
		rest := none12 + none12
		err := a.Finding(a.voted(v, skippedReplay, "checker-0", []byte{1, 1, 1}, entries[0]+rest, entries[1]+rest, entries[2]+rest))
		if (err == nil) != sound {
			t.Errorf("%q: %v", entries, err)
		}
	}
}
