// Package e2e tests the whole job from outside, on clusters of real processes: serving, committing,
// sealing, drawing, revealing, replaying and judging.
//
// Read audit_test.go first, for the main path. client_test.go covers the HTTP API, evidence_test.go
// offline verification, intruder_test.go and flood_test.go hostile peers, and up_test.go the
// supervisor. Comments cite the promises of docs/promises.md by number, such as P1.
package e2e
