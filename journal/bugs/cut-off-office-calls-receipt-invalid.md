# An office that was cut off called true receipts invalid

**Found by** an independent test of the users' tools.

**How it showed.** A tap's key was replaced while the office reached no replica. `receipt verify --console` called the new key's receipts `invalid`, and a complaint was told that no tap had signed them.

**Cause.** [The office caught up once](wiped-office-calls-receipt-invalid.md), at its start, and ever after passed its accord off as the latest. The page `/receipt` had the same fault if it was loaded before the amendment. So had the command, for lines that came while it ran, and with `--dir` if the replica that it asked was behind.

**Fix.** Before it hands out the accord, or calls a release unsigned, the office asks a majority of the replicas again. If they do not answer, it marks the accord as `stale`, and refuses to judge the release. A saved exchange with an unknown key is called forged only after such a question has been answered. Otherwise the command says `unproven`, and the page says that it has not checked.

**Cost.** A fetch of the accord takes a round of calls, of which there are at most twenty a second. It takes five seconds while no majority answers. A live answer under an unknown key is still withheld as invalid, since it cannot be verified.

**Test.** `TestAnOfficeThatIsCutOffCallsNoNewKeyForged`, in `test/console`, and `TestAnUnknownKeyIsAForgeryOnlyIfTheOfficeHasEveryAmendment`, in `test/clients`.
