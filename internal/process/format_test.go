package process

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestOnlyADataFolderOfALaterFormatIsRefused(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "not made yet")
	for _, format := range []int{dataFormat, dataFormat + 1} {
		if err := CheckFormat(dir); err != nil {
			t.Fatal(err)
		}
		if err := markFormat(dir, format); err != nil {
			t.Fatal(err)
		}
	}
	if err := CheckFormat(dir); err == nil || !strings.Contains(err.Error(), "run the later release") {
		t.Errorf("got %v", err)
	}
}

// A build of format 2 cannot parse a probe report of the third form, and would end with a panic on a replica that has saved one.
func TestBuildsThatCannotReadTheNewestReportsRefuseTheFolder(t *testing.T) {
	dir := t.TempDir()
	if err := MarkFormat(dir); err != nil {
		t.Fatal(err)
	}
	if err := checkFormat(dir, 2); err == nil {
		t.Error("a build of format 2 would run on it")
	}
}
