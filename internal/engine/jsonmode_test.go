package engine

import (
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/enginetest"
)

func TestJSONModeBesideToolsNeverGivesProse(t *testing.T) {
	t.Parallel()
	s := startLlama(t, enginetest.Config{})
	m := describe(t, s)
	tools, _, _ := strings.Cut(featurePrompts[wire.Tools], `"messages"`)
	pool := newPool(t, m, 0, s)
	for _, x := range []*link.Exchange{exchange(false), exchange(true)} {
		x.Prompt, x.Seed = []byte(tools+`"response_format":`+anyObject+","+probeChat), new(uint64(1))
		served := serveOn(t, pool, x, nil)
		if content, _ := readText(served.Text); !served.Finish.Complete() || !strings.HasPrefix(content, "{") {
			t.Errorf("got %q and %v", served.Text, served.Finish)
		}
		wantReplays(t, s, m, x, served)
		if Fits(x.Prompt, []byte("It is sunny.")) {
			t.Error("words pass for an object")
		}
	}
}
