package accord

import (
	"crypto/rand"

	vrf "filippo.io/mostly-harmless/vrf-r255"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/config"
)

// retire adds a key that is being replaced to s.Retired, unless the key is zero.
func retire(s *Secrets, secret audit.Key) {
	if secret != (audit.Key{}) {
		s.Retired = append(s.Retired, secret)
	}
}

// SaveSecrets writes a key file, which must not exist yet.
func SaveSecrets(s Secrets, path string) error { return config.Create(path, s, 0o600) }

// NewSecret returns 32 random bytes.
func NewSecret() (k audit.Key) {
	rand.Read(k[:])
	return k
}

// NewDrawKey makes the office's VRF key.
func NewDrawKey() (secret, public audit.Key) {
	k := vrf.GenerateKey()
	return audit.Key(k.Bytes()), audit.Key(k.PublicKey().Bytes())
}

// NewOpeningKey makes the secret that the checkers share, and its two public keys. The operator encrypts the samples that it
// reveals to the first, and the second verifies the checkers' half of a draw.
func NewOpeningKey() (secret, opening, draw audit.Key) {
	secret = NewSecret()
	return secret, config.PublicOpeningKey(secret), config.PublicDrawKey(Secrets{Opening: secret}.CheckersDraw())
}

// OperatorName is the name under which the operator's own keys are stored, as if it were a node. The
// operator signs amendments with them.
const OperatorName = "operator"

// GenerateAllKeys makes every party's keys at once. That is for demos and tests: in a real deployment,
// no one person may know all the keys. It fills in t's public keys and nonce, and returns the secrets
// by node name.
func GenerateAllKeys(t *audit.Terms) map[string]Secrets {
	var draw, opening audit.Key
	draw, t.DrawKey = NewDrawKey()
	opening, t.OpeningKey, t.CheckersDrawKey = NewOpeningKey()
	operator := Secrets{Signing: NewSecret(), Retention: NewSecret()}
	t.Nonce, t.Operator = audit.Hash(NewSecret()), operator.Public()

	all := map[string]Secrets{OperatorName: operator}
	for i, n := range t.Nodes {
		s := Secrets{Signing: NewSecret()}
		switch n.Role {
		case audit.Office:
			s.Draw = draw
		case audit.Checker:
			s.Opening = opening
		case audit.Gateway, audit.Vault:
			s.Retention = operator.Retention
		}
		t.Nodes[i].Key, all[n.Name] = s.Public(), s
	}
	return all
}
