// Package wayout tests that the taps are the only way out of the operator's site (P8),
// and that the audit is no worse for it: taps that die or are overloaded get no honest operator accused (P7), and
// flooding them saves no cheat. The firewall, which needs root, and the floods run on real processes, with TAPSEAL_LONG=1.
package wayout
