// Package checkers tests the draw and the verdicts on real processes, while checkers,
// replayers and the office die, pause, crawl and lie. Set TAPSEAL_LONG=1 for the full sizes.
package checkers
