# A tap showed the operator which connection had been a probe

**Found by** an independent test of the standing.

**How it showed.** The operator took one connection at a time through a proxy, and then looked at a stream of its own. After a probe, that had interim receipts. 12 of its 14 guesses were checkers' keys.

**Cause.** A checker attested that it had seen a proxy, and the tap acted on that. A checker also asked the tap about its keys only after a probe had seen an unsigned connection, and the tap then read a file of the operator's.

**Fix.** The tap's own `--proxy-cert` decides, and the attestation is gone. Checkers ask at a fixed pace about a fixed number of keys, and the tap reads its file on its own clock. [The options](../what-flows-inward.md).

**Test.** `TestRunsThatDifferOnlyInTheirProbesLookTheSameToTheOperator` and `TestEachTapIsAskedAsMuchWhateverProbesHaveSeen`.
