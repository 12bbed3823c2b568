# A finding's date can move after it was listed (open)

**Found by** the soak.

**How it showed.** An outage's date became 419 ms earlier after two replicas restarted. Near a seal its epoch can change too, so a report that is made again can differ.

**Cause.** A finding is listed once two replicas have measured it, and has the second earliest of their dates. A third measurement can be earlier.

**Fix.** No rule that reads only the measurements can keep a date. Suppose that one did, and call the replicas' measurements a, b, c and d. Any two must give a finding, since one replica may be dead and another lying. More must not change its date. So a and b give the date of all four, and so do c and d. The date from a and b thus equals that from c and d, whatever those say, and so it is a constant. Waiting for three is no better: a, b and c must agree with b, c and d, and one step at a time that again replaces them all. The same holds for anything else that depends on the date, such as whether a period includes the finding.

So only an agreement among the replicas could fix a date. One liar can [stop any agreement](liar-stops-the-audit-for-good.md), and must not be able to hide a finding. The finding would therefore be listed before its date is agreed, and the date could still move once. That was not built. Nor can a reader keep the date that it saw first: the console, a command and a restarted office would then disagree for good.

What can be kept is that no period passes because a finding has left it. That [held for concealment](finding-leaves-its-period.md), and now holds for every finding about a lane that leaves coverage in doubt: `receipt-unproven`, `bypass-unproven` and `tap-silent`. Before, such a period went from unconfirmed to compliant.

**What is left.** The period that concealment leaves goes from not compliant to unconfirmed, and the one that it enters gets it. Keeping both violated would let a liar violate the period after a true finding.

**Cost.** A period that begins within ten seconds after such a finding may be unconfirmed.

**Test.** `TestAPeriodStaysInDoubtOnceItsFindingIsDatedEarlier`, in `standing`. `TestAFindingKeepsTheDateWithWhichItWasListed` is expected to fail.
