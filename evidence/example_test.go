package evidence_test

import (
	"fmt"
	"os"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/mod/sumdb/note"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

const (
	exampleAccordFile = "testdata/example/accord.toml"
	exampleBundle     = "testdata/example/epoch-2.bundle" // as "tapseal export" writes it
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// exampleAccord reads an accord's first terms, which are plain TOML.
func exampleAccord() *wire.Accord {
	var terms wire.Terms
	if err := toml.Unmarshal(must(os.ReadFile(exampleAccordFile)), &terms); err != nil {
		panic(err)
	}
	return must(wire.NewAccord(terms))
}

func readExampleBundle() (b evidence.Bundle) {
	if err := wire.Unmarshal(must(os.ReadFile(exampleBundle)), &b); err != nil {
		panic(err)
	}
	return b
}

// Anyone with the accord can check an epoch's evidence, and read its verdicts.
func ExampleBundle_Verify() {
	accord, bundle := exampleAccord(), readExampleBundle()
	fmt.Println("as exported:", bundle.Verify(accord))
	for i, challenge := range bundle.Challenges {
		fmt.Println(i, challenge.Verdict().Outcome())
	}

	bundle.Challenges = bundle.Challenges[:3]
	fmt.Println("without the mismatch:", bundle.Verify(accord))
	// Output:
	// as exported: <nil>
	// 0 match
	// 1 match
	// 2 match
	// 3 mismatch
	// without the mismatch: the draw has 4 samples, but the bundle has 3 challenges
}

// The samples follow from the root and the office's and the checkers' proofs, so nobody chose them.
func ExampleDraw_Samples() {
	accord, bundle := exampleAccord(), readExampleBundle()
	seal := &bundle.Published.Seal
	for i, sample := range must(bundle.Draw.Samples(accord, seal)) {
		fmt.Println("by", sample.By, "in lane", sample.Lane, bundle.Challenges[i].Proof.Check(seal, sample))
	}
	// Output:
	// by request in lane tap-0/1 <nil>
	// by byte in lane tap-0/1 <nil>
	// by request in lane tap-0/1 <nil>
	// by byte in lane tap-0/1 <nil>
}

// An epoch's checkpoint is a signed note, which stock transparency tools can check.
func ExampleCheckpoint() {
	accord, bundle := exampleAccord(), readExampleBundle()
	var replicas []note.Verifier
	for _, node := range accord.Own().Nodes {
		if node.Role == wire.Replica {
			replicas = append(replicas, must(note.NewVerifier(must(evidence.VerifierKey(node)))))
		}
	}
	checkpoint := must(note.Open(must(evidence.Checkpoint(&bundle.Published, accord)), note.VerifierList(replicas...)))
	for _, signature := range checkpoint.Sigs {
		fmt.Println("cosigned by", signature.Name)
	}
	// Output:
	// cosigned by replica-0
	// cosigned by replica-1
}
