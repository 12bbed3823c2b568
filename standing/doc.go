// Package standing turns verified evidence into the office's overall judgement of a period, the [Standing]. It has the
// statistics, and the four claims: about answers, coverage, compute and channels. It does no I/O.
//
// Start at [Assess], in standing.go.
package standing
