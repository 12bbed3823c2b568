package cases

import (
	"testing"
	"time"
)

func TestANoteShowsOnceHoweverItIsSentAgain(t *testing.T) {
	note := func(second int64, author, id string) Note {
		return Note{Time: time.Unix(second, 0), Author: author, Text: "Seen", ID: id}
	}
	for name, c := range map[string]struct {
		notes []Note
		want  int
	}{
		"after another's":            {[]Note{note(0, "Ada", ""), note(1, "Bo", ""), note(12, "Ada", "")}, 2},
		"from one form, much later":  {[]Note{note(0, "Ada", "x"), note(9000, "Ada", "x")}, 1},
		"from two forms, at once":    {[]Note{note(0, "Ada", "x"), note(1, "Ada", "y")}, 1},
		"from two forms, much later": {[]Note{note(0, "Ada", "x"), note(120, "Ada", "y")}, 2},
		"with no form, much later":   {[]Note{note(0, "Ada", ""), note(120, "Ada", "")}, 2},
	} {
		if got := len((&Notebook{notes: c.notes}).On("")); got != c.want {
			t.Errorf("%s: %d notes, want %d", name, got, c.want)
		}
	}
}
