# Answers under way could fill the vaults, and the operator was blamed

**Found by** an independent test of the vaults.

**How it showed.** 300 long streams went on after new requests were being refused, until every vault was full. All streams were cut, the other link answered 503, and the operator got a finding over its budget.

**Cause.** Nothing ended an answer when its space ran out. A full vault broke its stream from the gateway, which could not tell that from a dead vault.

**Fix.** A vault says when about half of its reserve is gone. The gateway then ends the answers under way, while their endings can still be stored, with a reason that is counted as the input's. A vault that is full counts as overloaded, and one whose disk refuses writes as failed.

**Cost.** Answers are cut with an eighth of a small vault still free, or 1 GiB of a large one. A stream that is cut so ends with `rejected_by_engine`, as it does when an engine runs out of room. The vaults' acknowledgements have a new field.

**Test.** `TestAnswersThatFillTheVaultsCountAgainstNobody`.
