# A withdrawn tap key could still convict, and a restore brought it back

**Found by** two independent readings of [the withdrawal](stolen-taps-key.md).

**How it showed.** On the fake clock, a withdrawn key posted rubbish as the opening of another link's sample, which ended as reveal-missed. Replicas that were restored to just before a withdrawal let the key serve again. The tap logged its refusal four times a second, and `status` did not name the cause.

**Cause.** Only lanes and receipts asked about withdrawals, and no office or checker kept a copy of one.

**Fix.** Replicas take neither a reveal nor a standby from such a key, and withdrawals are among the facts that are handed back after a restore. The tap logs a reason once. `status` names a withdrawn key, and says of a replica that only waits for reveals that it is sound.

**Cost.** Vaults must use another tap. A site's only tap therefore stops the audit until its key is replaced. A cheat gains the delay that it could get by switching that tap off, serves nothing meanwhile, and is then convicted as before.

An independent test of the tools then found another way back: a successor accord copied the withdrawn key. Now whoever signs or passes on a withdrawal keeps a note of it: `loss declare` gives that tap a key that nobody holds, and `loss accept` refuses the old one. On the fake clock, a key that an amendment had replaced could also convict until that amendment's epoch, by a false receipt for a true record's place. It now counts as withdrawn at once, which gives a cheat no more than withdrawing it would.

**Test.** `TestASuccessorBringsNoWithdrawnKeyBack`; and `TestAReplacedTapKeyConvictsNobodyEvenBeforeItsEpoch`, `TestAWithdrawnKeyNeitherOpensASampleNorGivesOneUp`, `TestARestoreUndoesNoWithdrawal` and `TestAWithdrawalSavesNoCheatAndIsSaidOnce`, in `test/restarts`.
