// Package cheats tests, on clusters of real processes, that every kind of cheat
// is caught for the right reason and as often as the odds say.
package cheats
