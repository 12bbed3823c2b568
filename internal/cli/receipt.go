package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/oldreceipt"
	"github.com/tapseal/tapseal/receipt"
)

// This file has "receipt verify". A receipt is the proof that a client gets with each answer. It contains a
// release, which is the tap's signed statement that it recorded one batch of output, and a Merkle path from
// the client's text to that batch. So many receipts can share one release.
//
// The command first checks, with no network, that each receipt covers its request and answer (receipt_history.go). It then asks
// whether the record that each release names exists, unless the line has a proof of that. It asks the office's console,
// or the replicas themselves if it has a key.

type receiptCmd struct {
	Verify   receiptVerifyCmd   `cmd:"" help:"Check that each receipt covers its exchange, and that it is on record. No text leaves this machine."`
	Complain receiptComplainCmd `cmd:"" help:"Tell the office of a receipt that its lane may lack. It learns nothing about the text."`
}

type receiptVerifyCmd struct {
	Console string `xor:"console" placeholder:"URL" help:"Ask the office's console. No key and no token is needed."`
	Accord  string `xor:"accord" placeholder:"ID|FILE" help:"Trust only this accord, given by its identity or its file. Without --console, check saved proofs offline."`
	Save    string `type:"path" placeholder:"OUT" help:"With --console: fetch proofs. Create OUT, or append to OUT.proofs the lines and proofs that it lacks. OUT may be FILE."`
	Dir     string `xor:"console,accord" type:"path" placeholder:"D" help:"Ask the replicas, with a key from the folder that holds accord.toml and keys/."`
	As      string `placeholder:"NAME" help:"With --dir: use this node's key (default: the office's, or else any usable key in keys/)."`
	File    string `arg:"" help:"One JSON object a line: request and response in base64, and receipt. \"-\" is standard input."`
	OutputFlags
}

// Besides the states of package receipt, a line may have one of these.
const (
	invalid  receipt.State = "invalid"  // the receipt or the proof is not for this exchange
	unproven receipt.State = "unproven" // not checked: it has no proof and we are offline, or it may be forged: see the detail
)

type receiptRow struct {
	Line   int           `json:"line"`
	Status receipt.State `json:"status"`
	Epoch  uint64        `json:"epoch"`            // 0 unless it is sealed
	Detail string        `json:"detail,omitempty"` // why it is invalid, or what its status rests on

	proved     bool      // it was read with a valid proof
	unfinished bool      // it is the last line, has no newline, and is not whole
	unknownKey bool      // it is invalid, unless an amendment has added its key
	sent       time.Time // as in [receipt.Exchange]
	release    int       // an index into history.releases, if the status has to be asked for
	alike      int       // in a table, how many later rows were merged into this one
}

func (r receiptRow) bad() bool {
	return r.Status == invalid || r.Status == receipt.Missing || r.Status == unproven
}

// collapseAlike shortens the table. It keeps every row that is invalid or missing, and merges the other rows that have
// the same status, epoch and detail into the first of them.
func collapseAlike(rows []receiptRow) (kept []receiptRow) {
	first := map[receiptRow]int{}
	for _, row := range rows {
		kind := receiptRow{Status: row.Status, Epoch: row.Epoch, Detail: row.Detail}
		if i, seen := first[kind]; seen && row.Status != invalid && row.Status != receipt.Missing {
			kept[i].alike++
			continue
		}
		first[kind] = len(kept)
		kept = append(kept, row)
	}
	return kept
}

// A lookUp returns the status of each release. With an error it returns none, unless it has proofs to save.
type lookUp func(context.Context, []wire.Release) ([]receipt.Status, error)

// A keyCheck reports whether the verifier began with every key that a tap has by now.
type keyCheck func(context.Context) bool

func (c receiptVerifyCmd) Run(ctx context.Context) error {
	switch {
	case c.Console == "" && c.Dir == "" && c.Accord == "":
		return errors.New("say whom to ask, with --console URL or --dir D, or check saved proofs offline with --accord ID")
	case c.Save != "" && c.Console == "":
		return errors.New("--save needs --console, since the office makes the proofs")
	}
	file, err := openHistory(c.File)
	if err != nil {
		return err
	}
	defer file.Close()
	inPlace := isAt(file, c.Save)
	if info, err := os.Stat(c.Save); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("--save needs an ordinary file, and %s is none", c.Save)
	}
	connect := c.asUser
	if c.Dir != "" {
		connect = c.withKey
	}
	verifier, ask, knewAll, err := connect(ctx)
	if err != nil {
		return err
	}
	lines, err := asLines(file)
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	h, err := readHistory(lines, c.File, verifier, c.Save != "")
	if err != nil {
		return err
	}
	if len(h.rows) == 0 {
		return fmt.Errorf("%s has no receipts, so nothing was checked", c.File)
	}
	statuses, askErr := ask(ctx, h.releases)
	if statuses == nil && askErr != nil {
		return askErr
	}
	h.fillIn(statuses, verifier)
	if slices.ContainsFunc(h.rows, func(row receiptRow) bool { return row.unknownKey }) && !knewAll(ctx) {
		h.excuseUnknownKeys(c.Console == "" && c.Dir == "")
	}
	if c.Save != "" {
		if err := h.save(c.Save, inPlace, verifier); err != nil {
			return err
		}
	}
	if askErr != nil {
		return fmt.Errorf("saved %d proofs, but not all: run this again before the others expire: %w", len(h.proofs), askErr)
	}
	return c.print(h.rows)
}

