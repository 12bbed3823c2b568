package tap

import (
	"github.com/tapseal/tapseal/core/threads"
	"github.com/tapseal/tapseal/core/wire"
)

// inParts calls do for ranges that together cover n pieces, on up to four threads if they are many. A frame of a
// thousand slow streams takes milliseconds to encode and hash, and all its clients wait for that.
func inParts(n int, do func(from, to int)) { threads.InParts(n, wire.TreePart, do) }
