# A stranger with no key filled the vaults, and stopped every link

**Found by** an independent test under stress.

**How it showed.** Prompts of 800 KB with a wrong key went to one link, one at a time. Each got 401. The vaults filled, and the other link refused 98 to 100% of its calls until the `hold` was over.

**Cause.** A request is retained before an engine has seen its key, and nothing counted whose bytes the vaults held.

**Fix.** Gateways [share out the vaults' room](../sharing-room.md) among keys and links. Once prompts with no output have used a small allowance, a key without credit has its prompts stored only if their answers begin.

**Cost.** A site whose traffic all bears one key can use four fifths of its vaults. While the allowance is spent, a new key's first token waits for one more write. The vaults' acknowledgements have a new field.

**Test.** `TestNoOneClientFillsTheVaults`, `TestAClientIsNotChargedForTextThatItRepeats` and `TestPromptsThatAreStoredLateAreOpened`.
