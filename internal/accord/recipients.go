package accord

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"filippo.io/age"
	"golang.org/x/crypto/ssh"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
)

// This file keeps a new opening key from coming into force if it was sent to a key that is no longer a checker's.
// opening.age is public, so whoever has stolen such a key has the new opening key too.

// A recordingIdentity decrypts as another does, and notes all of the file's recipients.
type recordingIdentity struct {
	age.Identity
	recipients []string
}

func (r *recordingIdentity) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	for _, s := range stanzas {
		if s.Type == "ssh-ed25519" && len(s.Args) > 0 {
			r.recipients = append(r.recipients, s.Args[0])
		}
	}
	return r.Identity.Unwrap(stanzas)
}

// recipientTag returns the name by which an age file's header knows a key.
func recipientTag(key wire.Key) string {
	public, _ := ssh.NewPublicKey(ed25519.PublicKey(key[:])) // It fails only for another size or type.
	sum := sha256.Sum256(public.Marshal())
	return base64.RawStdEncoding.EncodeToString(sum[:4])
}

func sentElsewhere(opening wire.Key) string { return fmt.Sprintf("sent %x beyond", opening[:]) }

// AskSentElsewhere returns the question whether the opening key of some terms was sent to any key but their checkers'.
func AskSentElsewhere(t *wire.Terms) string {
	question := sentElsewhere(t.OpeningKey)
	for _, n := range t.Nodes {
		if n.Role == wire.Checker {
			question += " " + recipientTag(n.Key)
		}
	}
	return question
}

// AnswerAsChecker answers that question, or that of [AskOpeningKeys], for a checker's key file.
func AnswerAsChecker(s config.Secrets, question string) bool {
	tags, asked := strings.CutPrefix(question, sentElsewhere(publicOpeningKey(s.Opening)))
	if !asked {
		return HoldsOpeningKeys(s, question)
	}
	return slices.ContainsFunc(s.OpeningSentTo, func(tag string) bool { return !slices.Contains(strings.Fields(tags), tag) })
}
