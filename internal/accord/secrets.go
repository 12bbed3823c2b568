package accord

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"

	vrf "filippo.io/mostly-harmless/vrf-r255"

	"github.com/tapseal/tapseal/audit"
)

// Secrets are the secret keys of one node. The keys that its role does not need are zero.
type Secrets struct {
	Signing   audit.Key `toml:"signing"`             // Ed25519 seed
	Draw      audit.Key `toml:"draw,omitempty"`      // the office's VRF key, with which it draws samples
	Opening   audit.Key `toml:"opening,omitempty"`   // X25519; decrypts revealed samples; shared by the checkers; see also CheckersDraw
	Retention audit.Key `toml:"retention,omitempty"` // encrypts what the vaults store; shared by gateways and vaults

	// While the retention key is being rotated (retention.go), vaults also decrypt with these.
	NextRetention audit.Key   `toml:"next_retention,omitzero"`
	OldRetention  []audit.Key `toml:"old_retention,omitempty"`

	// ReplaysFor is set only in a replayer's file. It is no secret, but the public key of that replayer's checker.
	ReplaysFor audit.Key `toml:"replays_for,omitzero"`

	// Retired are earlier draw or opening keys, for the epochs before an amendment replaced them.
	Retired []audit.Key `toml:"retired,omitempty"`
}

// For returns a copy of s whose Draw and Opening keys are the ones that a's terms name, taking them
// from Retired if necessary. Use it with [audit.Accord.At] to work on an epoch from before a key was
// replaced.
func (s Secrets) For(a *audit.Accord) Secrets {
	for _, secret := range s.Retired {
		if publicDrawKey(secret) == a.DrawKey {
			s.Draw = secret
		} else if publicOpeningKey(secret) == a.OpeningKey {
			s.Opening = secret
		}
	}
	return s
}

// retire adds a key that is being replaced to s.Retired, unless the key is zero.
func (s *Secrets) retire(secret audit.Key) {
	if secret != (audit.Key{}) {
		s.Retired = append(s.Retired, secret)
	}
}

// LoadSecrets reads a node's key file.
func LoadSecrets(path string) (s Secrets, err error) {
	err = read(path, &s)
	return s, err
}

// Save writes a key file, which must not exist yet.
func (s Secrets) Save(path string) error { return create(path, s, 0o600) }

// SigningKey returns the node's Ed25519 key.
func (s Secrets) SigningKey() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(s.Signing[:]) }

// Public returns the key by which the accord knows the node.
func (s Secrets) Public() audit.Key { return audit.Key(s.SigningKey().Public().(ed25519.PublicKey)) }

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

// publicDrawKey returns the public half of a VRF key, or zero if secret is not one.
func publicDrawKey(secret audit.Key) audit.Key {
	k, err := vrf.NewPrivateKey(secret[:])
	if err != nil {
		return audit.Key{}
	}
	return audit.Key(k.PublicKey().Bytes())
}

// NewOpeningKey makes the secret that the checkers share, and its two public keys. The operator encrypts the samples that it
// reveals to the first, and the second verifies the checkers' half of a draw.
func NewOpeningKey() (secret, opening, draw audit.Key) {
	secret = NewSecret()
	return secret, publicOpeningKey(secret), publicDrawKey(Secrets{Opening: secret}.CheckersDraw())
}

// CheckersDraw returns the checkers' VRF key. It is derived from the opening key, so that they have only one secret to share
// and to replace.
func (s Secrets) CheckersDraw() audit.Key {
	mac := hmac.New(sha256.New, s.Opening[:])
	mac.Write([]byte("tapseal/v2/checkers-draw-key\n"))
	key := audit.Key(mac.Sum(nil))
	key[31] &= 0x0f // A VRF key is a little-endian number below the group's order, which is just over 2²⁵².
	return key
}

func publicOpeningKey(secret audit.Key) audit.Key {
	k, err := ecdh.X25519().NewPrivateKey(secret[:])
	if err != nil {
		panic(err) // any 32 bytes are a key
	}
	return audit.Key(k.PublicKey().Bytes())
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
