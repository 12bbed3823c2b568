package accord

import (
	"fmt"
	"regexp"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/evidence"
)

// RegisterName is the name of the key with which the office signs the roster, and its register signs snapshots.
const RegisterName = "register"

// A rosterFile is the layout of roster.toml, and of a proposal for its next edition.
type rosterFile struct {
	Editions []evidence.Edition `toml:"edition"`
}

var editionHeading = regexp.MustCompile(`(?m)^\s*\[\[\s*edition\s*\]\]`)

// IsRoster reports whether a file is meant to hold a roster, and not an accord.
func IsRoster(path string) bool {
	text, _ := config.ReadText(path)
	return editionHeading.MatchString(text)
}

// ReadEditions reads a roster's file, which it does not verify.
func ReadEditions(path string) ([]evidence.Edition, error) {
	var f rosterFile
	err := config.Read(path, &f)
	if err == nil && len(f.Editions) == 0 {
		err = fmt.Errorf("%s holds no edition of a roster", path)
	}
	return f.Editions, err
}

// LoadRoster reads and verifies a roster.
func LoadRoster(path string) (evidence.Roster, error) {
	editions, err := ReadEditions(path)
	if err != nil {
		return nil, err
	}
	r, err := evidence.Roster{}.Merge(editions)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

// SaveEditions writes a roster's file, atomically replacing any at path.
func SaveEditions(path string, editions []evidence.Edition) error {
	return config.Replace(path, rosterFile{editions}, 0o644)
}
