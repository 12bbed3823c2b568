# A wrong key with a long prompt got 400, and not 401

**Found by** a test of faults under load, with prompts of 6 MB.

**How it showed.** llama.cpp refused the key by the headers, and hung up during the upload. The gateway logged a failed exchange, asked the server for its known answers, and told the client that its request was rejected. So anybody with no key could have a server checked again and again.

**Cause.** Go's HTTP client reports that it failed to write, and drops the response that has already come.

**Fix.** A request's connection discards what the server no longer takes. The response, or the lack of one, then decides.

**Test.** `TestARefusalThatComesDuringALongUploadIsRead`.
