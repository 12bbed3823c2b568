# One client's long prompts or answers filled the replicas, and stopped every link

**Found by** a test of the documented limits.

**How it showed.** Replays were slow, and one client sent long prompts, or asked for long answers. Their openings filled the replicas' disks, and everybody's requests got 503.

**Cause.** Nothing related what the taps took to the room for its openings.

**Fix.** A replica divides the room that it has beyond one and a half reserves, and tells the taps in its answers to their standbys.

- Half is for the samples of the epochs that can be opened at once. That gives an ordinary size of opening, of which any number fit. It is at least 32 KiB.
- The taps share the other half. Each charges a client for what its exchanges have beyond that size, and [shares out](../sharing-room.md) its part.

A limit on length alone would have refused one long prompt on a disk with room for many. A count alone would have refused busy agents, of whose calls only a few are drawn.

A tap cannot know an answer's length beforehand, and most clients set no limit. So an answer is charged when it ends, and it is that client's next request which is refused, unless its `max_tokens` keeps it within the ordinary size.

**The first fix** had one ration for a whole link, and counted no answers. [An absent office](absent-office-refuses-long-prompts.md) never renewed it.

**Cost.** With 250 samples and 10 GB free, nothing is refused while the audit keeps up. With under 1.5 GiB free, all prompts over 32 KiB are, whoever sends them. The limits are estimates: samples may grow, follow-ups open old prompts, and a client can open many long answers before the first is charged.

**Test.** `TestOneClientsLargeOpeningsKeepNoOtherClientOut`, `TestOneClientsLongAnswersKeepNoOtherClientOut`, `TestAClientIsChargedForItsAnswersOpenings` and `TestABurstOfLongPromptsIsServedAsFarAsItsOpeningsFit`.
