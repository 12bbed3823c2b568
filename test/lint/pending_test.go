package lint

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// lastTerms matches code that takes the last terms of a node's whole accord. Those may not be in force for months.
var lastTerms = regexp.MustCompile(`Accord(\(\))?\.(Own|Latest)\(\)`)

// meansPendingTerms lists the only files that may do so, each with the reason. Others must use InForce or Directory.
var meansPendingTerms = map[string]string{
	"core/node/amend.go":                 "a node must be able to follow a level before it begins",
	"internal/ledger/levels.go":          "likewise",
	"internal/cli/identity.go":           "likewise",
	"internal/roles/roles.go":            "likewise",
	"internal/cli/amend.go":              "an amendment is drafted from the last terms",
	"internal/cli/amend_sites.go":        "likewise",
	"internal/cli/enact.go":              "likewise",
	"internal/cli/loss.go":               "so is a successor",
	"internal/checker/replayer.go":       "a replayer knows no epoch, and this only paces a check that has a bound of its own",
	"internal/roles/accelerators.go":     "it warns at the start, before the epoch is known",
	"internal/office/console/console.go": "it chooses a word for a metric's help, at the start",
}

func TestNobodyTakesPendingTermsForThoseInForce(t *testing.T) {
	root := os.DirFS("../..")
	for _, folder := range []string{"core", "internal", "evidence", "standing", "receipt"} {
		err := fs.WalkDir(root, folder, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
				return err
			}
			source, err := fs.ReadFile(root, path)
			if found := lastTerms.Find(source); found != nil && meansPendingTerms[path] == "" {
				t.Errorf("%s: %s may give terms that are not in force yet: see core/wire/views.go", path, found)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
