// Package retention tests, on running processes, that an honest operator can open
// whatever is drawn while its vaults, gateways and taps fail, and what that costs in disk.
package retention
