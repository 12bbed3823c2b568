package tenant

import (
	"testing"

	"github.com/tapseal/tapseal/core/link"
)

func TestEachCredentialAndNothingElseTellsTenantsApart(t *testing.T) {
	seen := map[ID]bool{{}: true}
	for _, name := range Credentials {
		var h link.Headers
		*h.Place(name) = "secret"
		id := Of(&h)
		*h.Place("Traceparent") = "00-01"
		if seen[id] || Of(&h) != id {
			t.Errorf("%s does not make one tenant of its own", name)
		}
		seen[id] = true
	}
	if Of(new(link.Headers)) != (ID{}) {
		t.Error("a request with no credential has a tenant")
	}
}
