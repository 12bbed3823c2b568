package cli

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestWithNoLedgerTheStandingIsASavedViolationOrAnError(t *testing.T) {
	c, dir := nodetest.New(t, nil), site.Dir(t.TempDir())
	key := dir.Key("office-0")
	err := errors.Join(os.MkdirAll(filepath.Dir(key), 0o700), accord.SaveSecrets(c.Secrets["office-0"], key), accord.Save(dir.Accord(), c.Accord.Terms))
	if err != nil {
		t.Fatal(err)
	}
	command := periodFlags{ClientFlags: ClientFlags{Dir: string(dir)}}
	var saved atomic.Bool
	bundle := nodetest.Chunks(c.MismatchedEpoch())
	c.ServeSaved("replica-0", nil)
	c.ServeSaved("replica-1", nil)
	c.ServeSaved("replica-2", func(send func([]byte) bool) {
		if saved.Load() {
			bundle(send)
		}
	})
	j, err := command.judge(t.Context())
	if err == nil {
		t.Errorf("with nothing saved, the standing is %s", j.standing.Overall)
	}

	saved.Store(true)
	nodetest.Eventually(t, "there is a standing", func() bool {
		j, err = command.judge(t.Context())
		return err == nil
	})
	if s := j.standing; s.Overall != audit.NotCompliant || !strings.Contains(s.Because, "20 random samples did not match") || !strings.Contains(s.Because, "There may be more") {
		t.Errorf("%s: %s", s.Overall, s.Because)
	}
}
