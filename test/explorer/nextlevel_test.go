//go:build nextlevel

package explorer

import (
	"slices"

	"github.com/tapseal/tapseal/core/wire"
)

// Only a build with this tag has a level to rise to. Most administrators then try it, and all but the first time are refused.
func init() {
	tasks = append(tasks, slices.Repeat([]func(*action){(*action).raiseLevel}, len(tasks))...)
}

func (a *action) raiseLevel() { a.amend("raise the level", nil, func(t *wire.Terms) { t.Level++ }) }
