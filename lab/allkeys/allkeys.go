// Package allkeys makes every party's keys at once. That is for demos and tests: in a real deployment,
// no one person may know all the keys.
package allkeys

import (
	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
)

// Generate fills in the public keys and the nonce of t, and returns the secrets by node name.
func Generate(t *wire.Terms) map[string]config.Secrets {
	var draw, opening wire.Key
	draw, t.DrawKey = accord.NewDrawKey()
	opening, t.OpeningKey, t.CheckersDrawKey = accord.NewOpeningKey()
	operator := config.Secrets{Signing: accord.NewSecret(), Retention: accord.NewSecret()}
	t.Nonce, t.Operator = wire.Hash(accord.NewSecret()), operator.Public()

	all := map[string]config.Secrets{accord.OperatorName: operator}
	for i, n := range t.Nodes {
		s := config.Secrets{Signing: accord.NewSecret()}
		switch n.Role {
		case wire.Office:
			s.Draw = draw
		case wire.Checker:
			s.Opening = opening
		case wire.Gateway, wire.Vault:
			s.Retention = operator.Retention
		}
		t.Nodes[i].Key, all[n.Name] = s.Public(), s
	}
	return all
}
