// Package wayout tests, on clusters of real processes, that the taps are the only way out of the operator's site (P8),
// and that the audit is no worse for it: taps that die or are overloaded get no honest operator accused (P7), and
// flooding them saves no cheat. Set TAPSEAL_LONG=1 for the firewall, which needs root, and for the loads.
package wayout
