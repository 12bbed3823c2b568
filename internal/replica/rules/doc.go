// Package rules decides what may be written to the ledger, and when. It does no I/O, and reads no
// clock and no random numbers, so a test can run a year of epochs in seconds.
//
// The ledger is the small key-value store that the replicas keep consistent with Raft. A [State] is the ledger at one
// revision, and most rules are methods on it. A rule reads the state and returns conditional transactions. Package
// replica gathers each rule's inputs from the disk and the network, and proposes the transactions to Raft.
// docs/glossary.md defines the terms that the whole project shares, such as lane, fact and opening.
//
// A state may be out of date by the time that its transactions are applied. The replica may have been
// paused for an hour, and another may have done the same work meanwhile. Each transaction therefore
// lists, as conditions, whatever it relies on that could have stopped being true. A transaction whose
// conditions fail changes nothing. That is why the rules need no locks and no leader.
//
// An epoch is a period of traffic that is audited as a whole. Every epoch passes through these stages, and none
// reaches a stage before the epoch that precedes it:
//
//	open       taps append records to their lanes
//	sealed     a seal has fixed the epoch's cut                              seal.go
//	published  a majority of replicas has cosigned the seal                  cosign.go
//	drawn      the office has drawn the samples, and the deadline runs       draw.go
//	settled    every challenge has an opening, or is marked as missed        deadline.go, lapse.go
//	frozen     the verdicts are in, and no more votes are taken              verdict.go, archive.go
//	archived   a summary and an evidence bundle have replaced the facts      archive.go
//	forgotten  the records have expired, and the seal has left the ledger    archive.go
//
// Read keys.go first: it lists everything that the ledger holds. Then read clock.go for ledger time, and the files
// above. admit.go checks the facts that other roles submit. gaps.go and receipts.go tell a tap's crash from
// concealment, and coverage.go reads the evidence of when each link was recording. full.go and sweep.go deal with
// full disks, and loss.go with a ledger that has been restored from old copies. saved.go has the evidence that each
// replica keeps outside the ledger, where a liar cannot erase it, and reading.go
// answers readers from that. observer.go, delays.go and incidents.go add to that the
// facts from which readers derive findings.
//
// The files in testdata are commented examples of sealing and deadlines, and run as tests.
package rules
