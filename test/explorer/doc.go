// Package explorer looks for broken promises by itself. It runs clusters on a fake clock (package bubble), and mixes
// faults with everything that an administrator may do, under load. The soak's checker (package promises) holds what
// the clients and the readers are told to P1 to P7. After the faults the cluster must recover with no help.
//
//	go test ./test/explorer                          # a few seeds
//	go test ./test/explorer -seeds 500-599 -timeout 0 # any range, so that machines can share the work
//
// A seed chooses the cluster's shape, a few kinds of fault and of administration, the roles to strike most, and the timing. Using
// only a few of each at once makes long runs of one kind likely, such as four vaults replaced while a gateway is away.
// Keys and the order of goroutines are not seeded, so a seed that failed may need a few runs to fail again: use -count.
//
// liar_test.go has runs of another kind, for P9: there is no fault, but one replica lies in its messages.
// In those of successor_test.go, the hosts switch to a successor accord.
// Those of streams_test.go add outside engines that die, and drains of the default length. restores_test.go, leases_test.go,
// room_test.go, bodies_test.go and late_test.go each put one mechanism under strain during the storm.
//
// Read explorer_test.go first. faults_test.go, vaults_test.go and admin_test.go have the actions, and watch_test.go the checks.
package explorer
