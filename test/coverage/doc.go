// Package coverage tests, on running clusters, that the coverage claim shows
// all the time in which a link was not recording or could not be probed.
package coverage
