package checker

import (
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

const someLink = "https://example.com:443"

func certificatesOfTwoLinks(t *testing.T) *tapCertificates {
	return loadTapCertificates(nodetest.New(t, nodetest.Counts{wire.Tap: 2}, func(terms *wire.Terms) {
		for i, n := range terms.Nodes {
			if n.Role == wire.Tap {
				terms.Nodes[i].Public = "https://" + n.Name + ".example.com:443"
			}
		}
	}).Self("checker-0"))
}

// round asks the taps once. Those in declared answer, and have the given keys as their proxies'.
func (t *tapCertificates) round(declared map[string][]wire.Hash) {
	_, answers := t.takeQuestions()
	for _, a := range answers {
		keys, running := declared[a.tap]
		a.given, a.proxy = running, slices.Contains(keys, a.key)
	}
	t.record(answers)
}

func TestAKeyThatOneTapGivesUpConvictsOnlyWhileAnotherStillConfirmsIt(t *testing.T) {
	old := wire.Hash{1}
	for name, c := range map[string]struct {
		then map[string][]wire.Hash
		want evidence.ProbeOutcome
	}{
		"both are silent":        {nil, evidence.ProbeBypass},
		"the other is silent":    {map[string][]wire.Hash{"tap-0": nil}, evidence.ProbeUnproven},
		"the other still has it": {map[string][]wire.Hash{"tap-0": nil, "tap-1": {old}}, evidence.ProbeBypass},
	} {
		certificates := certificatesOfTwoLinks(t)
		certificates.see("tap-0", old)
		certificates.see("tap-1", old)
		certificates.round(map[string][]wire.Hash{"tap-0": {old}, "tap-1": {old}})
		certificates.round(c.then)
		if got := loadTapCertificates(certificates.self).blame(someLink, old); got != c.want {
			t.Errorf("when %s, a bypass is %s", name, got)
		}
	}
}

func TestASharedKeyThatOneTapReplacesNoLongerConvictsThroughASilentOne(t *testing.T) {
	certificates, old := certificatesOfTwoLinks(t), wire.Hash{1}
	certificates.note("tap-0", old)
	certificates.note("tap-1", old)
	certificates.note("tap-0", wire.Hash{2})
	if got := certificates.blame(someLink, old); got != evidence.ProbeUnproven {
		t.Errorf("a bypass is %s", got)
	}
	certificates.note("tap-1", old)
	if got := certificates.blame(someLink, old); got != evidence.ProbeBypass {
		t.Errorf("once the other tap has served it again, a bypass is %s", got)
	}
}

func TestEachTapIsAskedAsMuchWhateverProbesHaveSeen(t *testing.T) {
	for _, keys := range []byte{0, 1, 2, 3 * keysPerTap} {
		certificates, asked := certificatesOfTwoLinks(t), map[string]int{}
		for key := range keys {
			certificates.see("tap-0", wire.Hash{key})
		}
		_, questions := certificates.takeQuestions()
		for _, q := range questions {
			asked[q.tap]++
		}
		if asked["tap-0"] != keysPerTap || asked["tap-1"] != keysPerTap {
			t.Errorf("after %d keys, the questions are %v", keys, asked)
		}
	}
}
