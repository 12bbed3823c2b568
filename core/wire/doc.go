// Package wire defines the signed statements that a tap writes or acts on, and the rules for verifying them. It does no
// I/O and never sees users' text. The chain of evidence runs through these types, in this order:
//
//   - The [Accord] is the agreement between the operator and the inspectors' office. It lists every
//     node's key, the declared models and the [Policy].
//   - A tap appends a [Record] with the hash of each batch of output to its lane, an append-only Merkle log, and
//     signs the lane's [Head].
//   - Once a majority of replicas has stored the record, the tap releases the text to the customer, with a [Receipt].
//   - A [Seal] ends an epoch by fixing the head of every lane. Once a majority has cosigned it, the seal is [Published].
//   - A [Draw] picks each [Sample] of the epoch at random, and a [Proof] shows which record holds the sample.
//   - The operator answers each sample through a tap, which signs a [Reveal].
//
// Decoding never checks a signature: every [Statement] has a Verify method for that. Start reading at statement.go and
// lane.go. In the repository, docs/spec/formats.md specifies every byte.
package wire
