package accord

import (
	"fmt"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
)

// This file has the key of a checker's replayers. Replayers run large engines on hostile prompts, often on many
// machines, so they must not hold a key that can vote or decrypt.
//
// Their key is derived from the checker's by a one-way function. The checker can therefore recognise it without being
// told, and it needs no place in the accord. To every other node it is a stranger's key. It is revoked by replacing the
// checker's own.

// WriteReplayerKey reads a checker's key file, and writes the key file of its replayers.
func WriteReplayerKey(checkerFile, out string) error {
	s, err := config.LoadSecrets(checkerFile)
	if err != nil {
		return err
	}
	if s.Opening == (wire.Key{}) {
		return fmt.Errorf(`%s has no opening key: give a checker's key file, after "tapseal keys accept"`, checkerFile)
	}
	return SaveSecrets(s.Replayer(), out)
}
