package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/test/harness"
)

// Scripts read these fields by name. A command may gain others.
func TestEachCommandsJSONKeepsItsFields(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, "--taps=1", "--vaults=3", "--cheat=other-model")
	answers := c.Chat(10)
	epochs := c.WaitClosed(c.Settle().Epoch)
	failed := slices.MaxFunc(epochs, func(a, b harness.Epoch) int { return a.Mismatch - b.Mismatch }).Epoch
	index := slices.IndexFunc(c.Challenges(failed), func(ch harness.Challenge) bool { return ch.Verdict == "mismatch" })
	response, err := http.Post(c.Links[0]+"/v1/chat/completions", "application/json", strings.NewReader(harness.Request("hello", 2, false)))
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()

	const claims = "standing claims.answers.state claims.coverage.state claims.compute.state claims.channels.state"
	for command, fields := range map[string]string{
		"epochs": "epoch root exchanges bytes state challenges match mismatch reveal_missed",
		fmt.Sprint("challenges --epoch=", failed): "epoch index by verdict reason votes link model",
		"receipt verify " + c.History(answers...): "status epoch",
		"findings":                "kind subject detail",
		"findings --as=gateway-0": "kind subject detail",
		"standing --as=gateway-0": claims,
		"status":                  "name state version levels",
		fmt.Sprint("explain --epoch=", failed, " --index=", index): "id model gateway engine verdict first_difference",
		"trace " + response.Header.Get("X-Request-Id"):             "id link gateway outcome slowest ms.queue ms.engine ms.retain ms.commit ms.schedule ms.client",
		"standing": claims + " grade claims.answers.bad_requests claims.answers.bad_bytes claims.coverage.unrecorded_seconds " +
			"claims.compute.unexplained claims.compute.unproved",
	} {
		var rows []map[string]any
		harness.Eventually(t, "a row from "+command, func() bool { // The log and the bulletin are a little behind.
			rows = harness.Lines[map[string]any](t, c.Run(append(strings.Fields(command), "--json")...).Stdout)
			return len(rows) > 0
		})
		for field := range strings.FieldsSeq(fields) {
			if !slices.ContainsFunc(rows, func(row map[string]any) bool { return hasField(row, field) }) {
				t.Errorf("%s lacks %s: %v", command, field, rows[0])
			}
		}
	}
}

// hasField takes a path with dots.
func hasField(object map[string]any, path string) bool {
	name, rest, nested := strings.Cut(path, ".")
	value, found := object[name]
	inner, _ := value.(map[string]any)
	return found && (!nested || hasField(inner, rest))
}
