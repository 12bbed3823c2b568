package health

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"golang.org/x/mod/sumdb/note"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
)

// OfficeHasEpoch reports whether an office's console shows a checkpoint of an epoch. The replicas' signatures make
// that true whoever has answered. An error means that it is not known.
func OfficeHasEpoch(ctx context.Context, self *node.Self, office wire.Node, epoch uint64) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerTimeout)
	defer cancel()
	response, err := ledger.GetFromConsole(ctx, self, office, fmt.Sprint("/checkpoints/", epoch))
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotFound {
		return false, nil
	} else if response.StatusCode != http.StatusOK {
		return false, fmt.Errorf("its console answered %d", response.StatusCode)
	}
	checkpoint, err := io.ReadAll(io.LimitReader(response.Body, 64<<10))
	if err != nil {
		return false, err
	}
	a, signers := self.Accord(), map[string]bool{}
	for terms := range a.Since(epoch) {
		for _, name := range terms.Replicas() {
			if replica, _ := terms.Own().Node(name); hasSigned(replica, checkpoint) {
				signers[name] = true
			}
		}
	}
	if len(signers) < a.Majority() || !strings.HasPrefix(string(checkpoint), fmt.Sprintf("%s\n%d\n", a.Origin(), epoch)) {
		return false, fmt.Errorf("its checkpoint of epoch %d does not verify", epoch)
	}
	return true, nil
}

func hasSigned(replica wire.Node, checkpoint []byte) bool {
	key, _ := evidence.VerifierKey(replica) // After a failure, the next line fails too.
	verifier, err := note.NewVerifier(key)
	if err == nil {
		_, err = note.Open(checkpoint, note.VerifierList(verifier))
	}
	return err == nil
}
