package console

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAWitnessThatHasSeenAnotherHistoryNeedsAttention(t *testing.T) {
	refuses := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusUnprocessableEntity)
	}))
	defer refuses.Close()
	c := newWorld(3).console(t, Options{})
	keyAtURL := "witness.example+154f60e1+BONqJVDa09unQtAGPZ7sYwvS6CIAPTCJ7cqlxmTHPBgi@" + refuses.URL
	witness, err := c.addWitness(keyAtURL)
	if err != nil {
		t.Fatal(err)
	}
	warned := func() bool {
		return strings.Contains(c.do("GET", "/", "").Body.String(), "witness.example says that it has seen another history")
	}
	before := warned()
	if err := witness.Submit(t.Context()); before || !warned() {
		t.Errorf("a warning before the refusal: %v; after it: %v; the refusal: %v", before, warned(), err)
	}
	if report := c.reportFile(t, ""); !strings.Contains(report, "witness.example says that it has seen another history") {
		t.Error("the report does not say so")
	}
	if _, err := c.addWitness(keyAtURL); err == nil {
		t.Error("one witness can be given twice")
	}
}
