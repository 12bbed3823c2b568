# Refusing a large prompt held up a gateway's frames

**How it showed.** A reading of the gateway found it. A frame that refused a prompt of 32 MiB, beside another's output, took 64 to 89 ms, and not under 1. Anybody with a made-up key could cause that.

**The cause.** A tap sends a large prompt's hash with it, but the gateway took that only when it retained the prompt. The frame needs the hash of a refused prompt too, and computed it.

**The fix.** The one function that hashes a request takes the tap's hash, if there is one.

**The test.** `TestAFrameNeverHashesALargePromptItself`, in `internal/operator/retention`.
