# Huge prompts that got no answer were stored far beyond their allowance

**Found by** an independent test of retention.

**How it showed.** A stranger sent two prompts of 20 MB at a time, and all got 400. In 80 s the vaults stored 91 MB of them, where 15 to 17 were allowed.

**Cause.** Any prompt was stored while the allowance was not in debt, and a debt beyond 4 MiB was forgiven.

**Fix.** No debt is forgiven. A prompt larger than the whole allowance is stored only once its answer begins, unless its key's credit covers it. Waste that a key's credit covers no longer counts against the allowance too, or an overload would leave a debt for hours.

**Cost.** A new key's first prompt of over 4 MiB waits for the vaults after the engine, and not beside it. Smaller prompts that arrive together can still overdraw the allowance once, and it is then paid back.

**Test.** `TestNoOneClientFillsTheVaults`, with a stranger's huge prompts.
