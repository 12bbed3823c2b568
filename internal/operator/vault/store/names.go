package store

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tapseal/tapseal/internal/disk"
)

// The names of a file of shards, of its index and of its tally are one stem with different suffixes. The stem is the
// file's number, and then at level 1 the key of its mask if it has one (see mask.go), and then reusedMark if it was a spare.
const (
	shardsSuffix = ".v2.shards" // a new shard.Version needs a new suffix, or an older release would take the files for damaged
	v1Suffix     = ".shards"
	indexSuffix  = ".index"
	tallySuffix  = ".tally"
	spareSuffix  = ".spare"

	reusedMark = "-reused"
)

var keyInName = regexp.MustCompile(`(\d{12}-)[0-9a-f]{32}`)

// withoutKeys returns a message with a * for the key in each file's name. A key in a log would outlast its file.
func withoutKeys(message string) string { return keyInName.ReplaceAllString(message, "$1*") }

// A keyless is an error whose message has no keys.
type keyless struct{ error }

func (e keyless) Error() string { return withoutKeys(e.error.Error()) }
func (e keyless) Unwrap() error { return e.error }

// hideKeys is for each error that leaves the package, and may be logged.
func hideKeys(err *error) {
	if *err != nil && keyInName.MatchString((*err).Error()) {
		*err = keyless{*err}
	}
}

func digitsOf(number uint64) string { return fmt.Sprintf("%012d", number) }

// name returns the name of the file of shards, or of its index.
func (f *file) name(suffix string) string {
	if f.stem == "" {
		return digitsOf(f.number) + suffix
	}
	return f.stem + suffix
}

// fileNamed returns the file that has a stem, or nil if that is not one.
func fileNamed(stem string) *file {
	rest, reused := strings.CutSuffix(stem, reusedMark)
	digits, key, masked := strings.Cut(rest, "-")
	number, err := strconv.ParseUint(digits, 10, 63)
	if err != nil {
		return nil
	}
	f := &file{number: number, stem: stem, reused: reused, index: newIndex()}
	if masked {
		decoded, err := hex.DecodeString(key)
		if err != nil || len(decoded) != maskKeySize {
			return nil
		}
		f.mask = newMask(decoded)
	}
	return f
}

// listFiles returns the files of shards, in order. A backup that was copied over a folder can bring a second file of the
// same number, so their numbers in memory may be higher than those in their names.
func listFiles(d disk.Disk) (files []*file, _ error) {
	names, err := d.List()
	for _, name := range names {
		if stem, ok := strings.CutSuffix(name, shardsSuffix); ok {
			if f := fileNamed(stem); f != nil {
				files = append(files, f)
			}
		} else if strings.HasSuffix(name, v1Suffix) {
			return nil, fmt.Errorf("%s holds shards in format 1, which this release cannot read: let the earlier release reveal and prune them first", name)
		}
	}
	slices.SortStableFunc(files, func(a, b *file) int { return cmp.Compare(a.number, b.number) })
	for i := 1; i < len(files); i++ {
		files[i].number = max(files[i].number, files[i-1].number+1)
	}
	return files, err
}
