// Package replicas tests, on whole clusters under load, that commitments and roots survive every
// failure of the replicas, and that a tap's crash is told apart from concealment.
//
// Read roots_test.go and cluster_test.go first, for the checks that all the tests share, and then replica_test.go.
// Comments cite the promises of docs/internals/promises.md by number, such as P1.
//
// Most tests run on the fake clock. Those that call startReal run real processes, and only with TAPSEAL_LONG=1. If
// they partition the network or fill a disk, they also need root, nft and setpriv, and run in namespaces of their own.
package replicas
