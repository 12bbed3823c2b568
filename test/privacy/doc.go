// Package privacy tests that the office and the replicas get only hashes and
// verdicts: by what they are built from, by what their keys may ask for, and by
// searching everything that they receive, store, log and export.
package privacy
