package api_test

import (
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

func TestAnAnswerSaysWhatWasLeftOutOfItsRequest(t *testing.T) {
	overEachProtocol(t, api.Options{}, func(s *stage) {
		for _, body := range []string{unstreamed, streamed} {
			for member, want := range map[string]string{"": "", `"verbosity":"low",`: "dropped=verbosity"} {
				pending := s.post(strings.Replace(body, "{", "{"+member, 1))
				openaitest.To(await(s.T, s.calls)).Release(&link.Piece{Text: []byte("a"), Finish: wire.Stop}, []byte("R"))
				if got := await(s.T, pending).Header.Get(openai.ChangedHeader); got != want {
					s.Errorf("got %q, want %q", got, want)
				}
			}
		}
	})
}