// proveSealed looks releases up, and then fetches the proofs of those that are sealed, which takes far longer. If that fails, it
// returns the error together with the proofs so far, since those may be about to expire.
func proveSealed(v *receipt.Verifier) lookUp {
	return func(ctx context.Context, releases []wire.Release) ([]receipt.Status, error) {
		statuses, err := v.Console().LookUp(ctx, releases)
		if err != nil {
			return nil, err
		}
		var sealed []int
		for i := range statuses {
			if statuses[i].State == receipt.Sealed {
				sealed = append(sealed, i)
			}
		}
		for indexes := range slices.Chunk(sealed, 16) {
			var batch []wire.Release
			for _, i := range indexes {
				batch = append(batch, releases[i])
			}
			proved, err := v.ProveReleases(ctx, batch)
			if err != nil {
				return statuses, err
			}
			for k, i := range indexes {
				statuses[i] = proved[k]
			}
		}
		return statuses, nil
	}
}

// asUser returns the means to check receipts without a key: through the console, or else offline.
func (c receiptVerifyCmd) asUser(ctx context.Context) (v *receipt.Verifier, _ lookUp, _ keyCheck, err error) {
	settings := receipt.Config{Console: c.Console, CoversLegacy: oldreceipt.Covers}
	if new(wire.Hash).UnmarshalText([]byte(c.Accord)) == nil {
		settings.AccordID = c.Accord
	} else if c.Accord != "" {
		if settings.Accord, err = config.LoadAccord(c.Accord); err != nil {
			return nil, nil, nil, fmt.Errorf("--accord takes an identity of 64 hexadecimal digits, or an accord's file: %w", err)
		}
	} else if settings.AccordID, err = pinOnFirstUse(ctx, c.Console); err != nil {
		return nil, nil, nil, err
	}
	if v, err = receipt.NewVerifier(ctx, settings); err != nil {
		return nil, nil, nil, err
	}
	if c.Accord == "" && !c.JSON {
		fmt.Fprintf(os.Stderr, "Trusting the console for the accord %q. To pin it, add --accord %s\n", v.Accord().Name, v.Accord().ID())
	}
	first := v.Accord()
	knewAll := func(ctx context.Context) bool { return c.Console != "" && v.CatchUp(ctx) == nil && v.Accord() == first }
	switch {
	case c.Save != "":
		return v, proveSealed(v), knewAll, nil
	case c.Console != "":
		return v, v.Console().LookUp, knewAll, nil
	}
	return v, askNobody, knewAll, nil
}

func askNobody(_ context.Context, releases []wire.Release) (statuses []receipt.Status, _ error) {
	for range releases {
		statuses = append(statuses, receipt.Status{State: unproven})
	}
	return statuses, nil
}

// withKey returns the means to check receipts at the replicas.
func (c receiptVerifyCmd) withKey(ctx context.Context) (*receipt.Verifier, lookUp, keyCheck, error) {
	self, err := ClientFlags{Dir: c.Dir, As: c.As}.Self()
	if err != nil {
		return nil, nil, nil, err
	}
	client := ledger.New(self)
	if _, err := client.UpdateAccord(ctx); err != nil { // a tap's key may be newer than the accord's file
		return nil, nil, nil, err
	}
	first := self.Accord()
	knewAll := func(ctx context.Context) bool { return client.CatchUp(ctx) == nil && self.Accord() == first }
	v, err := receipt.NewVerifier(ctx, receipt.Config{Accord: first, CoversLegacy: oldreceipt.Covers})
	return v, func(ctx context.Context, releases []wire.Release) (statuses []receipt.Status, _ error) {
		found, err := client.Releases(ctx, releases)
		if err != nil {
			return nil, err
		}
		for _, s := range found {
			statuses = append(statuses, receipt.Status{State: receipt.State(s.State.String()), Epoch: s.Epoch})
		}
		return statuses, nil
	}, knewAll, err
}

// epochOrDash formats a receipt's epoch, which is 0 until it is sealed.
func epochOrDash(epoch uint64) string {
	if epoch == 0 {
		return "-"
	}
	return fmt.Sprint(epoch)
}

// print prints the rows, and returns a verificationError if any is bad.
func (c receiptVerifyCmd) print(rows []receiptRow) error {
	shown := rows
	if !c.JSON {
		shown = collapseAlike(rows)
	}
	err := PrintRows(c.OutputFlags, shown, "RECEIPTS\tSTATUS\tEPOCH\tFIRST LINE\tDETAIL", func(r receiptRow) string {
		return fmt.Sprintf("%d\t%s\t%s\t%d\t%s", 1+r.alike, r.Status, epochOrDash(r.Epoch), r.Line, r.Detail)
	})
	if !c.JSON && slices.ContainsFunc(rows, func(r receiptRow) bool { return !r.bad() }) {
		fmt.Fprintln(os.Stderr, // so that standard output is only the table
			"A receipt shows what was asked and answered. It does not show which model made the answer.")
	}
	bad, what := 0, "missing or invalid"
	for _, row := range rows {
		if row.bad() {
			bad++
		}
		if row.Status == unproven {
			what = "unproven or invalid"
		}
	}
	if err == nil && bad > 0 {
		err = Failed(fmt.Errorf("%d of %d receipts are %s", bad, len(rows), what))
	}
	return err
}
