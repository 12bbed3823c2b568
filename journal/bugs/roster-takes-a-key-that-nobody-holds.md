# A roster took a new key that its party did not hold

**Found by** an independent reading of the roster's commands.

**How it showed.** An edition with the wrong `.pub` file was proposed and enacted. No later edition could be signed.

**Cause.** Unlike an amendment, neither command checked the key.

**Fix.** `propose` takes an operator's key only if `keys new --replacing` made it, or its secret lies beside it. `enact` refuses an office's key other than the one that `keys new --replacing` last made. Both refuse a key that the roster has had.

At first, an office that had made its key without `--replacing`, as the released guide allowed, had nothing to compare with. It must now name the new secret key with `--new-key`, and `enact` otherwise refuses.

**Test.** `TestARosterTakesNoKeyThatItsPartyDidNotMake` and `TestAnOfficeThatHasMadeNoNewKeyEnactsNone`, in `test/sites`.
