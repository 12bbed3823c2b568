package cli

import (
	"context"
	"crypto/hpke"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file has the operator's reply and the checkers' opinions of it. The explanation may quote users, so it is
// encrypted here, and only a checker's key opens it.

type caseReplyCmd struct {
	oneCase
	Cause       string `help:"What was behind the findings. Leave it out to see the list."`
	Explanation string `type:"existingfile" placeholder:"FILE" help:"Up to 8 KiB of text, which only checkers can read."`
	OutputFlags
}

func (c caseReplyCmd) Run(ctx context.Context) error {
	cause, err := parseCause(c.Cause)
	if err != nil {
		return err
	}
	p, found, err := c.find(ctx, operatorRole)
	if err != nil {
		return err
	}
	reply := &evidence.Reply{Case: found.ID, Number: uint8(len(found.Replies) + 1), Cause: cause}
	reply.Day = evidence.DayOf(time.Now())
	if c.Explanation != "" {
		text, err := config.ReadText(c.Explanation)
		if err != nil {
			return err
		}
		if reply.Explanation, err = encryptExplanation(p.accord, found.ID, strings.TrimSpace(text)); err != nil {
			return fmt.Errorf("%s: %w", c.Explanation, err)
		}
	}
	return p.send(ctx, c.OutputFlags, reply)
}

func parseCause(name string) (evidence.ReplyCause, error) {
	list := "give --cause one of these:"
	for _, cause := range evidence.ReplyCauses() {
		if strings.EqualFold(cause.String(), strings.Join(strings.Fields(name), "-")) {
			return cause, nil
		}
		list += fmt.Sprintf("\n  %-16s %s", cause, cause.Meaning())
	}
	return 0, errors.New(list)
}

type caseReviewCmd struct {
	oneCase
	Supports bool `xor:"opinion" help:"Sign that the explanation supports the reply's cause."`
	Doubts   bool `xor:"opinion" help:"Sign that it does not."`
	seenReply
}

func (c caseReviewCmd) Run(ctx context.Context) error {
	p, found, err := c.find(ctx, wire.Checker)
	if err != nil {
		return err
	}
	reply := found.LatestReply()
	if reply == nil {
		return errors.New("the operator has not replied yet")
	}
	if c.Supports || c.Doubts {
		if err := c.check(found); err != nil {
			return err
		}
		opinion := &evidence.Opinion{Case: found.ID, Reply: evidence.HashOf(reply), Supports: c.Supports}
		return p.send(ctx, OutputFlags{}, opinion)
	}
	if err := printCase(OutputFlags{}, found); err != nil || len(reply.Explanation) == 0 {
		return err
	}
	text, err := decryptExplanation(p.accord, p.secrets, reply)
	if err != nil {
		return err
	}
	fmt.Println("\nThe explanation may quote users. Never pass it on to the office.")
	printField("", text)
	fmt.Println("\nTo give your opinion, run this again with --supports or --doubts.")
	return nil
}

// maxExplanation is [evidence.ExplanationSize], less what HPKE adds.
const maxExplanation = 8 << 10

func explanationInfo(a *wire.Accord, id evidence.CaseID) []byte {
	return append(a.Domain("explanation"), id.Hash[:]...)
}

// encryptExplanation pads a text with zeros, and encrypts it to the checkers' latest key.
func encryptExplanation(a *wire.Accord, id evidence.CaseID, text string) ([]byte, error) {
	switch {
	case text == "" || len(text) > maxExplanation:
		return nil, fmt.Errorf("an explanation must have from 1 to %d bytes, not %d", maxExplanation, len(text))
	case !utf8.ValidString(text):
		return nil, errors.New("save the explanation as UTF-8")
	}
	key, err := link.KEM.NewPublicKey(a.Own().OpeningKey[:])
	if err != nil {
		return nil, err
	}
	padded := append([]byte(text), make([]byte, maxExplanation-len(text))...)
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES128GCM(), explanationInfo(a, id), padded)
}

func decryptExplanation(a *wire.Accord, secrets config.Secrets, r *evidence.Reply) (string, error) {
	for _, secret := range slices.Concat([]wire.Key{secrets.Opening}, secrets.Retired) {
		key, err := link.KEM.NewPrivateKey(secret[:])
		if err != nil {
			return "", err
		}
		padded, err := hpke.Open(key, hpke.HKDFSHA256(), hpke.AES128GCM(), explanationInfo(a, r.Case), r.Explanation)
		if err == nil {
			return strings.TrimRight(string(padded), "\x00"), nil
		}
	}
	return "", errors.New("none of this checker's keys opens the explanation: if the others' do not either, doubt it")
}
