package console

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tapseal/tapseal/test/support/knownbug"
)

func TestANoteCanBeDeleted(t *testing.T) {
	var err error
	w := newWorld(1).console(t, Options{}).do("DELETE", apiPrefix+"/notes?id=x", "")
	if w.Code == http.StatusMethodNotAllowed {
		err = fmt.Errorf("there is no such call: status %d", w.Code)
	}
	knownbug.Shows(t, err, "no such call")
}

func TestTheSharedTokenCannotVouchForAnyName(t *testing.T) {
	r := httptest.NewRequest("POST", apiPrefix+"/cases", nil)
	r.Header.Set("Authorization", "Bearer "+testToken)
	r.Header.Set("X-Forwarded-User", "somebody else")
	var err error
	if remark := newWorld(1).console(t, Options{Token: testToken}).query(r).remark(draft{}); remark.Verified {
		err = fmt.Errorf("the token alone verified %q", remark.Author)
	}
	knownbug.Shows(t, err, "the token alone")
}
