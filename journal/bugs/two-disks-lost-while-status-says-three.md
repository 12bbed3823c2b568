# Two lost disks lost confirmed text while `status` said three, and ruined later answers too

**Found by** an independent test of suspected losses.

**How it showed.** A gateway was cut off from two vaults. Just after ten answers, `status` said that three vaults could be lost. Two were, and 51 to 65 of 100 reveals were missed, most of them of answers that came afterwards.

**Cause.** A vault counted as holding everything until its next round of repair. A block needs the earlier blocks of its segment, and a segment went on after its vaults had lost their disks, as did long answers.

**Fix.** `status` and `accord propose` count a vault only once it has finished a round that began after the question, under the latest list of vaults. `/readyz` says that its figure leaves out the last seconds.
A gateway ends a segment once two of its vaults' streams have broken, and drops a connection of which a vault says that blocks are lost.

**Cost.** `status` takes up to a second longer, and up to seven if a vault hangs. A loss cuts the answers that are under way on its connection.

**Test.** `TestTheMarginThatStatusGivesCoversTheNewestWrites`, `TestAnAnswerWhoseBeginningIsLostIsCut` and `TestVaultsThatHaveNotHeardOfARetirementDoNotVouchForTheNext`, in `test/retention`. `TestWhatIsConfirmedAfterALossDoesNotDependOnWhatWasLost`, in `internal/operator/vault`.
