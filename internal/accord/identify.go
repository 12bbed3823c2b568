package accord

import (
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	vrf "filippo.io/mostly-harmless/vrf-r255"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
)

// Identify returns the accord's node whose key is in s. It fails unless s has every secret that the
// node's role needs. A replayer goes by its checker's name.
func Identify(s config.Secrets, a *wire.Accord) (wire.Node, error) {
	if s.IsReplayer() {
		return identifyReplayer(s, a)
	}
	n, err := s.Node(a)
	if err != nil {
		return n, err
	}
	switch n.Role {
	case wire.Gateway, wire.Vault:
		if s.Retention == (wire.Key{}) {
			return n, fmt.Errorf("%s lacks the operator's retention key", n.Name)
		}
	case wire.Office:
		if publicDrawKey(SecretsAt(s, a).Draw) != a.Latest().DrawKey {
			return n, fmt.Errorf("%s lacks the accord's draw key", n.Name)
		}
	case wire.Checker:
		if publicOpeningKey(SecretsAt(s, a).Opening) != a.Latest().OpeningKey {
			return n, fmt.Errorf(`%s lacks the accord's opening key; run "tapseal keys accept"`, n.Name)
		}
		if publicDrawKey(CheckersDrawKey(SecretsAt(s, a))) != a.Latest().CheckersDrawKey {
			return n, errors.New("the accord's checkers_draw_key does not belong to its opening_key: take both from one opening.pub")
		}
	}
	return n, nil
}

// CheckEarlierKey returns an error if s is the office's or a checker's, and lacks the draw or opening key that the accord had before
// its present one. Epochs from before the amendment need that, and nothing else can stand in for it.
func CheckEarlierKey(s config.Secrets, a *wire.Accord, role wire.Role) error {
	for terms := a; terms.Previous() != nil; terms = terms.Previous() {
		before := terms.Previous()
		what, had := "", false
		switch {
		case role == wire.Office && before.Own().DrawKey != terms.Own().DrawKey:
			what, had = "draw", publicDrawKey(SecretsAt(s, before).Draw) == before.Own().DrawKey
		case role == wire.Checker && before.Own().OpeningKey != terms.Own().OpeningKey:
			what, had = "opening", publicOpeningKey(SecretsAt(s, before).Opening) == before.Own().OpeningKey
		default:
			continue
		}
		if had {
			return nil
		}
		return fmt.Errorf(`it lacks the earlier %s key, without which epochs before %d cannot be finished: add it with "tapseal keys keep --key NEW.key OLD.key"`,
			what, terms.LastAmendment().From)
	}
	return nil
}

// KeepEarlierKeys adds an old key file's draw, opening or retention keys to the file that replaces it.
func KeepEarlierKeys(keyFile, oldFile string) error {
	s, err := config.LoadSecrets(keyFile)
	old, oldErr := config.LoadSecrets(oldFile)
	if err := errors.Join(err, oldErr); err != nil {
		return err
	}
	if s.Retention != (wire.Key{}) && old.Retention != (wire.Key{}) {
		copyRetention(&s, old)
		return config.Replace(keyFile, s, 0o600)
	}
	if (s.Draw == wire.Key{}) != (old.Draw == wire.Key{}) || old.Draw == old.Opening {
		return fmt.Errorf("%s and %s must both be the office's, both a checker's, or both the operator's", keyFile, oldFile)
	}
	if s.Opening == (wire.Key{}) {
		s.Opening, s.OpeningSentTo = old.Opening, old.OpeningSentTo
	}
	keep(&s, append(old.Retired, old.Draw, old.Opening))
	return config.Replace(keyFile, s, 0o600)
}

// identifyReplayer returns the entry of a replayer's checker, with the role changed to [wire.Replayer].
func identifyReplayer(s config.Secrets, a *wire.Accord) (wire.Node, error) {
	n, ok := a.NodeWithKey(s.ReplaysFor)
	if !ok || n.Role != wire.Checker {
		return n, errors.New(`the accord lacks the checker's key from which this replayer's was made: copy the checker's accord.toml here, or run "tapseal keys replayer" on its present key`)
	}
	n.Role = wire.Replayer
	return n, nil
}

// SecretsAt returns a copy of s whose Draw and Opening keys are the ones that a's terms name, taking them
// from Retired if necessary. Use it with [wire.Accord.At] to work on an epoch from before a key was
// replaced.
func SecretsAt(s config.Secrets, a *wire.Accord) config.Secrets {
	for _, secret := range s.Retired {
		if publicDrawKey(secret) == a.Latest().DrawKey {
			s.Draw = secret
		} else if publicOpeningKey(secret) == a.Latest().OpeningKey {
			s.Opening = secret
		}
	}
	return s
}

