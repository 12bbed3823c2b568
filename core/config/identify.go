package config

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/core/wire"
)

// Identify returns the accord's node whose key is in s. It fails unless s has every secret that the
// node's role needs. A replayer goes by its checker's name.
func (s Secrets) Identify(a *wire.Accord) (wire.Node, error) {
	if s.IsReplayer() {
		return s.identifyReplayer(a)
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
		if PublicDrawKey(s.For(a).Draw) != a.DrawKey {
			return n, fmt.Errorf("%s lacks the accord's draw key", n.Name)
		}
	case wire.Checker:
		if PublicOpeningKey(s.For(a).Opening) != a.OpeningKey {
			return n, fmt.Errorf(`%s lacks the accord's opening key; run "tapseal keys accept"`, n.Name)
		}
		if PublicDrawKey(s.For(a).CheckersDraw()) != a.CheckersDrawKey {
			return n, errors.New("the accord's checkers_draw_key does not belong to its opening_key: take both from one opening.pub")
		}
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

// identifyReplayer returns the entry of a replayer's checker, with the role changed to [wire.Replayer].
func (s Secrets) identifyReplayer(a *wire.Accord) (wire.Node, error) {
	n, ok := a.NodeWithKey(s.ReplaysFor)
	if !ok || n.Role != wire.Checker {
		return n, errors.New(`the accord lacks the checker's key from which this replayer's was made: copy the checker's accord.toml here, or run "tapseal keys replayer" on its present key`)
	}
	n.Role = wire.Replayer
	return n, nil
}
