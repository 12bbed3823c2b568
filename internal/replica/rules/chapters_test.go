package rules_test

import (
	"bytes"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

func FuzzChapterList(f *testing.F) {
	first := rules.Chapter{ChapterID: rules.ChapterID{First: 1, Last: 8}}
	f.Add(canon.Encode((&rules.ChapterList{Filed: 8, New: []rules.Chapter{first}}).Code))
	f.Fuzz(func(t *testing.T, data []byte) {
		var list rules.ChapterList
		if canon.Decode(data, list.Code) == nil && !bytes.Equal(canon.Encode(list.Code), data) {
			t.Error("a list has two encodings")
		}
	})
}
