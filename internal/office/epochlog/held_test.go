package epochlog

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"golang.org/x/mod/sumdb/note"

	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestAnOfficeWithNoLogLearnsHowManyEpochsItsWitnessesHold(t *testing.T) {
	_, key, err := note.GenerateKey(rand.Reader, "witness.example")
	must(0, err)
	var witnesses []string
	for size, status := range map[int]int{3: http.StatusConflict, 7: http.StatusConflict, 9: http.StatusForbidden} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
			fmt.Fprintln(w, size)
		}))
		defer server.Close()
		witnesses = append(witnesses, key+"@"+server.URL)
	}
	if got := MostWitnessed(t.Context(), nodetest.New(t, nodetest.Counts{}).Self("office-0"), witnesses); got != 7 {
		t.Errorf("they are said to hold %d epochs", got)
	}
}
