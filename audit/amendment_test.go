package audit_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/node/nodetest"
)

// amendment returns the next amendment, signed by both parties.
func (p *parties) amendment(from uint64, edit func(*audit.Terms)) *audit.Amendment {
	m := &audit.Amendment{Number: uint64(len(p.Accord.Amendments()) + 1), From: from, Terms: p.Accord.Terms}
	m.Terms.Nodes, m.Terms.Models = slices.Clone(m.Terms.Nodes), slices.Clone(m.Terms.Models)
	edit(&m.Terms)
	m.Agree(p.Accord, p.Secrets[accord.OperatorName].SigningKey())
	p.Sign(m, "office-0")
	return m
}

func (p *parties) amend(from uint64, edit func(*audit.Terms)) {
	p.Accord = must(p.Accord.Amend(p.amendment(from, edit)))
}

// replaceKey amends the accord so that the named node has a new key from the given epoch.
func (p *parties) replaceKey(name string, from uint64) {
	secrets := p.Secrets[name]
	secrets.Signing = accord.NewSecret()
	p.amend(from, func(t *audit.Terms) { entryOf(t, name).Key = secrets.Public() })
	p.Secrets[name] = secrets
}

func entryOf(t *audit.Terms, name string) *audit.Node {
	return &t.Nodes[slices.IndexFunc(t.Nodes, func(n audit.Node) bool { return n.Name == name })]
}

func TestAnAmendmentCannotChangeWhatSafetyRestsOn(t *testing.T) {
	p := newParties(t)
	p.amend(5, func(*audit.Terms) {})
	for want, m := range map[string]*audit.Amendment{
		"does not follow":       p.amendment(5, func(*audit.Terms) {}),
		"add, remove or rename": p.amendment(6, func(t *audit.Terms) { entryOf(t, "checker-0").Name = "checker-3" }),
		"only one replica": p.amendment(6, func(t *audit.Terms) {
			entryOf(t, "replica-0").Addr, entryOf(t, "replica-1").Key = "elsewhere:1", audit.Key{1}
		}),
		"max_tokens":   p.amendment(6, func(t *audit.Terms) { t.Policy.MaxTokens-- }),
		"the same key": p.amendment(6, func(t *audit.Terms) { entryOf(t, "checker-0").Key = entryOf(t, "office-0").Key }),
	} {
		if _, err := p.Accord.Amend(m); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAnAmendmentCannotLoseWhatTheVaultsHold(t *testing.T) {
	base := newParties(t).Accord.Terms
	with := func(vaults string) audit.Terms {
		terms := base
		terms.Nodes = slices.DeleteFunc(slices.Clone(base.Nodes), func(n audit.Node) bool { return n.Role == audit.Vault })
		for _, v := range vaults {
			terms.Nodes = append(terms.Nodes, audit.Node{Name: fmt.Sprint("vault-", v), Role: audit.Vault, Key: audit.Key{byte(v)}, Addr: fmt.Sprint("vaults:", v)})
		}
		return terms
	}
	for _, c := range []struct{ was, is, refusal string }{
		{"abcdefghij", "abcdfghij", ""},
		{"abcdefghi", "abcdxfghi", ""},
		{"abc", "bcx", ""},
		{"a", "xayz", ""},
		{"abcdefghi", "abcdefgh", "at least 9"},
		{"abcde", "abcd", "at least 5"},
		{"abcdefghijkl", "abcdefghij", "only one vault"},
		{"abcdefghi", "xycdefghi", "only one vault"},
		{"a", "x", "not the only one"},
		{"abcdefghij", "acegibdfhj", "order"},
	} {
		err := must(audit.NewAccord(with(c.was))).CheckChange(with(c.is))
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("from vaults %s to %s: got %v, want %q", c.was, c.is, err, c.refusal)
		}
	}
}

func TestAModelIsServedOnlyWhileNoEpochAheadLacksIt(t *testing.T) {
	p := newParties(t)
	p.amend(5, func(t *audit.Terms) {
		t.Models = append(t.Models, nodetest.Model("new"), nodetest.Model("swapped"))
	})
	p.amend(9, func(t *audit.Terms) {
		t.Models = []audit.Model{nodetest.Model("new"), {Name: "swapped", Profile: nodetest.Model("other").Profile}}
	})
	for name, from := range map[string]uint64{"new": 5, "swapped": 9, "nano": 99, "unheard-of": 99} {
		for epoch := uint64(1); epoch < 12; epoch++ {
			if got := p.Accord.Serves(name, epoch); got != (epoch >= from) {
				t.Errorf("%s in epoch %d: served is %v", name, epoch, got)
			}
		}
	}
}

func TestRetiringAModelWaitsOutItsLongestAnswer(t *testing.T) {
	p := newParties(t)
	a := p.Accord
	const sealed = 10
	if got := a.Earliest(&a.Terms, sealed); got != sealed+2 {
		t.Errorf("terms that withdraw nothing can start at %d", got)
	}
	enough := func(about string) {
		a := p.Accord
		var notice time.Duration // epoch 11 may be at its very end, so only those from 12 count
		for epoch, from := uint64(sealed+2), a.Earliest(new(audit.Terms), sealed); epoch < from; epoch++ {
			notice += a.At(epoch).Policy.Epoch.Duration
		}
		if longest := a.Policy.MaxAge.Duration + audit.CancelTime + a.Policy.Silence.Duration; notice <= longest {
			t.Errorf("%s: %v of notice, for answers whose record can take %v", about, notice, longest)
		}
	}
	enough("under the first terms")
	p.amend(sealed+2, func(t *audit.Terms) { t.Policy.Epoch.Duration /= 10 })
	p.amend(sealed+100, func(t *audit.Terms) { t.Policy.Epoch.Duration *= 10 })
	enough("with shorter epochs in between")
}
