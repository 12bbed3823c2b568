# A lane that was fenced during a seal gave no finding

**Found by** a test that failed now and then.

**How it showed.** With `restart_budget=0`, one replica down and a tap dead, the finding never came.

**Cause.** Two of three reports had the fence. The next seal took the lane for one that had ended earlier, and kept it.

**Fix.** With a budget of 0, every fenced lane with records is closed at once.

**Cost.** None.

**Test.** `TestALaneThatIsFencedDuringASealIsStillOverABudgetOfNone`, in `internal/replica/rules`.
