//go:build !nextlevel

package build

// Newest is this build's own level, and NewestTap its own tap level.
const Newest, NewestTap Level = 2, 1
