package engine

import (
	"testing"

	"github.com/tapseal/tapseal/core/wire"
)

func TestTapsKnowWhichDialectsContinueAMessage(t *testing.T) {
	for name, d := range dialects {
		if p := (wire.Profile{Engine: name}); p.ContinuesMessages() != d.continuesQuietly && name != "unguarded" { // which only tests have
			t.Errorf("%s: a tap would refuse a prefill that works, or pass one that does not", name)
		}
	}
}
