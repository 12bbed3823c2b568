package cli

import (
	"strings"
	"testing"

	"github.com/tapseal/tapseal/receipt"
)

// Users who give the command the wrong file, such as a bare response, must not be told that the operator cheated.
func TestALineThatIsNoExchangeIsNotTakenForAMissingReceipt(t *testing.T) {
	verifier, err := receipt.NewVerifier(t.Context(), receipt.Config{AccordID: strings.Repeat("1", 64)})
	if err != nil {
		t.Fatal(err)
	}
	for line, want := range map[string]string{
		`{"id":"chatcmpl-1","choices":[]}`:     "the line is not like",
		`{"request":"e30=","response":"e30="}`: "has no receipt",
	} {
		if _, err := checkLine(verifier, []byte(line), new(receipt.Exchange)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v, want %q", line, err, want)
		}
	}
}
