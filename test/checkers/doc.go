// Package checkers tests draws and verdicts on clusters of real processes, while checkers, replayers
// and the office die, pause, slow down and lie. Set TAPSEAL_LONG=1 for the full sizes, some of which
// measure time and so need idle cores.
//
// Read cluster_test.go first, for the helpers. checker_test.go covers verdicts, office_test.go covers
// draws, and openings_test.go covers what large requests cost the audit. Comments cite the promises of
// docs/promises.md by number, such as P1.
package checkers
