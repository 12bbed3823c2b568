// Package deploy tests what the engineers who run a cluster do.
//
// parties_test.go makes keys and assembles an accord as docs/operate/deploy.md says, and is the file to
// read first. amend_test.go, missed_test.go and vaults_test.go amend the accord of a running cluster.
// restart_test.go restarts every node under load, behind a load balancer and with none,
// watch_test.go covers monitoring and the files in deploy/, and clients_test.go runs other people's clients.
// Comments cite the promises of docs/internals/promises.md by number, such as P1.
package deploy
