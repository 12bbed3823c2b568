# A replaced key still signed dossiers for the office

**Found by** an independent test of many sites.

**How it showed.** Under the latest roster, `verify` said that the office had signed it.

**Cause.** The key came from the file's own edition.

**First fix.** `export` learned of the new key from the register, and `verify` said that the key had been replaced. It still passed the dossier, since editions have no dates, and true older dossiers must verify.

**Fix.** Replicas already kept the latest roster, for their checkers. Each testimony now lists it, and `roster enact` hands a new key's edition to every site at once. `verify` refuses a dossier if two of a site's replicas had, as they testified, an edition that replaces its key. That holds even under an old copy of the roster. It also refuses a replaced key's dossier in which they have some other roster, since a thief with the site's key could push the true one out.

| Not chosen | Why |
|---|---|
| A date in each edition | Released packages could not read such a roster. The operator signs first, so the date would be the proposal's, and true dossiers from before the enactment would fail. It would also compare two parties' clocks. |
| Refusing every dossier under a replaced key | Those that were handed over earlier must verify for ever. |

**What no design removes.** The old key can still sign for evidence that was gathered before a site heard of the edition. That is the same file as a true dossier of that time, and `verify` says that its key has since been replaced. A snapshot has no testimony and no verdict, so `verify` only names its key as replaced.

**Test.** `TestADossierFailsIfItsKeyHadBeenReplaced` and `TestADossierSaysWhenItsKeyHasBeenReplaced`, in `test/sites`.
The first failed without the check of the testimonies.
