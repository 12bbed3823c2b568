package accord

import (
	"crypto/rand"
	"fmt"
	"slices"

	vrf "filippo.io/mostly-harmless/vrf-r255"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
)

// retire adds a key that is being replaced to s.Retired, unless the key is zero.
func retire(s *config.Secrets, secret wire.Key) {
	if secret != (wire.Key{}) {
		s.Retired = append(s.Retired, secret)
	}
}

// keep adds to s.Retired those of some earlier keys that s lacks.
func keep(s *config.Secrets, earlier []wire.Key) {
	for _, secret := range earlier {
		if secret != s.Draw && secret != s.Opening && !slices.Contains(s.Retired, secret) {
			retire(s, secret)
		}
	}
}

// SaveSecrets writes a key file, which must not exist yet.
func SaveSecrets(s config.Secrets, path string) error { return CreateFile(path, s, 0o600) }

// NewSecret returns 32 random bytes.
func NewSecret() (k wire.Key) {
	rand.Read(k[:])
	return k
}

// NewDrawKey makes the office's VRF key.
func NewDrawKey() (secret, public wire.Key) {
	k := vrf.GenerateKey()
	return wire.Key(k.Bytes()), wire.Key(k.PublicKey().Bytes())
}

// NewOpeningKey makes the secret that the checkers share, and its two public keys. The operator encrypts the samples that it
// reveals to the first, and the second verifies the checkers' half of a draw.
func NewOpeningKey() (secret, opening, draw wire.Key) {
	secret = NewSecret()
	return secret, publicOpeningKey(secret), publicDrawKey(CheckersDrawKey(config.Secrets{Opening: secret}))
}

// OperatorName is the name under which the operator's own keys are stored, as if it were a node. The
// operator signs amendments with them.
const OperatorName = "operator"

// CheckDrawKeyLeaves returns an error if the terms t retire an office, and keep the draw key that is in its key file.
func CheckDrawKeyLeaves(a *wire.Accord, t *wire.Terms) error {
	for _, name := range a.Own().Names(wire.Office) {
		stays := slices.ContainsFunc(t.Nodes, func(n wire.Node) bool { return n.Name == name })
		if !stays && t.DrawKey == a.Own().DrawKey {
			return fmt.Errorf(`%s would keep the draw key, which also opens the notes: give the other offices new keys `+
				`and a new draw_key too, from "tapseal keys new --replacing"; if its key file is destroyed, use --force`, name)
		}
	}
	return nil
}
