// Package standing tests, on running clusters, that the office calls an operator compliant only on
// evidence that it has verified. The tests look at each place where an inspector could read the
// standing: the command line, the console and the webhook.
//
// Comments cite the promises of docs/internals/promises.md by number, such as P1.
package standing
