package cli

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestEvidenceOfALaterLevelIsNotCalledUnsound(t *testing.T) {
	c, dir := nodetest.New(t, nil), t.TempDir()
	first := c.Accord
	raised := c.Amend(func(terms *wire.Terms) { terms.Level = build.Newest + 1 })
	given := verifyCmd{Accord: filepath.Join(t.TempDir(), "accord.toml"), File: filepath.Join(dir, "evidence")}
	if err := errors.Join(config.UpdateAccord(given.Accord, first), config.UpdateAccord(filepath.Join(dir, "accord-0001-0.toml"), raised)); err != nil {
		t.Fatal(err)
	}
	verify := func(file []byte) error { return errors.Join(os.WriteFile(given.File, file, 0o600), given.Run()) }
	const unknown = "and then whatever the later level has"
	if err := verify(slices.Concat(binary.BigEndian.AppendUint64([]byte{0}, 1), []byte("\x06bundle\x05"+unknown))); !errors.Is(err, wire.ErrLevel) {
		t.Errorf("an archived bundle: %v", err)
	}
	for _, forged := range []bool{false, true} {
		amendments := slices.Clone(raised.Amendments())
		if forged {
			amendments[0].Agreement[0]++
		}
		rest, id := append(canon.Encode(func(c *canon.Coder) { canon.List(c, &amendments, wire.CodeSigned) }), unknown...), first.ID()
		for kind, start := range map[string][]byte{
			"bundle": []byte("\x06bundle\x05"), "finding": []byte("\x05facts\x03"), "case": []byte(evidence.CaseHeader),
			"dossier": append(binary.BigEndian.AppendUint64([]byte(recount.DossierHeader+"\x01"), uint64(len(id)+len(rest))), id[:]...),
		} {
			if err := verify(slices.Concat(start, rest)); err == nil || errors.Is(err, wire.ErrLevel) == forged {
				t.Errorf("a %s, whose amendment is forged: %t: %v", kind, forged, err)
			}
		}
	}
}
