# A lying replica could keep withdrawn weights in service

**Found by** a reading of the limits.

**How it showed.** One replica told a tap that no more epochs were sealed. The tap went on serving a model that an amendment had withdrawn, and checkers call such answers matches.

**Cause.** The tap took one replica's word for the last sealed epoch, and kept asking the one that had answered last.

**Fix.** It asks a majority, and takes the second highest figure, which one liar can neither raise nor lower. Without a majority's word it [refuses a model that is about to change](paused-tap-served-a-withdrawn-model.md), whatever seal it started from. It turns to another replica if one holds a seal back. Checkers still accept old weights, since an honest answer can span the change.

**Cost.** Each tap asks every replica for its status once a second, and not just one.

**Test.** `TestALyingReplicaCannotKeepAWithdrawnModelInService`, in `test/amendments`.
