// Package evidence has everything that is needed to check an inspection's results without trusting any of the machines
// that produced them. It does no I/O and never sees users' text.
//
// Package wire has the first links of the chain, from the accord to the draw and the reveal. This package has the rest:
//
//   - Three checkers run the model again on each revealed sample, and each casts a [Vote]. Two votes that agree are the
//     verdict of that [Challenge], once the replicas have certified them.
//   - A [Bundle] holds all of this for one epoch, and can be verified offline. A [Summary] counts it.
//   - A [Timesheet] and a [ProbeReport] say whether the links were being recorded.
//   - A [Finding] is anything else that went wrong. Each reader derives it from signed facts.
//
// Package standing turns these into the office's overall judgement.
//
// To check an epoch, decode its bundle with [wire.Unmarshal] and call [Bundle.Verify]. Decoding never checks a signature.
//
// Start reading the source at bundle.go. In the repository, docs/spec/formats.md specifies every byte, and
// docs/glossary.md defines the terms.
package evidence
