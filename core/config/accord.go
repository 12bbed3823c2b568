// Package config reads and writes the TOML files that a cluster starts from: the accord, and each node's
// secret keys. The accord is the agreement between the operator and the inspection office, and every party
// holds a copy. Its terms list the nodes' public keys, the declared models and the policy's numbers. This
// package only handles files: the rules for valid terms and amendments are in package wire.
//
// Read accord.go first, for the accord's file, and then secrets.go for the key files.
package config

import (
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/tapseal/tapseal/core/wire"
)

// A AccordFile is the layout of accord.toml. It starts with the original terms, which fix the accord's identity.
// If the accord succeeds one whose replicas lost their data, the signed statement of that loss comes next
// (see [wire.Loss]). The amendments come last, oldest first.
type AccordFile struct {
	wire.Terms
	Loss       *wire.Loss        `toml:"loss,omitempty"`
	Amendments []signedAmendment `toml:"amendment,omitempty"`

	// PredecessorAmendments are those of the accord that ended, as for [AmendmentIn]. They are only in the file that is
	// handed out after a loss, for the hosts that lost theirs.
	PredecessorAmendments []string `toml:"predecessor_amendments,omitempty"`
}

type signedAmendment struct {
	Signed string `toml:"signed"` // its canonical encoding, in base64
}

// LoadAccord reads and validates an accord, with the amendments that its file holds.
func LoadAccord(path string) (*wire.Accord, error) {
	return LoadAccordAgain(path, func(*wire.Accord, [][]byte) int { return 0 })
}

// LoadAccordAgain is like [LoadAccord], but does not verify the signatures of the first so many amendments. The function
// verified gets the first terms and the encoded amendments, and says how many: see [wire.Accord.AmendAgain].
func LoadAccordAgain(path string, verified func(first *wire.Accord, amendments [][]byte) int) (*wire.Accord, error) {
	if strings.HasSuffix(path, ".key") || strings.HasSuffix(path, ".pub") {
		return nil, fmt.Errorf("%s is a key, and not an accord", path)
	}
	var f AccordFile
	if err := Read(path, &f); err != nil {
		return nil, err
	}
	a, err := wire.NewAccord(f.Terms)
	if err == nil && f.Loss != nil {
		a, err = a.WithLoss(f.Loss)
	}
	if err == nil {
		err = checkHasParties(path, a)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	encoded := make([][]byte, len(f.Amendments))
	for i, text := range f.Amendments {
		if encoded[i], err = AmendmentIn(text.Signed); err != nil {
			return nil, fmt.Errorf("%s: amendment %d: %w", path, i+1, err)
		}
	}
	known := verified(a, encoded)
	for i, data := range encoded {
		if i < known {
			a, err = a.AmendAgain(data)
		} else {
			a, err = a.AmendEncoded(data)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: amendment %d: %w", path, i+1, err)
		}
	}
	return a, nil
}

// partyPattern finds a node's party, even an empty one.
var partyPattern = regexp.MustCompile(`\bparty["']?[ \t]*=`)

// checkHasParties refuses a file that may be from before nodes had parties. Such a file also says version 3, but the release
// that wrote it gave the same terms another identity. Every file that is written now names each party, if only as empty.
func checkHasParties(path string, a *wire.Accord) error {
	if slices.ContainsFunc(a.Own().Nodes, func(n wire.Node) bool { return n.Party != "" }) {
		return nil
	}
	text, err := ReadText(path)
	if err != nil || partyPattern.MatchString(text) || !versionPattern.MatchString(text) {
		return err
	}
	return fmt.Errorf("it names no party, so it may be of an earlier format, under which it had another identity. "+
		"If the identity that you know is %s, add the line party = '' to a node. Otherwise use the release that wrote it, or make a new accord", a.ID())
}

// UpdateAccord writes an accord with its amendments, atomically replacing any file at path.
func UpdateAccord(path string, a *wire.Accord) error { return Replace(path, FileOf(a), 0o644) }

// AppendAmendments adds to a file from [UpdateAccord] the amendments that a has beyond the first n. A failure or a crash
// may leave the file's end torn, so only [SavedAmendments] is sure to read it afterwards.
func AppendAmendments(path string, a *wire.Accord, n uint64) error {
	var text string
	for ; a.AmendmentCount() > n; a = a.Previous() {
		text = fmt.Sprintf("\n[[amendment]]\nsigned = '%s'\n", base64.StdEncoding.EncodeToString(a.EncodedAmendment())) + text
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString(text)
	return errors.Join(err, file.Sync(), file.Close())
}

// SavedAmendments returns the amendments in a file that this package wrote, up to any that is damaged. It verifies none.
func SavedAmendments(path string) (list []wire.Amendment) {
	text, _ := os.ReadFile(path)
	for _, entry := range strings.Split(string(text), "[[amendment]]\nsigned = '")[1:] {
		signed, _, _ := strings.Cut(entry, "'")
		var m wire.Amendment
		if data, err := AmendmentIn(signed); err != nil || wire.Unmarshal(data, &m) != nil {
			break
		}
		list = append(list, m)
	}
	return list
}

// FileOf returns the file that holds an accord.
func FileOf(a *wire.Accord) AccordFile {
	f := AccordFile{Terms: *a.At(0).Latest(), Loss: a.Loss()}
	for f.Amendments = make([]signedAmendment, a.AmendmentCount()); a.Previous() != nil; a = a.Previous() {
		f.Amendments[a.AmendmentCount()-1].Signed = base64.StdEncoding.EncodeToString(a.EncodedAmendment())
	}
	return f
}

// AmendmentIn returns the encoded amendment that a text holds.
func AmendmentIn(text string) ([]byte, error) {
	return base64.StdEncoding.DecodeString(strings.Join(strings.Fields(text), "")) // Mail may wrap and indent it.
}

// VersionLine starts every file that this package writes. One written by hand may leave it out.
const VersionLine = "version = 3"

// versionPattern finds the version line anywhere in a file, since a tool that edits TOML may have moved
// it.
var versionPattern = regexp.MustCompile(`(?m)^[ \t]*version[\t\pZ]*=[\t\pZ]*["']?([^\s#"']*)["']?`)

// Read decodes a TOML file into v. It rejects unknown versions and unknown keys, so that a misspelt key
// is not silently ignored.
func Read(path string, v any) error {
	text, err := ReadText(path)
	if err != nil {
		return err
	}
	if strings.TrimSpace(text) == "" {
		return fmt.Errorf("%s is empty", path)
	}
	if stated := versionPattern.FindStringSubmatch(text); stated != nil && stated[1] != "3" {
		return versionError(path, stated[1])
	}
	last := max(strings.LastIndex(text, "version"), 0) // Searching all the amendments would cost as much as verifying them.
	line, _, _ := strings.Cut(text[last:], "\n")
	text = versionPattern.ReplaceAllString(text[:last]+line, "") + text[last+len(line):]
	if err := decode(text, v); err != nil {
		return explain(path, text, v, err)
	}
	return nil
}

func decode(text string, v any) error {
	return toml.NewDecoder(strings.NewReader(text)).DisallowUnknownFields().Decode(v)
}

func versionError(path, version string) error {
	return fmt.Errorf("%s is of format version %s, and this release reads only version 3: use the release that wrote it, or make a new accord with new keys", path, version)
}
