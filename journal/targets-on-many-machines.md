# The targets on many machines

[Earlier runs](runs-on-many-machines.md) had their generators on the taps' machines, another ledger, and a generator whose collector made half of the gaps.

## The questions

One machine of 32 cores carries about 2,500 paced chats a second, and its nodes share one kernel and one disk. So it cannot answer these.

1. What does the audit add to 40,000 chats a second on 64 links, at 50 tokens a second, and in which stage? What does losing a replica, and then a rack, cost at that load?
   The last run spent 14 ms in a commit with 64 links, and 4 ms with 12. So fewer links would hide what we look for.
2. Can 32 links carry 12,500 requests and 560 MB a second, of which 15% are agents' calls?
3. Does one epoch of 144 million records close with 3,000 matches, over HTTPS, through three faults?
4. Is anything released lost when every machine loses power at once?
