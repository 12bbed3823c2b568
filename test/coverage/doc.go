// Package coverage tests, on running clusters, that the coverage claim shows all the time in which a
// link was not recording or could not be probed, and that it blames the operator only for a bypass.
//
// Comments cite the promises of docs/internals/promises.md by number, such as P1.
package coverage
