package accord

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/audit"
)

// This file has the key of a checker's replayers. Replayers run large engines on hostile prompts, often on many
// machines, so they must not hold a key that can vote or decrypt.
//
// Their key is derived from the checker's by a one-way function. The checker can therefore recognise it without being
// told, and it needs no place in the accord. To every other node it is a stranger's key. It is revoked by replacing the
// checker's own.

// Replayer returns the secrets of the replayers of the checker whose secrets are s.
func (s Secrets) Replayer() Secrets {
	mac := hmac.New(sha256.New, s.Signing[:])
	mac.Write([]byte("tapseal/v2/replayer-key\n"))
	return Secrets{Signing: audit.Key(mac.Sum(nil)), ReplaysFor: s.Public()}
}

// IsReplayer reports whether s are a replayer's secrets.
func (s Secrets) IsReplayer() bool { return s.ReplaysFor != audit.Key{} }

// WriteReplayerKey reads a checker's key file, and writes the key file of its replayers.
func WriteReplayerKey(checkerFile, out string) error {
	s, err := LoadSecrets(checkerFile)
	if err != nil {
		return err
	}
	if s.Opening == (audit.Key{}) {
		return fmt.Errorf(`%s has no opening key: give a checker's key file, after "tapseal keys accept"`, checkerFile)
	}
	return s.Replayer().Save(out)
}

// identifyReplayer returns the entry of a replayer's checker, with the role changed to [audit.Replayer].
func (s Secrets) identifyReplayer(a *audit.Accord) (audit.Node, error) {
	n, ok := a.NodeWithKey(s.ReplaysFor)
	if !ok || n.Role != audit.Checker {
		return n, errors.New(`the accord lacks the checker's key from which this replayer's was made: copy the checker's accord.toml here, or run "tapseal keys replayer" on its present key`)
	}
	n.Role = audit.Replayer
	return n, nil
}
