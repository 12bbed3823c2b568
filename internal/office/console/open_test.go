package console

import (
	"fmt"
	"net/http"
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
