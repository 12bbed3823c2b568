# Gateways and vaults went on working for a withdrawn tap key

**Found by** an independent test of keys and access.

**How it showed.** After the withdrawal, whoever had the key got other links' samples from the vaults in plaintext, and answers from a gateway that no replica recorded. It could also fill the vaults, in a lane that was never opened.

**Cause.** Only the replicas knew of withdrawals.

**Fix.** Taps pass those of taps' keys inward, and `keys withdraw` tells the site itself. Gateways and vaults save them, and compare them at each start and every second. Replicas now refuse the key's calls too, where they had refused only some of its statements. See [dead keys](../dead-keys.md).

**Cost.** One more call a second from each gateway, and two from each vault. A start takes up to a second longer while a vault or a tap hangs.

**Test.** `TestNoServerWorksForADeadKey` and `TestTheSiteRefusesItsOnlyTapOnceThatIsWithdrawn`, in `test/amendments`.
