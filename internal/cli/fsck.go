package cli

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/tap/lanewriter"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/checker/kept"
	"github.com/tapseal/tapseal/internal/office/console"
	"github.com/tapseal/tapseal/internal/office/epochlog"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/internal/operator/drawn"
	"github.com/tapseal/tapseal/internal/operator/vault"
	"github.com/tapseal/tapseal/internal/operator/vault/store"
	"github.com/tapseal/tapseal/internal/process"
	"github.com/tapseal/tapseal/internal/replica"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/ledgertime"
)

// fsckCmd checks a stopped node's files. A vault has two parts to check: its shards, which are erasure-coded pieces of requests
// and answers, and the samples that it keeps. A replica has two: its lanes, which are the taps' logs of hashes, and its
// copy of the ledger. Every role has state files.
type fsckCmd struct {
	OutputFlags
	Accord string `required:"" type:"path" placeholder:"FILE" help:"The accord, whose taps' keys must have signed the lanes."`
	Data   string `arg:"" type:"existingdir" help:"The data folder of a node that is not running."`
}

// A fsckRow is one part of a data folder.
type fsckRow struct {
	Part     string   `json:"part"`
	Checked  string   `json:"checked"`
	Problems []string `json:"problems"`
}

func (c fsckCmd) Run() error {
	a, err := config.LoadAccord(c.Accord)
	if err != nil {
		return err
	}
	rows, err := c.check(quorum.WithSavedAmendments(a, c.Data))
	if err != nil {
		return err
	}
	problems := 0
	err = PrintRows(c.OutputFlags, rows, "PART\tCHECKED\tPROBLEMS", func(r fsckRow) string {
		text := fmt.Sprintf("%s\t%s\t%d", r.Part, r.Checked, len(r.Problems))
		for _, problem := range r.Problems {
			text += "\n\t\t" + problem
		}
		return text
	})
	for _, r := range rows {
		problems += len(r.Problems)
	}
	if err == nil && problems > 0 {
		err = Failed(errors.New("the folder is damaged; start the node, and it repairs itself from the others"))
	}
	return err
}

func (c fsckCmd) check(a *wire.Accord) ([]fsckRow, error) {
	if err := process.CheckFormat(c.Data); err != nil {
		return nil, err
	}
	rows, err := c.checkStores(a)
	if err != nil {
		return nil, err
	}
	if files, problems := process.CheckState(c.Data, a); files > 0 {
		rows = append(rows, fsckRow{"state", fmt.Sprintf("%d files", files), texts(problems...)})
	}
	if leaves, problems := epochlog.Check(c.Data, a); leaves+len(problems) > 0 {
		rows = append(rows, fsckRow{"log", fmt.Sprintf("%d roots", leaves), texts(problems...)})
	}
	rows = append(rows, c.checkOtherFiles(a)...)
	if len(rows) == 0 && process.IsMarked(c.Data) { // A replayer stores nothing.
		rows = append(rows, fsckRow{"state", "0 files", texts()})
	}
	if len(rows) == 0 {
		return nil, fmt.Errorf("%s holds no lanes, ledger or shards, and no state files", c.Data)
	}
	return rows, nil
}

// checkOtherFiles checks the files that have formats of their own. It leaves out the counts of verdicts, which are a cache.
func (c fsckCmd) checkOtherFiles(a *wire.Accord) (rows []fsckRow) {
	check := func(part, pattern string, judge func(name string, data []byte) error) {
		names, _ := fs.Glob(os.DirFS(c.Data), pattern)
		for _, name := range names {
			data, err := os.ReadFile(filepath.Join(c.Data, name))
			if err == nil {
				err = judge(name, data)
			}
			rows = append(rows, fsckRow{part, name, texts(err)})
		}
	}
	check("accord", "amended.toml", func(name string, _ []byte) error {
		_, err := config.LoadAccord(filepath.Join(c.Data, name))
		return err
	})
	check("records", lanewriter.UnsealedFile, func(_ string, data []byte) error { return checkUnsealed(data) })
	check("clock", "ticks", func(_ string, data []byte) error {
		if _, sound := ledgertime.Decode(data, a.ID()); !sound {
			return node.ErrDamaged
		}
		return nil
	})
	check("openings", kept.Pattern, func(name string, data []byte) error {
		if !kept.IsIntact(name, data) {
			return errors.New("this spare copy is damaged, and goes once its epoch is archived")
		}
		return nil
	})
	check("violations", console.ViolationsFile, func(_ string, data []byte) error {
		if lines := recount.DamagedLines(a, data); len(lines) > 0 {
			return fmt.Errorf("its lines %v are damaged: the office adds what they held, and you may then delete them", lines)
		}
		return nil
	})
	return rows
}

