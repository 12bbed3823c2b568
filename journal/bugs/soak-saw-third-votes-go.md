# A soak saw third votes go

**Open.** In one soak with banded idle work, 37 votes of one checker on one epoch were in an earlier reading, and missing from two later ones. No verdict changed.

The soak is probably wrong. `sawBundle` compares `export`, which leaves out votes that came after the archive, with `challenges`, which has them. The checker's finding of absence counted 45 of the 82 challenges, so the 37 were known seven seconds before the first of those readings.
The replicas' disks were not kept, so a real loss is not ruled out. The soak should ask `challenges` again for any vote that a bundle lacks.
