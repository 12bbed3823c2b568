# A roster took a new key that its party did not hold (partly open)

**Found by** an independent reading of the roster's commands.

**How it showed.** An edition with the wrong `.pub` file was proposed and enacted. No later edition could be signed.

**Cause.** Unlike an amendment, neither command checked the key.

**Fix.** `propose` takes an operator's key only if `keys new --replacing` made it, or its secret lies beside it. `enact` refuses an office's key other than the one that `keys new --replacing` last made. Both refuse a key that the roster has had.

**What is left.** An office that made its key without `--replacing`, as the released guide allowed, has nothing to compare with, and must read the key that `enact` prints.

**Test.** `TestARosterTakesNoKeyThatItsPartyDidNotMake`, in `test/sites`.