// checkStores checks the folder as a vault's if it holds shards, and otherwise as a replica's.
func (c fsckCmd) checkStores(a *wire.Accord) ([]fsckRow, error) {
	if _, err := os.Stat(vault.Folder(c.Data)); err == nil {
		return c.checkVault()
	}
	r, inLanes := lanes.Check(c.Data, a)
	entries, inFacts := replica.CheckFacts(c.Data, a)
	if errors.Is(inFacts, replica.ErrEarlierVersion) {
		return nil, inFacts
	}
	if errors.Is(inLanes, fs.ErrNotExist) && errors.Is(inFacts, fs.ErrNotExist) {
		return nil, nil
	}
	return []fsckRow{
		{"lanes", fmt.Sprintf("%d lanes, %d records, %d bytes of blobs", r.Lanes, r.Records, r.BlobBytes), texts(append(r.Problems, inLanes)...)},
		{"ledger", fmt.Sprintf("%d entries", entries), texts(inFacts)},
	}, nil
}

func (c fsckCmd) checkVault() ([]fsckRow, error) {
	r, inShards := store.Check(vault.Folder(c.Data))
	cases, damage, inCases := drawn.Check(vault.DrawnFolder(c.Data))
	checked := fmt.Sprintf("%d samples", cases)
	if cases > 0 && !vault.CasesHaveChecksums(c.Data) {
		checked, damage = fmt.Sprintf("none of %d samples, which get their checksums at the vault's next start", cases), nil
	}
	return []fsckRow{
		{"shards", fmt.Sprintf("%d shards, %d bytes", r.Shards, r.Bytes), append([]string{}, r.Damage...)},
		{"samples", checked, append([]string{}, damage...)},
	}, errors.Join(inShards, inCases)
}

// texts returns the messages of the errors that are not nil. The result is never nil, so that its JSON is a
// list.
func texts(errs ...error) []string {
	out := []string{}
	for _, err := range errs {
		if err != nil {
			out = append(out, err.Error())
		}
	}
	return out
}

// checkUnsealed checks a tap's copy of its records. That is written over zeros, so the first entry that cannot be read has
// a sector of zeros if it is only the end, or a write that a power cut has torn. Nothing is torn if the tap left its mark.
func checkUnsealed(data []byte) error {
	const sector, header = 512, 8
	var at int64
	for _, length := range lanewriter.Entries(data) {
		at += length
	}
	if before, stopped := bytes.CutSuffix(bytes.TrimRight(data, "\x00"), []byte(lanewriter.StopMark)); stopped {
		if lost := int64(len(before)) - lanewriter.StopGap - at; lost > 0 {
			return fmt.Errorf("its last %d bytes cannot be read", lost)
		}
		return nil
	}
	size, end := int64(len(data)), at+header
	if end <= size {
		end += int64(binary.BigEndian.Uint32(data[at:]))
	}
	for from := at; from < min(end, size) && (end <= size || from == at); from += sector - from%sector {
		if len(bytes.Trim(data[from:min(from+sector-from%sector, size)], "\x00")) == 0 {
			return nil
		}
	}
	if at < size {
		return fmt.Errorf("its last %d bytes cannot be read", size-at)
	}
	return nil
}
