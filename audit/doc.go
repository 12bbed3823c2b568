// Package audit holds everything needed to check Tapseal's results without trusting
// any of its machines. It does no I/O and never sees plaintext.
//
// The chain of evidence runs through its types in this order:
//
//   - The [Accord] says who the parties are, which models are declared, and the policy.
//   - A tap appends each [Record] to its lane, and signs the lane's [Head].
//   - Once a record is committed the tap releases the text, with a [Receipt].
//   - A [Seal] cuts every lane at a head. With a majority of cosignatures it is [Published].
//   - The office's [Draw] picks each [Sample], and a [Proof] ties it to a record.
//   - The operator answers with a [Reveal], each checker with a [Vote], and two
//     agreeing votes are the verdict of that [Challenge].
//   - A [Bundle] holds all of this for one epoch, and verifies offline.
//
// docs/formats.md specifies every byte.
package audit
