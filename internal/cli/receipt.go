package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/oldreceipt"
	"github.com/tapseal/tapseal/internal/site"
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
	Accord  string `xor:"accord" placeholder:"ID|FILE" help:"Trust only this accord or roster, by its identity or file. Without --console, check saved proofs offline."`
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
	Line    int           `json:"line"`
	Status  receipt.State `json:"status"`
	Epoch   uint64        `json:"epoch"`             // 0 unless it is sealed
	Detail  string        `json:"detail,omitempty"`  // why it is invalid, or what its status rests on
	Partial bool          `json:"partial,omitempty"` // the line has only the start of a stream

	proved     bool      // it was read, or has been saved, with a valid proof
	unfinished bool      // it is the last line, has no newline, and is not whole
	unknownKey bool      // it is invalid, unless an amendment has added its key
	sent       time.Time // as in [receipt.Exchange]
	site       *historySite
	release    int // an index into its releases, if the status has to be asked for
	alike      int // in a table, how many later rows were merged into this one
}

func (r receiptRow) bad() bool {
	return r.Status == invalid || r.Status == receipt.Missing || r.Status == unproven
}

// collapseAlike shortens the table. It keeps every row that is invalid or missing, and merges the other rows that have
// the same status, epoch and detail into the first of them.
func collapseAlike(rows []receiptRow) (kept []receiptRow) {
	first := map[receiptRow]int{}
	for _, row := range rows {
		kind := receiptRow{Status: row.Status, Epoch: row.Epoch, Detail: row.Detail, Partial: row.Partial}
		if i, seen := first[kind]; seen && row.Status != invalid && row.Status != receipt.Missing {
			kept[i].alike++
			continue
		}
		first[kind] = len(kept)
		kept = append(kept, row)
	}
	return kept
}

// A lookUp returns the status of each of a site's releases. With an error it returns none, unless it has proofs
// to save.
type lookUp func(context.Context, *receipt.Verifier, []wire.Release) ([]receipt.Status, error)

// A keyCheck reports whether a version of a site's accord has every key that a tap has by now.
type keyCheck func(context.Context, *receipt.Verifier, *wire.Accord) bool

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
	var askErr error
	for _, site := range h.sites {
		known := site.Accord()
		if known == nil { // None of its rows is valid.
			continue
		}
		statuses, err := ask(ctx, site.Verifier, site.releases)
		if statuses == nil && site.HasLeft() { // Its console may be gone, or be its successor's.
			err = nil
		}
		if statuses == nil && err != nil && len(h.sites) == 1 {
			return err
		}
		askErr, site.accord = cmp.Or(askErr, err), evidence.MarshalAccord(site.Accord())
		h.fillIn(statuses, site)
		unknownKey := func(row receiptRow) bool { return row.unknownKey && row.site == site }
		if slices.ContainsFunc(h.rows, unknownKey) && !knewAll(ctx, site.Verifier, known) {
			h.excuseUnknownKeys(site, c.Console == "" && c.Dir == "")
		}
	}
	if c.Save != "" {
		if err := h.save(c.Save, inPlace, verifier); err != nil {
			return err
		}
	}
	if askErr != nil && c.Save != "" {
		return fmt.Errorf("saved %d proofs, but not all: run this again before the others expire: %w", len(h.proofs), askErr)
	}
	if err := errors.Join(c.print(h.rows), askErr); err != nil || c.Save == "" {
		return err
	}
	return h.checkNoneExpired()
}

// proveSealed looks releases up, and then fetches the proofs of those that are sealed, which takes far longer. If that fails, it
// returns the error together with the proofs so far, since those may be about to expire.
func proveSealed(ctx context.Context, v *receipt.Verifier, releases []wire.Release) ([]receipt.Status, error) {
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
	slices.SortStableFunc(sealed, func(a, b int) int { return cmp.Compare(statuses[a].Epoch, statuses[b].Epoch) })
	// Each call also fetches the accord, so the batches grow. One that fails loses no more than has been got.
	var failures []error
	for got := 0; got < len(sealed) && len(failures) < 3; {
		indexes := sealed[got:min(got+min(max(got, 16), 256), len(sealed))]
		if other := slices.IndexFunc(indexes, func(i int) bool { return statuses[i].Epoch != statuses[indexes[0]].Epoch }); other > 0 {
			indexes = indexes[:other]
		}
		got += len(indexes)
		var batch []wire.Release
		for _, i := range indexes {
			batch = append(batch, releases[i])
		}
		proved, err := v.ProveReleases(ctx, batch)
		if err != nil { // One epoch may be unprovable. After failures in a few, the office is taken to be down.
			failures = append(failures, err)
			for got < len(sealed) && statuses[sealed[got]].Epoch == statuses[indexes[0]].Epoch {
				got++
			}
			continue
		}
		for k, i := range indexes {
			statuses[i] = proved[k]
		}
	}
	return statuses, cmp.Or(failures...)
}

