package retention

import (
	"fmt"
	"testing"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

func TestALoneSlowStreamTakesNoMoreThanItsText(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--pace=20", "--policy=probe=1000h")
		stored, text := total(c, "vault", "vault_bytes"), total(c, "gateway", "retention_text_bytes_total")
		c.WaitAnswer("tap-0", bubble.Request("go on", 20, true))
		stored, text = total(c, "vault", "vault_bytes")-stored, total(c, "gateway", "retention_text_bytes_total")-text
		var broken error
		if stored > text {
			broken = fmt.Errorf("%v bytes of text take more space: %v", text, stored)
		}
		knownbug.Shows(t, broken, "more space")
	})
}
