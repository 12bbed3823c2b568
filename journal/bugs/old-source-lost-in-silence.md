# An old source could be lost with no alarm

**Found by** testing what [shared text](../shared-text.md) had left.

**How it showed.** On the fake clock, a pack that only a long call still needed rotted on every vault. No vault counted a lost block.

**Cause.** A pack counted as pruned if any one vault might have pruned it, and a vault that had restarted might have pruned anything.

**Fix.** Vaults save their highest floor, and each excuses only its own shard.

**A second fix.** The alarm was still silent if the pack had no end mark, or if a vault's floor had once passed it, as a newly wiped one's may have. Vaults did not know which packs a recipe names.
Now a vault that cannot rebuild such a pack reads the confirmed, unexpired recipes that could name it, oldest first. A source of one has no excuse. Nothing more is stored, and nothing is read while no pack is in doubt.

Two other ways lost. Trusting a wiped vault's own floor would call a pack lost that its old disk had rightly pruned. Refusing each recipe that reaches below a vault's highest floor would not cover a missing end mark.

**Cost.** A vault reads up to 64 recipes a round, so with many the alarm is later. That is why the floors still give it at once where they can.

**Tests.** `TestTheLossOfAnOldSourceRaisesTheAlarm`, and the same `AfterAWipe`. The vaults' simulation demands the alarm for every lost source of a recipe that has an end mark.
Its seeds 3000289 and 3000365 failed whether or not recipes were read, and their alarms were true: a pack that its homes kept had too few shards, even with those that may have been pruned. The check had allowed no alarm once any vault's floor had passed the pack. Now each home's floor excuses only its own shard.