// publicDrawKey returns the public half of a VRF key, or zero if secret is not one.
func publicDrawKey(secret wire.Key) wire.Key {
	k, err := vrf.NewPrivateKey(secret[:])
	if err != nil {
		return wire.Key{}
	}
	return wire.Key(k.PublicKey().Bytes())
}

// CheckersDrawKey returns the checkers' VRF key. It is derived from the opening key, so that they have only one secret to share
// and to replace.
func CheckersDrawKey(s config.Secrets) wire.Key {
	mac := hmac.New(sha256.New, s.Opening[:])
	mac.Write([]byte("tapseal/v2/checkers-draw-key\n"))
	key := wire.Key(mac.Sum(nil))
	key[31] &= 0x0f // A VRF key is a little-endian number below the group's order, which is just over 2²⁵².
	return key
}

func publicOpeningKey(secret wire.Key) wire.Key {
	k, err := ecdh.X25519().NewPrivateKey(secret[:])
	if err != nil {
		panic(err) // any 32 bytes are a key
	}
	return wire.Key(k.PublicKey().Bytes())
}

// nextFile is where [NoteNext] puts the public keys that are to replace the named ones.
func nextFile(keys, name string) string { return filepath.Join(keys, name+".next") }

// NoteNext copies a new .pub file from the folder made to that of the keys which it replaces. That
// is how [CheckHeld] knows that the new keys exist, and that their file has the earlier secrets. [ChangeRetentionKeys]
// learns from it of a file that it cannot change.
func NoteNext(made, keys, name string) error {
	role, _, _ := strings.Cut(name, "-")
	if !slices.Contains([]wire.Role{OperatorName, RegisterName, wire.Office, wire.Gateway, wire.Vault}, wire.Role(role)) {
		return nil
	}
	public, err := os.ReadFile(filepath.Join(made, name+".pub"))
	if err != nil {
		return err
	}
	return config.ReplaceFile(nextFile(keys, name), public, 0o644)
}

// NextKey returns the key that [NoteNext] last noted for a name, or zero.
func NextKey(keys, name string) wire.Key {
	var next Public
	if config.Read(nextFile(keys, name), &next) != nil {
		return wire.Key{}
	}
	return next.Key
}

// CheckHeld returns an error if the terms t give the office, or the operator, new keys that it is not known to hold. Without them
// it could sign no amendment that mends the mistake. keys is the folder of its present key file, and newFile is its new one, or "".
func CheckHeld(a *wire.Accord, t *wire.Terms, name, keys, newFile string) error {
	publicIn := func(t *wire.Terms) Public {
		if i := slices.IndexFunc(t.Nodes, func(n wire.Node) bool { return n.Name == name }); i >= 0 {
			return Public{Key: t.Nodes[i].Key, Draw: t.DrawKey}
		}
		return Public{Key: t.Operator}
	}
	was, want := publicIn(a.Latest()), publicIn(t)
	var held Public
	switch {
	case want == was:
		return nil
	case newFile == "":
		if config.Read(nextFile(keys, name), &held) != nil || held != want {
			return fmt.Errorf(`the keys for %s are not the key and draw key that "tapseal keys new --replacing %s" last made: compare them with its .pub file, or name its new key file with --new-key`, name, keys)
		}
		return nil
	}
	s, err := config.LoadSecrets(newFile)
	if err != nil {
		return err
	}
	holdsDraw := func(key wire.Key) bool {
		return key == wire.Key{} || slices.ContainsFunc(append(s.Retired, s.Draw), func(secret wire.Key) bool { return publicDrawKey(secret) == key })
	}
	if s.Public() != want.Key || !holdsDraw(want.Draw) {
		return fmt.Errorf("%s lacks the key or the draw key that the new terms give %s: compare them with its .pub file", newFile, name)
	}
	if !holdsDraw(was.Draw) {
		return fmt.Errorf(`%s lacks the present draw key, which is needed until the new terms apply: add it with "tapseal keys keep"`, newFile)
	}
	return nil
}

// AskOpeningKeys returns the question whether a checker holds the opening key and the checkers' draw key of some terms.
func AskOpeningKeys(opening, draw wire.Key) string {
	return fmt.Sprintf("holds %x %x", opening[:], draw[:])
}

// HoldsOpeningKeys answers that question for a checker's key file.
func HoldsOpeningKeys(s config.Secrets, question string) bool {
	return slices.ContainsFunc(append(slices.Clone(s.Retired), s.Opening), func(secret wire.Key) bool {
		return question == AskOpeningKeys(publicOpeningKey(secret), publicDrawKey(CheckersDrawKey(config.Secrets{Opening: secret})))
	})
}
