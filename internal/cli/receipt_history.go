package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/oldreceipt"
	"github.com/tapseal/tapseal/receipt"
)

// A history is what "receipt verify" has read from a file of saved exchanges.
type history struct {
	rows   []receiptRow   // one for each line that is not blank
	sites  []*historySite // just one, unless the verifier is for a roster
	lines  [][]byte       // the rows' lines, only if they are to be saved again
	proofs map[int][]byte // the proofs that have just been fetched, by row
}

// A historySite is one site's part in a history.
type historySite struct {
	*receipt.Verifier
	releases []wire.Release // the distinct releases of the rows that have no status yet
	accord   []byte         // encoded, once proofs have been fetched
}

// siteOf returns the part of the site that gave an exchange's receipt.
func (h *history) siteOf(verifier *receipt.Verifier, e *receipt.Exchange) *historySite {
	if site, err := verifier.KnownSite(e); err == nil {
		verifier = site
	}
	i := slices.IndexFunc(h.sites, func(s *historySite) bool { return s.Verifier == verifier })
	if i < 0 {
		i, h.sites = len(h.sites), append(h.sites, &historySite{Verifier: verifier})
	}
	return h.sites[i]
}

// maxHistoryLine is well above the largest request and answer, in base64.
const maxHistoryLine = 256 << 20

func openHistory(name string) (*os.File, error) {
	if name == "-" {
		return os.Stdin, nil
	}
	file, err := os.Open(name)
	if err != nil && strings.HasPrefix(name, "ts2.") {
		return nil, errors.New(`that is a receipt, and this command takes a file that also has the request and the response. ` +
			`To ask about a receipt alone, run "tapseal receipt complain --console URL RECEIPT"`)
	}
	return file, err
}

// readHistory checks, without the network, that each line's receipt covers its exchange. Only the rows that are invalid,
// cannot be checked, or have a proof get a status. Proofs and more lines may be beside the file's path.
func readHistory(file io.Reader, path string, verifier *receipt.Verifier, keepLines bool) (*history, error) {
	beside, added, err := readProofs(path)
	if err != nil {
		return nil, err
	}
	h, seen := &history{proofs: map[int][]byte{}}, map[wire.Release]int{}
	lines, used := newLineScanner(file), usedReceipts{}
	var unfinished bool
	lines.Split(func(data []byte, atEOF bool) (n int, line []byte, err error) {
		n, line, err = scanAnyLines(data, atEOF)
		if len(bytes.TrimSpace(line)) > 0 && n == len(data) && data[n-1] != '\n' {
			unfinished = !json.Valid(trimLine(line))
		}
		return n, line, err
	})
	check := func(number int, line []byte, unfinished bool) {
		row := receiptRow{Line: number, unfinished: unfinished}
		var e receipt.Exchange
		result, err := checkLine(verifier, line, &e)
		for _, p := range beside[e.Receipt] {
			if len(e.Proof) > 0 && (len(e.Roster) > 0 || len(p.Roster) == 0) {
				continue
			}
			with := e
			with.Proof, with.Accord, with.Roster = p.Proof, p.Accord, p.Roster
			if proved, failed := verifier.CheckUnderAnyKey(&with); failed == nil {
				e, result = with, proved
				line, err = withProof(line, p.Proof, p.Accord, p.Roster)
			}
		}
		// A proof under an accord that has ended cannot be made again, so it stays with its line.
		for _, p := range beside[e.Receipt] {
			with := e
			with.Proof, with.Accord = p.Proof, p.Accord
			if err != nil && len(e.Proof) == 0 && holdsUnderAnotherAccord(verifier, &with) {
				line, _ = withProof(line, p.Proof, p.Accord, p.Roster) // It has been read as an object.
				result, err = checkLine(verifier, line, &e)
			}
		}
		row.proved = err != nil && len(e.Proof) > 0 && holdsUnderAnotherAccord(verifier, &e)
		if err == nil {
			r, _ := evidence.ParseReceipt(e.Receipt) // It has just been checked.
			row.Partial, err = r.Finish == wire.Open, used.add(r, e.Sent)
		}
		row.site = h.siteOf(verifier, &e)
		if keepLines {
			h.lines = append(h.lines, bytes.Clone(line))
		}
		switch {
		case err != nil && unfinished:
			row.Status, row.Detail = unproven, "not checked, since the last line is unfinished: if it is still being written, run this again"
		case err != nil && strings.HasSuffix(path, proofsSuffix) && !json.Valid(line):
			row.Status, row.Detail = unproven, "not checked, since it is not whole: a run of --save was cut short here"
			row.unfinished = true
		case errors.Is(err, errNoAccord), errors.Is(err, receipt.ErrEarlierAccord):
			row.Status, row.Detail = unproven, err.Error()
		case err != nil:
			row.Status, row.Detail = invalid, err.Error()
			row.unknownKey = len(e.Proof) == 0 && len(e.Accord) == 0 && row.site.SignerIsUnknown(e.Receipt)
			if verifier.Console() == nil && holdsUnderAnotherAccord(verifier, &e) {
				row.Status, row.Detail = unproven, "not checked, since it was saved under another accord: if that is one that you trust, as before or after a loss, give its identity"
			}
		case result.Proof != nil:
			row.Status, row.Epoch, row.Detail = receipt.Sealed, result.Proof.Epoch, describeProof(&result.Release)
			row.proved = len(e.Roster) > 0 || verifier.Roster() == nil
			if !row.proved { // It came from the site's own console, and is saved again with the roster.
				h.proofs[len(h.rows)] = e.Proof
			}
		default:
			if _, ok := seen[result.Release]; !ok {
				seen[result.Release] = len(row.site.releases)
				row.site.releases = append(row.site.releases, result.Release)
			}
			row.release, row.sent = seen[result.Release], e.Sent
		}
		h.rows = append(h.rows, row)
	}
	number := 1
	for ; lines.Scan(); number++ {
		if line := trimLine(lines.Bytes()); len(line) > 0 {
			check(number, line, unfinished)
		}
	}
	for i, line := range added {
		check(number+i, line, false)
	}
	return h, lines.Err()
}

