# A vault that lacked the retention key in use said that it was ready

**Found by** independent tests of the vaults, and of upgrades and restores.

**How it showed.** Vaults were restarted in turn with a wrong key file, each once the last was ready. In the end none could decrypt the stored data, and `status` had named none.

**Cause.** Only the gateways compared keys, and only their logs said so.

**Fix.** Each [extent](vault-loss-unreported.md) names its key, and a gateway that other vaults accept names its own. A vault that lacks either is not ready, says why, and counts as holding nothing.

**Cost.** A field in the protocol between gateway and vault.

**Test.** `TestAVaultThatLacksAKeyInUseIsNeverReady`, in `test/retention`.
