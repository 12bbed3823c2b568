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
