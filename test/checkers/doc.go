// Package checkers tests draws and verdicts on whole clusters, while checkers, replayers and the office
// die, pause, slow down and lie. Set TAPSEAL_LONG=1 for the full sizes.
//
// Read cluster_test.go first, for the helpers. checker_test.go covers verdicts, office_test.go covers
// draws, and openings_test.go covers what large requests cost the audit. Those run on a fake clock.
// processes_test.go measures speed and memory on real processes, and needs idle cores. Comments cite the
// promises of docs/internals/promises.md by number, such as P1.
package checkers
