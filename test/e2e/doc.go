// Package e2e tests the whole job from outside: serving, committing, sealing, drawing, revealing, replaying
// and judging. The tests of the command line, of signals and of the short HTTP path run on real processes.
//
// Read audit_test.go first, for the main path. client_test.go covers the HTTP API, evidence_test.go
// offline verification, intruder_test.go and flood_test.go hostile peers, and up_test.go the
// supervisor. Comments cite the promises of docs/internals/promises.md by number, such as P1.
package e2e
