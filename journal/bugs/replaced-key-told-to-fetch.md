# A node with a new key was told to fetch the accord, which it could not

**Cause.** The replicas refuse the old key, and the old accord does not name the new one. So `accord fetch` failed, with
the advice to run `accord fetch`. `propose` also said that the node would exit, but nobody tells it of the amendment.

**Fix.** The error says to copy the accord from a host that still works, and `propose` says that the node stops working.

**Test.** `TestAWrongAccordAndAReplacedKeyAreNamedAsSuch`.
