# A fresh attack on facts and certificates

[The new ledger](certificates.md) was read afresh for the checks that it needs, and each that seemed to be missing got a test. The slots held. Six holes were around them. Each test failed before its fix; most are in [`attacks_test.go`](../internal/replica/attacks_test.go).

## What broke

| Attack | Effect | Fix |
|---|---|---|
| The liar keeps a tap's reveals to itself, and lists them without the votes for a mismatch | Readers preferred its bundle, which had the most facts. They showed no mismatch and no trouble, for as long as the epoch stayed unsettled, which the liar decides | Failures, votes and reveals are compared apart, and a count must reach what two replicas claim of each |
| After one amendment, the liar archives a bundle with a second that both parties signed and nobody certified | Once another second amendment was certified, the epoch's only evidence never verified again. With no amendments in it, it did not verify from the first terms. It could also come in chunks so small that the certificate could not be copied | An endorser requires exactly the certified amendments, and whole chunks |
| No liar: the file of facts loses its end, by damage or a write that is cut short | A sync wrote records of 256 entries, so half of a change could survive. Catching up skips facts that are there, and so never mended the index. The replica panicked | One record for each sync |
| The liar once tells the office that some waiting epochs are drawn | The office accepted the latest, and offered only that draw for ever, also after a restart and with the liar gone | It goes back along the roots to the first epoch without a draw |
| The liar answers each call for an opening with a size that is too large | A checker stayed with it, since that counts as an answer, and never voted. It would be called absent | A wrong size makes it ask another |
| The liar signs new versions of its old watches as fast as they can be verified | With 20,480 watches, two weeks' quota, honest replicas' listings did not end: 6 reads of 6 failed after 3 to 5 s | Each revision delays its signer's next page by 5 ms. The same reads take 2 to 4 ms |

The last was measured in one process, on a busy machine. Pinning a listing to one snapshot would end it too, but not within a read's 3 s once there is a year of watches.

One record for each sync has a price: damage to a file's first record now loses the whole file, where it used to lose the rest. The replica counts as wiped either way.

## What did not break

These were followed through the code, and not run.

- **Two certificates for a slot.** A seal's cosignature names no slot, but its root covers the accord's version, which does. The cosigned endorsement of a seal stays among a replica's own notes.
- **A value that Raft has forgotten and takes again.** By then a majority has the certificate, and refuses to cosign.
- **A false miss.** Lapses never expire, but each stands for a whole deadline, and a tap holds an opening until a majority shows its reveal.
- **Sweeping an endorsed opening,** also through the endorser's memo. Its slot is decided first.
- **Early pruning.** Taps take a majority's word, and cosigners sync their notes before a certificate can exist.
- **A concealment finding from an old receipt.** Reports leave out closed and forgotten lanes.
- **A false loss of history, hurried time, and a draw's times.** The last can only hurry a vault.
- **Holes among the seals** of a wiped or lagging replica. The expired epoch follows from the seals that it has.

## What is left

- A reader's count of reveals can include some that a tap signed and nobody certified. No verdict or claim rests on it.
- An exported bundle may be the liar's copy, with an amendment that is not certified, or without one that is. Its verdicts are right, but it may later fail to verify, and must then be exported again.
- A liar's messages, of up to 64 MB each, cost memory that nothing bounds in total.
