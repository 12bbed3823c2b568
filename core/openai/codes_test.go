package openai

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestErrorCodesHasExactlyTheCodesInTheTapsSource(t *testing.T) {
	code := regexp.MustCompile(`(?:Code: +|\.reject\()"(\w+)"`)
	var used []string
	err := filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		for _, match := range code.FindAllSubmatch(source, -1) {
			used = append(used, string(match[1]))
		}
		return err
	})
	slices.Sort(used)
	used = slices.Compact(used)
	if err != nil || !slices.Equal(used, ErrorCodes) {
		t.Errorf("the source has\n%q\nand ErrorCodes has\n%q\n(%v)", used, ErrorCodes, err)
	}
}
