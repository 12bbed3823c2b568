// Package cheats tests that every kind of cheat in lab/cheat is caught for the right reason and as often as
// the odds say, and that an honest operator is never caught. The clusters run on a fake clock, except in
// commands_test.go, drills_test.go and engine_test.go, most of which need TAPSEAL_LONG=1.
//
// Comments cite the promises of docs/internals/promises.md by number, such as P1.
package cheats
