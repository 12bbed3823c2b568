// Package cheats tests, on clusters of real processes, that every kind of cheat in lab/cheat is caught
// for the right reason and as often as the odds say, and that an honest operator is never caught. Most
// of the tests run only with TAPSEAL_LONG=1.
//
// Comments cite the promises of docs/promises.md by number, such as P1.
package cheats
