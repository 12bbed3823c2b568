package rules

import (
	"strings"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// SparesPage is like [State.SavedPage], for the facts of which a role keeps copies. It leaves out those from before the
// last seal but one, since a reminder shows if the replicas go back so far.
func (s State) SparesPage(role wire.Role, after uint64) (page [][]byte, cursor uint64) {
	seal, _ := s.View.Get(publishedSeals.at(max(s.LastSealed(), 1) - 1).name)
	return s.page(max(after, seal.Revision), MaxBatch, func(e kv.Entry) bool {
		if strings.HasPrefix(e.Key, own) || drawnEpochs.contains(e.Key) || batches.contains(e.Key) { // Nearly all are.
			return false
		}
		f, err := evidence.ParseFact(e.Value)
		return err == nil && evidence.NeedsSpare(f, role)
	})
}