// usedReceipts has, for the leaf of each valid receipt, when its request was sent.
type usedReceipts map[receiptLeaf]time.Time

// A receiptLeaf is what the tap signed for. Anybody can change a receipt's other parts.
type receiptLeaf struct {
	root wire.Hash
	leaf uint32
}

// add fails if a receipt has answered another request.
func (u usedReceipts) add(r *wire.Receipt, sent time.Time) error {
	if sent.IsZero() {
		return nil
	}
	leaf := receiptLeaf{r.Release.Root, r.Leaf}
	if other, used := u[leaf]; used && !other.Equal(sent) {
		return fmt.Errorf("the request sent at %s got this very answer too, so the tap saw only one of the two",
			other.Format(time.RFC3339))
	}
	u[leaf] = sent
	return nil
}

// errNoAccord is for a line that cannot be judged either way, since only the accord's identity is known and not its keys.
var errNoAccord = errors.New("not checked, since the line has neither a proof nor the accord: get both with --console and --save")

// checkLine reads a line into e, and checks it.
func checkLine(verifier *receipt.Verifier, line []byte, e *receipt.Exchange) (*receipt.Result, error) {
	if json.Unmarshal(line, e) != nil || len(e.Request) == 0 {
		*e = receipt.Exchange{}
		return nil, errors.New(`the line is not like {"request": BASE64, "response": BASE64, "receipt": "ts2..."}, with each name once and in lower case`)
	}
	result, err := verifier.CheckUnderAnyKey(e)
	if err != nil && e.Receipt != "" && len(e.Accord) == 0 && len(e.Proof) == 0 {
		if site, _ := verifier.KnownSite(e); site != nil && site.Accord() == nil {
			return nil, errNoAccord
		}
	}
	return result, err
}

// holdsUnderAnotherAccord reports whether a line that failed would pass under the accord that was saved with it. Anybody can make
// an accord, so that proves nothing. But with no console, nothing says whether one of the two succeeded the other.
func holdsUnderAnotherAccord(verifier *receipt.Verifier, e *receipt.Exchange) bool {
	saved, err := evidence.ParseAccord(e.Accord)
	if err != nil || saved.ID() == verifier.AccordID() {
		return false
	}
	settings := receipt.Config{Accord: saved, CoversLegacy: oldreceipt.Covers}
	other, err := receipt.NewVerifier(context.Background(), settings)
	if err == nil {
		_, err = other.CheckUnderAnyKey(e)
	}
	return err == nil
}

// describeProof says what the proof of a release's inclusion rests on.
func describeProof(r *wire.Release) string {
	if r.Masked() {
		return "signed by the office; a release schedule allows no Merkle proof"
	}
	return "proved under a root that a majority of replicas cosigned"
}

// excuseUnknownKeys is for a check that may have lacked the latest amendments.
func (h *history) excuseUnknownKeys(site *historySite, offline bool) {
	advice := "run this again once the replicas can be reached"
	if offline {
		advice = "ask with --console"
	}
	for i := range h.rows {
		if row := &h.rows[i]; row.unknownKey && row.site == site {
			row.Status, row.Detail = unproven, "not checked, since it is signed with no key that is known here: a tap may have a newer one, so "+advice
		}
	}
}

// fillIn gives a site's remaining rows their statuses, from those of its releases. Those are nil if it did not answer.
func (h *history) fillIn(statuses []receipt.Status, site *historySite) {
	for i := range h.rows {
		row := &h.rows[i]
		if row.Status != "" || row.site != site {
			continue
		} else if statuses == nil {
			row.Status, row.Detail = unproven, "the receipt is valid, but its site did not say whether it is on record"
			continue
		}
		status, release := statuses[row.release], &site.releases[row.release]
		row.Status, row.Epoch = status.State, status.Epoch
		switch {
		case status.Proof != nil:
			h.proofs[i], row.Detail = status.Proof, describeProof(release)
		case (status.State == unproven || status.State == receipt.Expired) && site.KeyIsReplaced(release):
			row.Status, row.Detail = unproven, receipt.ErrUnproven.Error()
		case status.State == unproven:
			row.Detail = "the receipt is valid, but has no proof: get one with --console and --save"
		case status.State == receipt.Committed && h.lines != nil:
			row.Detail = "no proof yet: run this again once its epoch is published"
		case status.State == receipt.Expired && row.sent.IsZero():
			row.Detail = `the line has no "sent" to say how old it is: if the answer is newer than the receipt window, it is forged`
		case status.State == receipt.Expired && site.CheckExpired(row.sent) != nil:
			row.Status, row.Detail = unproven, receipt.ErrExpiredEarly.Error()
		case status.State == receipt.Awaited:
			row.Status, row.Detail = unproven, "the replicas wait for its tap to send the record again: run this again later"
		case status.State == receipt.Missing:
			row.Detail = `not on record: report it with "tapseal receipt complain"`
		}
	}
}

// withProof adds a proof to a line, and keeps whatever else its writer put there.
func withProof(object, proof, accord, roster []byte) (_ []byte, err error) {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(object, &fields); err != nil {
		return nil, err
	}
	for name, value := range map[string][]byte{"proof": proof, "accord": accord, "signed_roster": roster} {
		if value == nil && name == "signed_roster" {
			continue
		}
		if fields[name], err = json.Marshal(value); err != nil {
			return nil, err
		}
	}
	return json.Marshal(fields)
}
