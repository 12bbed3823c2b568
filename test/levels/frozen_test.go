package levels

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/test/support/checkout"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// released is the highest level that any release has had. Its formats are fixed for good.
const released build.Level = 1

const recordFile = "testdata/formats.txt"

var (
	record    = flag.Bool("record", false, "Record the formats of a level that has not been released.")
	sameBytes = flag.Bool("same-bytes", false, "With -record, at a released level: the code was rewritten, and sends, signs and stores just what it did.")
)

func TestNoFormatChangesWithoutANewLevel(t *testing.T) {
	now := append([]string{fmt.Sprint("level ", build.Newest)}, describeFormats(t, "", nil)...)
	if *record && build.Newest <= released && !*sameBytes {
		t.Fatalf("level %d has been released: put the change behind a new one, as CONTRIBUTING.md says", build.Newest)
	} else if *record {
		must(0, os.WriteFile(recordFile, []byte(strings.Join(now, "\n")+"\n"), 0o644))
	}
	changed := differences(strings.Split(strings.TrimSpace(string(must(os.ReadFile(recordFile)))), "\n"), now)
	if len(changed) == 0 {
		return
	}
	advice := "This level has not been released, so record it again: go test ./test/levels -run NoFormatChanges -record"
	if build.Newest <= released {
		advice = `Put that behind a new level, and a new tap level if taps or clients see it: see "Changing a format" in CONTRIBUTING.md.`
	}
	t.Errorf("these may change what nodes send, sign or store:\n\t%s\n%s", strings.Join(changed, "\n\t"), advice)
}

// differences returns the names in the lines that only one of two records has.
func differences(was, is []string) (names []string) {
	for _, line := range slices.Concat(was, is) {
		if !slices.Contains(was, line) || !slices.Contains(is, line) {
			name, _, _ := strings.Cut(line, "\t")
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func TestEachKindOfChangeIsNoticedAndOtherEditsAreNot(t *testing.T) {
	now := describeFormats(t, "", nil)
	for _, c := range []struct{ file, passage, replacement, want string }{
		{"core/proto/replicapb/replica.proto", "  rpc Links(", "  rpc More(Empty) returns (Empty);\n  rpc Links(", "Replica"},
		{"core/proto/replicapb/replica.proto", "bool gap = 3;", "bool gap = 13;", "Link"},
		{"internal/replica/service.go", "Unvoted_FullMethodName:    {wire.Checker", "Unvoted_FullMethodName: {wire.Tap", "access"},
		{"evidence/verdict.go", "c.U32(&v.Index)\n\tv.Blob.Code(c)", "v.Blob.Code(c)\n\tc.U32(&v.Index)", "Vote.Body"},
		{"evidence/verdict.go", "namesModel  = 0x80", "namesModel  = 0x20", "Vote.Body"},
		{"core/wire/lane.go", "\tLength ", "\tOther\n\tLength ", "FinishReason"},
		{"core/wire/amendment.go", `TagPrefix+"version\n"`, `TagPrefix+"edition\n"`, "Accord.amend"},
		{"internal/operator/vault/store/index.go", `const indexMagic = "`, `const indexMagic = "later `, "indexMagic"},
		{"internal/office/accepted.go", `acceptedFile = "accepted"`, `acceptedFile = "taken"`, "acceptedFile"},
		{"internal/replica/rules/keys.go", `byLane("rival/"`, `byLane("other/"`, "rivalClaims"},
		{"evidence/verdict.go", `"a vote needs a reason")`, `"it has no reason") // Only words change.`, ""},
	} {
		path := checkout.Path(c.file)
		changed := differences(now, describeFormats(t, "", map[string]string{path: longtest.Changed(t, path, c.passage, c.replacement)}))
		if c.want == "" && len(changed) > 0 || c.want != "" && !slices.ContainsFunc(changed, func(name string) bool { return strings.HasSuffix(name, " "+c.want) }) {
			t.Errorf("with %q, these differ: %q, want %q", c.replacement, changed, c.want)
		}
	}
}

func TestTheThreeChangesOfTheNextLevelAreNoticed(t *testing.T) {
	longtest.Only(t)
	changed := differences(describeFormats(t, "", nil), describeFormats(t, "nextlevel", nil))
	for _, want := range []string{"internal/ledger WorkMethod", "evidence Vote.codeEpoch", "internal/office acceptedTextFile"} {
		if !slices.Contains(changed, want) {
			t.Errorf("%s is not among %q", want, changed)
		}
	}
}
