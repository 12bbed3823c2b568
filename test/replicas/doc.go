// Package replicas tests, on running processes under load, that commitments and roots survive
// every failure of the replicas, and that a tap's crash is told from hiding.
//
// Most of it runs only with TAPSEAL_LONG=1. Cutting the network and filling a disk also need root,
// nft and setpriv; the tests then run in network and mount namespaces of their own.
package replicas
