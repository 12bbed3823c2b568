// Package retention tests that an honest operator can open whatever is drawn while its vaults, gateways and taps fail,
// and what that costs in disk. The clusters run on a fake clock, except in the long tests that use processes_test.go.
package retention
