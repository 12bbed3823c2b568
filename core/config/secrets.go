package config

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	vrf "filippo.io/mostly-harmless/vrf-r255"

	"github.com/tapseal/tapseal/core/wire"
)

// Secrets are the secret keys of one node. The keys that its role does not need are zero.
type Secrets struct {
	Signing   wire.Key `toml:"signing"`             // Ed25519 seed
	Draw      wire.Key `toml:"draw,omitempty"`      // the office's VRF key, with which it draws samples
	Opening   wire.Key `toml:"opening,omitempty"`   // X25519; decrypts revealed samples; shared by the checkers; see also CheckersDraw
	Retention wire.Key `toml:"retention,omitempty"` // encrypts what the vaults store; shared by gateways and vaults

	// While the retention key is being rotated (retention.go), vaults also decrypt with these.
	NextRetention wire.Key   `toml:"next_retention,omitzero"`
	OldRetention  []wire.Key `toml:"old_retention,omitempty"`

	// ReplaysFor is set only in a replayer's file. It is no secret, but the public key of that replayer's checker.
	ReplaysFor wire.Key `toml:"replays_for,omitzero"`

	// Retired are earlier draw or opening keys, for the epochs before an amendment replaced them.
	Retired []wire.Key `toml:"retired,omitempty"`
}

// For returns a copy of s whose Draw and Opening keys are the ones that a's terms name, taking them
// from Retired if necessary. Use it with [wire.Accord.At] to work on an epoch from before a key was
// replaced.
func (s Secrets) For(a *wire.Accord) Secrets {
	for _, secret := range s.Retired {
		if PublicDrawKey(secret) == a.DrawKey {
			s.Draw = secret
		} else if PublicOpeningKey(secret) == a.OpeningKey {
			s.Opening = secret
		}
	}
	return s
}

// LoadSecrets reads a node's key file.
func LoadSecrets(path string) (s Secrets, err error) {
	if strings.HasSuffix(path, ".pub") {
		return s, fmt.Errorf("%s is a public key: give the secret one, which ends in .key", path)
	}
	err = Read(path, &s)
	return s, err
}

// SigningKey returns the node's Ed25519 key.
func (s Secrets) SigningKey() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(s.Signing[:]) }

// Public returns the key by which the accord knows the node.
func (s Secrets) Public() wire.Key { return wire.Key(s.SigningKey().Public().(ed25519.PublicKey)) }

// PublicDrawKey returns the public half of a VRF key, or zero if secret is not one.
func PublicDrawKey(secret wire.Key) wire.Key {
	k, err := vrf.NewPrivateKey(secret[:])
	if err != nil {
		return wire.Key{}
	}
	return wire.Key(k.PublicKey().Bytes())
}

// CheckersDraw returns the checkers' VRF key. It is derived from the opening key, so that they have only one secret to share
// and to replace.
func (s Secrets) CheckersDraw() wire.Key {
	mac := hmac.New(sha256.New, s.Opening[:])
	mac.Write([]byte("tapseal/v2/checkers-draw-key\n"))
	key := wire.Key(mac.Sum(nil))
	key[31] &= 0x0f // A VRF key is a little-endian number below the group's order, which is just over 2²⁵².
	return key
}

func PublicOpeningKey(secret wire.Key) wire.Key {
	k, err := ecdh.X25519().NewPrivateKey(secret[:])
	if err != nil {
		panic(err) // any 32 bytes are a key
	}
	return wire.Key(k.PublicKey().Bytes())
}

// Node returns the accord's node whose key is in s.
func (s Secrets) Node(a *wire.Accord) (wire.Node, error) {
	n, ok := a.NodeWithKey(s.Public())
	if !ok {
		return n, errors.New(`the accord names no node with this key; if an amendment brought it in, run "tapseal accord fetch"`)
	}
	return n, nil
}
