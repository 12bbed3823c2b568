package config

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"syscall"

	"github.com/tapseal/tapseal/core/wire"
)

// Secrets are the secret keys of one node. The keys that its role does not need are zero.
type Secrets struct {
	Signing   wire.Key `toml:"signing"`             // Ed25519 seed
	Draw      wire.Key `toml:"draw,omitempty"`      // the office's VRF key, with which it draws samples
	Opening   wire.Key `toml:"opening,omitempty"`   // X25519; decrypts revealed samples; shared by the checkers; see also CheckersDraw
	Retention wire.Key `toml:"retention,omitempty"` // encrypts what the vaults store; shared by gateways and vaults

	// While the retention key is being rotated, vaults also decrypt with these.
	NextRetention wire.Key   `toml:"next_retention,omitzero"`
	OldRetention  []wire.Key `toml:"old_retention,omitempty"`

	// ReplaysFor is set only in a replayer's file. It is no secret, but the public key of that replayer's checker.
	ReplaysFor wire.Key `toml:"replays_for,omitzero"`

	// OpeningSentTo identifies the keys to which Opening was encrypted, as age does. It is no secret.
	OpeningSentTo []string `toml:"opening_sent_to,omitempty"`

	// Retired are earlier draw or opening keys, for the epochs before an amendment replaced them.
	Retired []wire.Key `toml:"retired,omitempty"`
}

// LoadSecrets reads a node's key file.
func LoadSecrets(path string) (s Secrets, err error) {
	if strings.HasSuffix(path, ".pub") {
		return s, fmt.Errorf("%s is a public key: give the secret one, which ends in .key", path)
	}
	err = Read(path, &s)
	if errors.Is(err, syscall.EISDIR) {
		return s, fmt.Errorf("%s is a folder, and not a key file. Kubernetes and Docker mount a folder in place of a file that is missing: "+
			"under Helm, add the node's NAME.key, or a replayer's replayer.key, to the Secret of keys, and then delete the pod", path)
	}
	return s, err
}

// SigningKey returns the node's Ed25519 key.
func (s Secrets) SigningKey() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(s.Signing[:]) }

// Public returns the key by which the accord knows the node.
func (s Secrets) Public() wire.Key { return wire.Key(s.SigningKey().Public().(ed25519.PublicKey)) }

// Node returns the accord's node whose key is in s.
func (s Secrets) Node(a *wire.Accord) (wire.Node, error) {
	n, ok := a.NodeWithKey(s.Public())
	if !ok && s.Public() == a.Latest().Operator {
		return n, errors.New("the operator's own key only signs amendments: use the key of a node, such as a vault")
	} else if !ok {
		return n, errors.New(`the accord names no node with this key; if it is new, copy accord.toml from a host ` +
			`that still works, after "tapseal accord fetch" there`)
	}
	return n, nil
}

// Replayer returns the secrets of the replayers of the checker whose secrets are s.
func (s Secrets) Replayer() Secrets {
	mac := hmac.New(sha256.New, s.Signing[:])
	mac.Write([]byte("tapseal/v2/replayer-key\n"))
	return Secrets{Signing: wire.Key(mac.Sum(nil)), ReplaysFor: s.Public()}
}

// IsReplayer reports whether s are a replayer's secrets.
func (s Secrets) IsReplayer() bool { return s.ReplaysFor != wire.Key{} }
