//go:build nextlevel

package amendments

import (
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/bubble"
)

// Only a build with this tag has a level to rise to.
func init() {
	kinds = append(kinds,
		kind{name: "raise-level", changes: func(*bubble.Cluster) changes { return changes{func(t *wire.Terms) { t.Level++ }} }})
}
