// Package audit defines Tapseal's signed statements and the rules for verifying them. It has everything
// that is needed to check an inspection's results without trusting any of the machines that produced
// them. The package does no I/O and never sees users' text.
//
// The inspection checks that an operator's cluster ran only the models that it declared. The chain of
// evidence runs through these types, in this order:
//
//   - The [Accord] is the agreement between the operator and the inspectors' office. It lists every
//     node's key, the declared models and the [Policy].
//   - A tap is a sealed box between the operator and its customers. It appends a [Record] with the hash
//     of each batch of output to its lane, an append-only Merkle log, and signs the lane's [Head].
//   - Once a majority of replicas has stored the record, the tap releases the text to the customer,
//     with a [Receipt].
//   - A [Seal] ends an epoch by fixing the head of every lane, at the highest that a majority of replicas
//     gave in a [HeadReport] each. Once a majority has cosigned it, the seal is [Published].
//   - The office's [Draw] picks each [Sample] of the epoch at random, and a [Proof] shows which record
//     holds the sample.
//   - The operator answers each sample with a [Reveal]. Three checkers run the model again, and each
//     casts a [Vote]. Two votes that agree are the verdict of that [Challenge].
//   - A [Bundle] holds all of this for one epoch, and can be verified offline.
//   - [Assess] turns the verdicts and each [Finding] into the office's overall judgement, the
//     [Standing].
//
// An accord may set two further terms. [Compute] declares the operator's accelerators, so that a [ComputeClaim] can
// bound the time that they had for other work. A [Schedule] has taps release answers on their own clocks, so that a
// [ChannelsClaim] can say whether the operator's stalls and cuts stayed within their budget.
//
// To check an epoch, decode its bundle with [Unmarshal] and call [Bundle.Verify]. Decoding never checks
// a signature: every [Statement] has a Verify method for that.
//
// Start reading the source at statement.go and bundle.go. In the repository, docs/spec/formats.md specifies
// every byte, and docs/glossary.md defines the terms.
package audit
