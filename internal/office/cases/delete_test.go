package cases_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/cases"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestADeletedNoteLeavesEveryReplicaAndNoBackupBringsItBack(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--epoch=1m")
		book := cases.NewNotebook(c.As("office-0"))
		var added []cases.Note
		for _, text := range []string{"a user's text", "a user's text", "harmless"} { // The form was sent twice.
			n, err := book.Add(t.Context(), cases.Note{Finding: "x", Author: "Ada", Text: text, Time: time.Now()})
			if err != nil {
				t.Fatal(err)
			}
			added = append(added, n)
		}
		restore := c.Backup("replica-0")
		by := evidence.Remark{Author: "Bo", Time: time.Now().Add(time.Second)}
		trace, err := book.Delete(t.Context(), added[0].Ref, by)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := book.Delete(t.Context(), trace.Ref, by); err == nil {
			t.Error("a deletion can be hidden")
		}
		c.Kill("replica-0")
		restore()
		c.Restart("replica-0")
		c.WaitReady("replica-0")
		for _, replica := range c.Names("replica") {
			bubble.Eventually(t, replica+" to drop the text", func() bool {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
				defer cancel()
				var held []evidence.Note
				c.Ledger().FollowNotes(ctx, replica, time.Second, func(page []evidence.Note) { held = append(held, page...) })
				return len(held) == 3 && len(slices.DeleteFunc(held, func(n evidence.Note) bool { return n.IsDeletion() })) == 1
			})
		}
		for _, b := range []*cases.Notebook{book, readBook(t, c)} {
			if got := b.On(""); len(got) != 2 || got[0].Text != "harmless" || got[1].Author != "Bo" || b.Missing().Unreadable > 0 {
				t.Errorf("the notes are %+v, and it lacks %+v", got, b.Missing())
			}
		}
	})
}

// readBook returns the book of an office that has just started.
func readBook(t *testing.T, c *bubble.Cluster) *cases.Notebook {
	book := cases.NewNotebook(c.As("office-0"))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	book.Run(ctx)
	return book
}

func TestADeletedNoteStaysAwayWhenItsFormIsSentAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--epoch=1m")
		send := func(book *cases.Notebook, id, text string) (cases.Note, error) {
			time.Sleep(time.Second)
			return book.Add(t.Context(), cases.Note{Finding: "x", Author: "Ada", Text: text, ID: id, Time: time.Now()})
		}
		book, unaware := readBook(t, c), readBook(t, c)
		added, _ := send(book, "form", "a user's text")
		if _, err := book.Delete(t.Context(), added.Ref, evidence.Remark{Author: "Bo", Time: time.Now()}); err != nil {
			t.Fatal(err)
		}
		for _, b := range []*cases.Notebook{book, readBook(t, c)} {
			if _, err := send(b, "form", "a user's text"); !errors.As(err, new(cases.InvalidError)) {
				t.Errorf("sending it again gave the error %v", err)
			}
		}
		send(unaware, "form", "a user's text")
		if got := readBook(t, c).On(""); len(got) != 1 || got[0].Author != "Bo" {
			t.Errorf("the notes are %+v", got)
		}
		send(book, "another form", "a user's text")
		send(book, "form", "corrected")
		if got := readBook(t, c).On(""); len(got) != 3 || got[1].ID != "another form" {
			t.Errorf("after two new ones, the notes are %+v", got)
		}
	})
}
