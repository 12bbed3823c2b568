package cli

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/receipt"
)

// This file has "receipt verify --save OUT". It never writes to an OUT that exists, since a user's program may be
// adding lines to that all the while. It appends to OUT.proofs, which whoever reads OUT reads too:
//
//   - an exchange that OUT has without a proof, with that proof;
//   - an exchange that OUT lacks, with any proof, and with "tapseal_added": true. It counts as one of OUT's own.
//
// A new OUT appears with all its lines at once. A crash leaves at most an unfinished last line in OUT.proofs, or a
// temporary file.

const proofsSuffix = ".proofs"

// readProofs returns the proofs that are saved beside a file, by their receipts, and the lines that were added to it
// there. It checks none, and skips broken lines.
func readProofs(path string) (proofs map[string][]receipt.Exchange, added [][]byte, _ error) {
	file, err := os.Open(path + proofsSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	proofs, lines := map[string][]receipt.Exchange{}, newLineScanner(config.Text(file))
	var accord []byte // which most lines share
	for lines.Scan() {
		var e struct {
			Receipt       string
			Proof, Accord []byte
			Roster        []byte `json:"signed_roster"`
			Added         bool   `json:"tapseal_added"`
		}
		if json.Unmarshal(lines.Bytes(), &e) != nil {
			continue
		}
		if e.Added {
			line, _ := markAdded(lines.Bytes(), false) // It has just been read as an object.
			added = append(added, line)
		}
		if len(e.Proof) == 0 {
			continue
		}
		if !bytes.Equal(accord, e.Accord) {
			accord = e.Accord
		}
		proofs[e.Receipt] = append(proofs[e.Receipt], receipt.Exchange{Proof: e.Proof, Accord: accord, Roster: e.Roster})
	}
	return proofs, added, lines.Err()
}

// markAdded sets or clears the mark of a line that only OUT.proofs has.
func markAdded(line []byte, added bool) ([]byte, error) {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(line, &fields); err != nil || fields == nil {
		return nil, errors.New("the line is no JSON object")
	}
	delete(fields, "tapseal_added")
	if added {
		fields["tapseal_added"] = []byte("true")
	}
	return json.Marshal(fields)
}

// save keeps whatever the file at path and its proofs lack of h. inPlace says that h was read from there.
func (h *history) save(path string, inPlace bool, verifier *receipt.Verifier) (err error) {
	earlier := h
	if !inPlace {
		if earlier, err = readSaved(path, verifier); err != nil {
			return err
		}
	}
	var roster []byte
	if r := verifier.Roster(); r != nil {
		roster = r.Marshal()
	}
	return h.addTo(path, earlier, roster)
}

// checkNoneExpired returns an error if it is too late for some line's proof.
func (h *history) checkNoneExpired() error {
	expired := slices.DeleteFunc(slices.Clone(h.rows), func(r receiptRow) bool { return r.Status != receipt.Expired || r.proved })
	if len(expired) == 0 {
		return nil
	}
	return fmt.Errorf("%d answers, from line %d on, have expired with no proof, and can never get one: "+
		"move those lines to another file, and save more often", len(expired), expired[0].Line)
}

// addTo is save, once the file has been read.
func (h *history) addTo(path string, earlier *history, roster []byte) (err error) {
	isProved := map[[sha256.Size]byte]bool{} // for each line that is there
	for i, line := range earlier.lines {
		id := identify(line)
		isProved[id] = isProved[id] || earlier.rows[i].proved
	}
	var lacking, proved [][]byte
	for i, line := range h.lines {
		if h.rows[i].unfinished { // A later run would keep the half beside the whole.
			continue
		}
		id, hasProof := identify(line), h.rows[i].proved || h.proofs[i] != nil
		if h.proofs[i] != nil {
			if line, err = withProof(line, h.proofs[i], h.rows[i].site.accord, roster); err != nil {
				return err
			}
		}
		if hadProof, isThere := isProved[id]; !isThere {
			lacking, isProved[id] = append(lacking, line), hasProof
		} else if hasProof && !hadProof {
			proved, isProved[id] = append(proved, line), true
		}
		h.rows[i].proved = isProved[id]
	}
	if filled, err := createWith(path, lacking); err != nil {
		return err
	} else if filled {
		lacking = nil
	}
	var beside []byte
	for i, line := range slices.Concat(lacking, proved) {
		if line, err := markAdded(line, i < len(lacking)); err == nil { // Any other is no exchange, as its row says.
			beside = append(append(beside, line...), '\n')
		}
	}
	return appendLines(path+proofsSuffix, beside)
}

// createWith makes sure that a file exists, unless there are no lines. It reports whether it has put them there.
func createWith(path string, lines [][]byte) (filled bool, _ error) {
	if _, err := os.Stat(path); err == nil || len(lines) == 0 {
		return false, nil
	}
	temporary := path + "." + rand.Text()[:6]
	defer os.Remove(temporary)
	if err := appendLines(temporary, append(bytes.Join(lines, []byte("\n")), '\n')); err != nil {
		return false, err
	}
	if os.Link(temporary, path) == nil {
		return true, config.SyncName(path)
	}
	// Somebody has made the file meanwhile, or its file system has no links.
	file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return false, err
	}
	return false, file.Close()
}

// readSaved reads the file that --save adds to, which need not exist.
func readSaved(path string, verifier *receipt.Verifier) (*history, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return new(history), nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	lines, err := asLines(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return readHistory(lines, path, verifier, true)
}

// identify returns a hash of a line's exchange, or else of the line.
func identify(line []byte) [sha256.Size]byte {
	var e receipt.Exchange
	if json.Unmarshal(line, &e) != nil || len(e.Request) == 0 {
		return sha256.Sum256(line)
	}
	return sha256.Sum256(fmt.Appendf(nil, "%q %x %x", e.Receipt, sha256.Sum256(e.Request), sha256.Sum256(e.Response)))
}

// appendLines appends to a file in one write, on a new line, and returns once that is on disk. Only its owner can read
// a file that it creates.
func appendLines(path string, lines []byte) error {
	if len(lines) == 0 {
		return nil
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	last := []byte("\n")
	_, _ = file.ReadAt(last, info.Size()-1) // which fails if the file is empty
	if last[0] != '\n' {
		lines = append([]byte("\n"), lines...)
	}
	if _, err := file.Write(lines); err != nil {
		return err
	}
	return errors.Join(file.Sync(), config.SyncName(path))
}

// isAt reports whether an open file is the one that path names.
func isAt(file *os.File, path string) bool {
	open, err := file.Stat()
	named, namedErr := os.Stat(path)
	return err == nil && namedErr == nil && os.SameFile(open, named)
}
