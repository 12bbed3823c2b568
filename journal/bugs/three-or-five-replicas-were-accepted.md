# An accord could be deployed with three or five replicas

**Found by** reading the limits against the README.

**How it showed.** With those sizes one lying replica can change the evidence, which the README's promise rules out with no such condition.

**Cause.** Two majorities of three or five may share only the liar. The sizes were allowed because many tests use them.

**Fix.** `accord assemble` refuses them. So does `accord check`, which every party runs before it agrees, unless the accord declares the lab's stand-in.

**Cost.** A deployment needs four or six replicas. An accord that has three or five still runs.

**Test.** `TestPartiesDeployWithoutSharingSecrets`.
