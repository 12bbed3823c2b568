package epochlog

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/parallel"
)

// askTimeout is how long witnesses may put off the first seal after a cold start. They are outsiders, so one that is
// away must not stop the service.
const askTimeout = 5 * time.Second

// MostWitnessed returns the most epochs that any of some witnesses, each given as KEY@URL, says that it holds. If every
// disk has been restored, only they know better.
//
// The protocol has no such question. So it submits the empty log, which a witness refuses by giving its own size.
func MostWitnessed(ctx context.Context, self *node.Self, witnesses []string) uint64 {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	signers, _ := (&Log{self: self}).signers() // If signing fails, so does every submission, which says why.
	text := fmt.Sprintf("%s\n0\n%s\n", self.Accord().Origin(), tlog.Hash(sha256.Sum256(nil)))
	empty, _ := note.Sign(&note.Note{Text: text}, signers...)
	sizes := make([]uint64, len(witnesses)+1)
	parallel.Each(witnesses, func(i int, keyAtURL string) {
		w, err := NewWitness(&Log{self: self}, keyAtURL)
		if err != nil {
			return
		}
		status, answer, err := post(ctx, w.url, append([]byte("old 0\n\n"), empty...))
		if err != nil {
			self.Log.Warn("a witness has not said how many epochs it holds", "witness", w.verifier.Name(), "error", err)
		} else if held, err := heldSize(answer); err == nil && status == http.StatusConflict {
			sizes[i] = held
		}
	})
	return slices.Max(sizes)
}
