//go:build nextlevel

package build

// The tag nextlevel is for tests alone. It makes what a later release might be: see test/levels.
const Newest, NewestTap Level = 3, 1