// asUser returns the means to check receipts without a key: through the console, or else offline.
func (c receiptVerifyCmd) asUser(ctx context.Context) (v *receipt.Verifier, _ lookUp, _ keyCheck, err error) {
	settings := receipt.Config{Console: c.Console, CoversLegacy: oldreceipt.Covers}
	if new(wire.Hash).UnmarshalText([]byte(c.Accord)) == nil {
		settings.AccordID = c.Accord
	} else if accord.IsRoster(c.Accord) {
		if settings.Roster, err = accord.LoadRoster(c.Accord); err != nil {
			return nil, nil, nil, err
		}
	} else if c.Accord != "" {
		if settings.Accord, err = config.LoadAccord(c.Accord); err != nil {
			return nil, nil, nil, fmt.Errorf("--accord takes an identity of 64 hexadecimal digits, or an accord's file: %w", err)
		}
	} else if settings.AccordID, err = pinOnFirstUse(ctx, c.Console); err != nil {
		return nil, nil, nil, err
	}
	v, err = receipt.NewVerifier(ctx, settings)
	if err == nil && settings.Roster != nil {
		err = v.Refresh(ctx)
	}
	if err != nil {
		return nil, nil, nil, err
	}
	if c.Accord == "" && !c.JSON {
		what := "the roster"
		if a := v.Accord(); a != nil {
			what = fmt.Sprintf("the accord %q", a.Name)
		}
		fmt.Fprintf(os.Stderr, "Trusting the console for %s. To pin it, add --accord %s\n", what, v.AccordID())
	}
	knewAll := func(ctx context.Context, site *receipt.Verifier, known *wire.Accord) bool {
		return c.Console != "" && site.CatchUp(ctx) == nil && site.Accord() == known
	}
	switch {
	case c.Save != "":
		return v, proveSealed, knewAll, nil
	case c.Console != "":
		return v, askConsole, knewAll, nil
	}
	return v, askNobody, knewAll, nil
}

func askConsole(ctx context.Context, site *receipt.Verifier, releases []wire.Release) ([]receipt.Status, error) {
	return site.Console().LookUp(ctx, releases)
}

func askNobody(_ context.Context, _ *receipt.Verifier, releases []wire.Release) (statuses []receipt.Status, _ error) {
	for range releases {
		statuses = append(statuses, receipt.Status{State: unproven})
	}
	return statuses, nil
}

// withKey returns the means to check receipts at the replicas.
func (c receiptVerifyCmd) withKey(ctx context.Context) (*receipt.Verifier, lookUp, keyCheck, error) {
	connect := ClientFlags.connectSite
	if site.Dir(c.Dir).HasSites() {
		connect = ClientFlags.connectSites
	}
	v, clients, err := connect(ClientFlags{Dir: c.Dir, As: c.As, anyLevel: true}, ctx)
	knewAll := func(ctx context.Context, _ *receipt.Verifier, known *wire.Accord) bool {
		client := clients[known.ID()]
		return client != nil && client.CatchUp(ctx) == nil && known.Includes(client.Self.Accord().Version())
	}
	return v, func(ctx context.Context, v *receipt.Verifier, releases []wire.Release) (
		statuses []receipt.Status, _ error) {
		client := clients[v.AccordID()]
		if client == nil {
			return nil, fmt.Errorf("%s has no key for the accord %s", c.Dir, v.AccordID())
		}
		found, err := client.ReleasesSoFar(ctx, releases)
		if err != nil {
			return nil, err
		}
		for _, s := range found {
			statuses = append(statuses, receipt.Status{State: receipt.State(s.State.String()), Epoch: s.Epoch})
		}
		return statuses, nil
	}, knewAll, err
}

// ledgers has a client of each site's replicas, by the identity of its accord.
type ledgers map[wire.Hash]*ledger.Client

func (f ClientFlags) connectSite(ctx context.Context) (*receipt.Verifier, ledgers, error) {
	self, err := f.Self()
	if err != nil {
		return nil, nil, err
	}
	client := ledger.New(self)
	if _, err := client.UpdateAccord(ctx); err != nil { // a tap's key may be newer than the accord's file
		return nil, nil, err
	}
	v, err := receipt.NewVerifier(ctx, receipt.Config{Accord: self.Accord(), CoversLegacy: oldreceipt.Covers})
	return v, ledgers{self.Accord().ID(): client}, err
}

// connectSites is connectSite for a roster's folder. A site that cannot be asked fails only its own receipts.
func (f ClientFlags) connectSites(ctx context.Context) (*receipt.Verifier, ledgers, error) {
	roster, err := f.roster()
	if err != nil {
		return nil, nil, err
	}
	v, err := receipt.NewVerifier(ctx, receipt.Config{Roster: roster, CoversLegacy: oldreceipt.Covers})
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second) // A receipt with a key that this misses is left unproven.
	defer cancel()
	clients := ledgers{}
	var wg sync.WaitGroup
	for i, s := range roster.Latest().Sites {
		self, err := f.openSite(s)
		if err != nil {
			continue
		}
		client := ledger.New(self)
		clients[self.Accord().ID()] = client
		wg.Go(func() {
			_, _ = client.UpdateAccord(ctx)
			_ = v.Sites()[i].Learn(evidence.MarshalAccord(self.Accord())) // It fails if the folder has another accord.
		})
	}
	wg.Wait()
	return v, clients, nil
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
		if r.Partial && r.Status != invalid {
			r.Detail = "only the start of a stream. " + r.Detail
		}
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
