# One party could hold two checkers under look-alike names

**Found by** a review of the journal.

**How it showed.** An Armenian o made a second "Norway".

**Cause.** Only some Cyrillic and Greek twins were known.

**Fix.** A word that mixes Latin letters with those of a similar alphabet is refused. Names wholly in Cherokee, Lisu or Coptic still passed, as did 1 for l, so those twins are now known too. No check of names can show that two different ones are two parties.

**Cost.** None.

**Test.** `TestAPartysNameMayNotMixAlphabets`, `TestOnePartyCannotPassForTwoInAnotherAlphabet`.
