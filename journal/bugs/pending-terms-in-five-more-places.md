# Terms that were not yet in force were used in five more places

**Found by** deciding, at each use of an accord's nodes or policy, [which terms it means](../signers.md).

**How it showed.** As soon as an amendment was enacted, even one for months ahead:

| If it would | Then at once |
|---|---|
| retire an office | That office could file no statement of a case. `status`, `standing` and reports no longer asked it whether a witness had seen another history. |
| retire a tap | Checkers did not notice a proxy in front of it that drops the tap's header. `status` did not say that its key was withdrawn. |
| change the rate of probes | Probes took the size that the new terms allow, which can make them easier to tell from customers' requests. |

**Cause.** Each read the latest terms.

**Fix.** The first four ask the directory, which has retiring nodes. Probes are made for the terms of the open epoch.

**Test.** `TestNodesThatAreDueToRetireStillCount`, `TestAnOfficeThatIsDueToRetireIsStillAskedAboutItsWitnesses` and `TestProbesKeepTheirSizeUntilNewTermsAreInForce`.
