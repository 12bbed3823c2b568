package archive

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/evidencetest"
)

func TestAnArchivedBundleDoesNotGrowWithTheAmendments(t *testing.T) {
	sizes := map[int]int{}
	for _, amendments := range []int{15, 150} {
		p, dir := evidencetest.New(t), t.TempDir()
		bundle := p.CloseEpoch()
		for range amendments {
			p.Amend(func(terms *wire.Terms) { terms.Policy.RefusalBudget++ })
		}
		bundle.Amendments = p.Accord.Amendments()
		a := newArchiver(t, dir)
		a.self = p.Self("office-0")
		documents, err := a.documents()
		if early, _ := a.encoded(bundle, err); !bytes.Equal(early, wire.Marshal(bundle)) {
			t.Error("the bundle was packed before the folder had its amendments")
		}
		documents = append(documents, document{
			name:  bundleName(1),
			fetch: func(context.Context) ([]byte, error) { return a.encoded(bundle, nil) },
			check: func(context.Context, []byte) error { return nil },
		})
		if err := a.pass(t.Context(), documents); err != nil {
			t.Fatal(err)
		}
		data, _ := os.ReadFile(filepath.Join(dir, bundleName(1)))
		if got, err := evidence.Unpack(p.Accord, data); err != nil || !bytes.Equal(wire.Marshal(got), wire.Marshal(bundle)) {
			t.Errorf("the file is another bundle: %v", err)
		}
		sizes[amendments] = len(data)
	}
	if sizes[150] > sizes[15]*11/10 {
		t.Errorf("the sizes are %v", sizes)
	}
}
