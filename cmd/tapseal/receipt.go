package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/openai"
)

// This file has "receipt verify". A receipt is the proof that a client gets with each answer. It contains a
// release, which is the tap's signed statement that it recorded one batch of output, and a Merkle path from
// the client's text to that batch. So many receipts can share one release.
//
// The command first checks, with no network, that each receipt covers its request and answer. It then asks
// the replicas whether they hold the record that each release names.

type receiptCmd struct {
	Verify   receiptVerifyCmd   `cmd:"" help:"Check that each receipt covers its exchange, and that the replicas hold it. No text leaves this machine."`
	Complain receiptComplainCmd `cmd:"" help:"Tell the office of a receipt that its lane may lack. It learns nothing about the text."`
}

type receiptVerifyCmd struct {
	clientFlags
	File *os.File `arg:"" help:"One JSON object a line: request and response in base64, and receipt. \"-\" is standard input."`
	outputFlags
}

type receiptRow struct {
	Line   int    `json:"line"`
	Status string `json:"status"`
	Epoch  uint64 `json:"epoch"`            // 0 unless it is sealed
	Detail string `json:"detail,omitempty"` // why it is invalid

	release int // an index into the releases that readHistory returns; unset if the receipt is invalid
	alike   int // in a table, how many later rows were merged into this one
}

func (r receiptRow) bad() bool { return r.Status == "invalid" || r.Status == ledger.Missing.String() }

// collapseAlike shortens the table. It keeps every bad row, and merges the other rows that have the same
// status and epoch into the first of them.
func collapseAlike(rows []receiptRow) (kept []receiptRow) {
	first := map[receiptRow]int{}
	for _, row := range rows {
		kind := receiptRow{Status: row.Status, Epoch: row.Epoch}
		if i, seen := first[kind]; seen && !row.bad() {
			kept[i].alike++
			continue
		}
		first[kind] = len(kept)
		kept = append(kept, row)
	}
	return kept
}

// maxHistoryLine is well above the largest request and answer, in base64.
const maxHistoryLine = 256 << 20

func (c receiptVerifyCmd) Run(ctx context.Context) error {
	self, err := c.self()
	if err != nil {
		return err
	}
	client := ledger.New(self)
	if _, err := client.Amendments(ctx); err != nil { // a tap's key may be newer than the accord's file
		return err
	}
	rows, releases, err := c.readHistory(openai.NewVerifier(self.Accord()))
	if err != nil {
		return err
	}
	statuses, err := client.Releases(ctx, releases)
	if err != nil {
		return err
	}
	bad := 0
	for i := range rows {
		row := &rows[i]
		if row.Status == "" {
			row.Status, row.Epoch = statuses[row.release].State.String(), statuses[row.release].Epoch
		}
		if row.bad() {
			bad++
		}
	}
	shown := rows
	if !c.JSON {
		shown = collapseAlike(rows)
	}
	err = printRows(c.outputFlags, shown, "RECEIPTS\tSTATUS\tEPOCH\tFIRST LINE\tDETAIL", func(r receiptRow) string {
		epoch := "-"
		if r.Epoch > 0 {
			epoch = fmt.Sprint(r.Epoch)
		}
		return fmt.Sprintf("%d\t%s\t%s\t%d\t%s", 1+r.alike, r.Status, epoch, r.Line, r.Detail)
	})
	if err == nil && bad > 0 {
		err = verificationError{fmt.Errorf("%d of %d receipts are missing or invalid", bad, len(rows))}
	}
	return err
}

// readHistory checks, without the network, that each line's receipt covers its exchange. It returns a row
// for each line, and the distinct releases of the valid receipts, about which the replicas must still be
// asked. Only the invalid rows have a status yet.
func (c receiptVerifyCmd) readHistory(verifier *openai.Verifier) (rows []receiptRow, releases []audit.Release, _ error) {
	seen := map[audit.Release]int{}
	lines := bufio.NewScanner(c.File)
	lines.Buffer(nil, maxHistoryLine)
	for line := 1; lines.Scan(); line++ {
		if len(bytes.TrimSpace(lines.Bytes())) == 0 {
			continue
		}
		var entry openai.HistoryEntry
		var receipt *audit.Receipt
		err := json.Unmarshal(lines.Bytes(), &entry)
		if err == nil {
			receipt, err = verifier.CheckBodies(entry.Request, entry.Body(), entry.Receipt)
		}
		if err != nil {
			rows = append(rows, receiptRow{Line: line, Status: "invalid", Detail: err.Error()})
			continue
		}
		if _, ok := seen[receipt.Release]; !ok {
			seen[receipt.Release] = len(releases)
			releases = append(releases, receipt.Release)
		}
		rows = append(rows, receiptRow{Line: line, release: seen[receipt.Release]})
	}
	return rows, releases, lines.Err()
}
