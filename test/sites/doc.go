// Package sites tests an operator's sites as one: the roster, the register, failover, and amending them all.
package sites
