package clients

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
)

func TestPackagesPassOverWhatLaterLevelsAdd(t *testing.T) {
	t.Parallel()
	s := newScriptedTap(t)
	a := s.Accord
	for number := range uint64(3) {
		terms := *a.Latest()
		terms.Level++
		if number == 0 { // Each of these levels has a term and a role that no package knows, and a number beyond today's limit.
			terms.Policy.Headroom, terms.Policy.Hold = 2, 5000
			terms.Nodes = append(slices.Clone(terms.Nodes), wire.Node{Name: "archivist-0", Role: "archivist", Key: wire.Key{1}})
			data := bytes.Replace(canon.Encode(terms.Code), []byte("headroom"), []byte("headrest"), 1)
			terms = wire.Terms{}
			check(t, canon.Decode(data, terms.Code))
		}
		m := &wire.Amendment{Number: number + 1, From: 5 + number, Terms: terms}
		m.Agree(a, s.Secrets[accord.OperatorName].SigningKey())
		s.Sign(m, "office-0")
		a = must(a.Amend(m))
	}
	config := s.config
	config.Console = serve(t, func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(map[string]any{"accord": evidence.MarshalAccord(a), "something_new": []int{1}})
	})
	withEachChecker(t, func(t *testing.T, run checker) {
		for _, got := range run(t, config, ask(s.url, "chat", true, 0, ""), ask(s.url, "responses", false, 0, "")) {
			if got.Failure != "" || got.Exchange == nil {
				t.Errorf("%+v", got)
			}
		}
	})
}
