// Package replicas tests, on real processes under load, that commitments and roots survive every
// failure of the replicas, and that a tap's crash is told apart from concealment.
//
// Read cluster_test.go first, for the checks that all the tests share, and then replica_test.go.
// Comments cite the promises of docs/promises.md by number, such as P1.
//
// Most of the tests run only with TAPSEAL_LONG=1. Those that partition the network or fill a disk also
// need root, nft and setpriv, and run in network and mount namespaces of their own.
package replicas
