package clients

import (
	"encoding/hex"
	"os/exec"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// A proof of inclusion has its lane's entry, of which some fields are left out when they are zero.
func TestJavaScriptReadsAnEntryWithAnyOptionalFields(t *testing.T) {
	t.Parallel()
	args := []string{"--input-type=module", "--eval", `
		import { Reader } from "../../js/bytes.js";
		import { readEntry } from "../../js/receipt.js";
		for (const entry of process.argv.slice(1)) {
			console.log(String(Reader.decode(Uint8Array.from(Buffer.from(entry, "hex")), readEntry).fromSize));
		}`}
	for set := range uint64(256) {
		e := wire.Entry{Head: wire.Head{Lane: wire.LaneID{Tap: "tap-0", Number: 1}}, FromSize: 7}
		c := &e.Head.Counters
		e.Head.Signer, c.Credit, c.Work, c.Unearned, e.From.Work = "tap-0", set&1, set&2, set&4, set&8
		c.Shed, c.Draining = set&16, set&32 != 0
		c.Extra.BegunWork, c.Extra.Withheld.Served = set&64, set&128
		args = append(args, hex.EncodeToString(canon.Encode(e.Code)))
	}
	output, err := exec.Command(findNode(t), args...).CombinedOutput()
	if err != nil || string(output) != strings.Repeat("7\n", 256) {
		t.Fatalf("%v\n%s", err, output)
	}
}
