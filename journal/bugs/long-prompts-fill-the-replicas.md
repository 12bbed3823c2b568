# One client's long prompts filled the replicas, and stopped every link

**Found by** a test of the documented limits.

**How it showed.** Replays were slow, and one client sent long prompts. Their openings filled the replicas' disks, and everybody's requests got 503.

**Cause.** Nothing related what the taps took to the room for its openings. A gateway cannot do that, since a request that it refuses has a record, and may be drawn too.

**Fix.** A replica divides the room that it has beyond one and a half reserves, and tells the taps in its answers to their standbys.

- Half is for the samples of the unsettled epochs and the open one. That gives a length of prompt of which any number fit.
- The taps share the other half, for longer prompts. Each counts those until another epoch is settled.

A tap answers 429 to a prompt for which no majority has room. It always takes those of up to 32 KiB. A limit on length alone would have refused one long prompt on a disk with room for many. A count alone would have refused busy agents, of whose calls only a few are drawn.

**Cost.** With 250 samples and 10 GB free, no prompt is refused while the audit keeps up. With under 1.5 GiB free, all over 32 KiB are, whoever sends them. The limits are estimates: samples may grow, and follow-ups open old prompts.

**A check of the fix** found that it also refused checkers' long probes, with no excuse, so that an honest link's coverage was unconfirmed. The tap now counts these refusals with those for its quota, which excuse probes. They do so only in proportion to all requests, so probes over 32 KiB can still fail while room is short.

**What is left.** Long answers also make large openings, and a tap cannot know an answer's length beforehand. Most clients set no limit, so refusing by that would refuse nearly all. `TestOneClientsLongAnswersKeepNoOtherClientOut` shows it.

**Test.** `TestOneClientsLargeOpeningsKeepNoOtherClientOut`, and `TestABurstOfLongPromptsIsServedAsFarAsItsOpeningsFit`.
