package console

import (
	"archive/zip"
	"bytes"
	"crypto/sha256"
	"fmt"
	"path"
	"strings"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
)

// This file packs evidence into a ZIP file together with the accord that verifies it, so that an inspector can hand
// over one file.

// instructions is the text of a download's README.txt. Its arguments are the evidence's file, the accord's name and
// identity, and the date.
const instructions = `Evidence from the inspection under the accord %[2]q, downloaded on %[4]s UTC.
It has hashes, counts and signed votes, and no user's text.

To check it, with no network and without trusting the office:

1. Make sure that accord.toml is the accord that the parties agreed to, because anybody can
   make up evidence for an accord of their own. This prints its identity:

       tapseal accord check accord.toml

   It should be %[3]s.
   Compare that with a copy that you got from somebody else, such as the operator.

2. Verify the evidence:

       tapseal verify --accord accord.toml %[1]s

   The first words that it prints are the result: ALL MATCH, NOTHING CHECKED, FINDING, NOT REPLAYED, OVER BUDGET,
   COMPUTE IN DOUBT, CASE or VIOLATION for evidence that is sound, and
   OTHER ACCORD or UNSOUND for a file that proves nothing.
`

// epochDownload packs an epoch's bundle. One failed verdict is evidence by itself, so an epoch that has one need not be
// closed.
func (q *query) epochDownload() (any, error) {
	b, counted, err := q.latestBundle(q.pathNumber("epoch"))
	if err != nil {
		return nil, err
	}
	if !counted.Closed() && counted.Failures() == 0 {
		return nil, notFound("The evidence is complete once every challenge has a verdict. Try again shortly.")
	}
	bundle, err := q.bundleFile(b)
	if err != nil {
		return nil, err
	}
	return q.withAccord(bundle)
}

// findingDownload packs a finding that the ledger holds.
func (q *query) findingDownload() (any, error) {
	finding, err := q.findingFile()
	if err != nil {
		return nil, err
	}
	return q.withAccord(finding.(file))
}

// bundleFile returns the file of an epoch whose pages show b. Once a report gives the epoch's SHA-256, the file has that.
func (q *query) bundleFile(b *evidence.Bundle) (file, error) {
	epoch, data := b.Draw.Epoch, wire.Marshal(b)
	if e := q.snapshot.Epoch(epoch); e != nil && e.Archived() && sha256.Sum256(data) != e.Bundle {
		final, err := q.console.ledger.FinalBundle(q.Context(), epoch)
		if err != nil {
			return file{}, err
		}
		data = wire.Marshal(final)
		if sha256.Sum256(data) != e.Bundle {
			return file{}, fmt.Errorf("the replicas gave another bundle of epoch %d than the one that they archived", epoch)
		}
	}
	return file{"application/octet-stream", fmt.Sprintf("epoch-%d.bundle", epoch), data}, nil
}

func (q *query) withAccord(evidence file) (any, error) {
	a := q.console.self.Accord() // Fetching the evidence may have brought amendments that q.accord lacks.
	terms, err := accord.Encode(a)
	if err != nil {
		return nil, err
	}
	readme := fmt.Appendf(nil, instructions, evidence.name, a.Name, a.ID(), date(q.now))
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	for _, f := range []file{{name: "README.txt", data: readme}, {name: "accord.toml", data: terms}, evidence} {
		w, err := archive.CreateHeader(&zip.FileHeader{Name: f.name, Method: zip.Deflate, Modified: q.now})
		if err == nil {
			_, err = w.Write(f.data)
		}
		if err != nil {
			return nil, err
		}
	}
	err = archive.Close()
	return file{"application/zip", strings.TrimSuffix(evidence.name, path.Ext(evidence.name)) + ".zip", packed.Bytes()}, err
}
