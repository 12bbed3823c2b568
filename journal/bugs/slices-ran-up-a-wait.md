# A link that carried large prompts then stood still

**How it showed.** At 1,875 agents' calls a second on eight links, the first token of the chats among them took 145 to 325 ms at p99. The request log put nearly all of that between the busiest tap and its gateway, while frames were retained in 10 to 23 ms at p99.

**The cause.** A tap spaces its messages to a gateway by 500 µs on average. Each slice of a large prompt counted as a message, but did not wait. So above 2,000 slices a second, or 130 MB, the time of the next batch ran ahead without limit, and when the slices ran out the link slept until then. We first suspected the gateway's receiving goroutine, and its faults on new pages.

**The fix.** The next batch is never due more than one interval after the last message. It costs nothing, and that p99 is now 25 to 31.

**The test.** `TestAChatDoesNotWaitForTheSlicesThatWentBeforeIt`, in `test/link`. Without the fix a chat takes 108 ms to reach the gateway, after 15 MiB of prompts.
