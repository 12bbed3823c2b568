package cli

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	"github.com/tapseal/tapseal/receipt"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestOneReceiptDoesNotPassForTwoRequests(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=1")
		a, sent := c.Chat(1)[0], time.Now()
		e := receipt.Exchange{Request: a.Request, Response: a.Response, Receipt: a.Receipt}
		var file bytes.Buffer
		for _, e.Sent = range []time.Time{sent, sent, {}, sent.Add(time.Second)} {
			_ = json.NewEncoder(&file).Encode(e)
		}
		verifier, _ := receipt.NewVerifier(t.Context(), receipt.Config{Accord: c.Accord()})
		h, err := readHistory(&file, "-", verifier, false)
		if err != nil {
			t.Fatal(err)
		}
		for i, row := range h.rows {
			if (row.Status == invalid) != (i == 3) {
				t.Errorf("line %d is %q: %s", row.Line, row.Status, row.Detail)
			}
		}
	})
}
