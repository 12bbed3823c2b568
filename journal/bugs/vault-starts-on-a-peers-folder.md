# A vault started on a copy of another vault's folder

**Found by** independent tests of the parties' tools, and of suspected losses.

**How it showed.** The vault repaired itself, and no harm was seen. But the copy did not count as a lost disk, and the changelog promised a refusal.

**Cause.** A folder named its accord, and not its vault.

**Fix.** It names both, and a vault refuses another's before it changes any file. A folder of an earlier build goes to the first vault that starts on it.

**Cost.** One more empty file.

**Test.** `TestAVaultRefusesAPeersFolder`, in `internal/operator/vault`.
