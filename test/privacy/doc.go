// Package privacy tests P5 of docs/internals/promises.md: the office and the replicas get only hashes and
// verdicts. It does so in three ways. imports_test.go checks what they are built from, office_test.go
// checks what their keys may ask for, and markers_test.go searches everything that they receive,
// store, log and export.
//
// imports_test.go and binaries_test.go also keep the lab's code out of the production binaries.
package privacy
