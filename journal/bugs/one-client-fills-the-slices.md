# One client could fill a tap's queue for large requests

**Found by** a reading of the limits on floods.

**How it showed.** By the code: on a slow link to its gateway, others' large requests got 429.

**Cause.** The queue's 128 MiB went to whoever came first. Medium prompts also counted against the room for huge ones.

**Fix.** An address with many open bytes leaves 8 MiB, and such a key 16. Only huge prompts count against their own limit.

**Cost.** One key can queue 80 MiB of huge prompts, from 96.

**Test.** `TestOneClientsPromptsLeaveRoomOnTheLinkForAnothersLargest`.
