package process

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/build"
)

func TestOnlyADataFolderOfALaterLevelIsRefused(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "not made yet")
	for _, level := range []build.Level{build.Newest, build.Newest + 1} {
		if err := CheckFormat(dir); err != nil {
			t.Fatal(err)
		}
		if err := MarkLevel(dir, level); err != nil {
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
	if err := MarkLevel(dir, 1); err != nil {
		t.Fatal(err)
	}
	if err := checkFormat(dir, formatsBeforeLevels); err == nil {
		t.Error("a build from before the levels would run on it")
	}
}
