# While a retired vault stayed, links that restarted often were down until the epoch ended

**Found by** an independent test of recorded histories.

**How it showed.** With epochs of ten minutes and a vault retiring, three taps restarted until 384 lanes were open. No early seal came, and they got no new lane.

**Cause.** The stay was counted in epochs, so early seals were forbidden during it.

**Fix.** The stay is now [measured by the seals' lengths](retired-vaults-leave-too-soon.md), and early seals are always allowed.

**Cost.** An earlier build would call such a seal premature.

**Test.** `TestLinksThatFlapGetAnEarlySealWhileARetiredVaultStays`, in `internal/replica/rules`.
