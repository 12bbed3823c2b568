# A client that is far behind its stream is disconnected with no error event (open)

**Found by** an independent test of the tap.

**How it showed.** A program handled ten chunks a second of a long answer that came ten times as fast. Once about a megabyte was waiting in the kernel, the tap closed the connection. The stream had no error event, and no receipt for its last text.

**Cause.** A write that the kernel does not take within 10 s ends the connection, so that nobody can tie up a tap by not reading. The event and the receipt would have to queue behind that very write.

**Fix.** In part. Receipts no longer fill that buffer, [for plain clients](receipts-cut-slow-readers.md) or [in Python](python-cuts-slow-readers.md), and the packages for Go and JavaScript read ahead.

To deliver the event, the tap would have to keep the call and its memory until the client had read all that comes before it, which here takes many minutes. It could wait for as long as the client makes progress, but a trickle would then hold a call for hours, and a few such clients could fill a link. So we did not build that.

No answer is wrong. In HTTP/1.1 and HTTP/2 the body breaks off with an error, which libraries raise. In HTTP/1.0 only the missing last event shows it, as after a tap's crash. The three packages pass on no text without a receipt. All that the client got had been committed, and can be sampled.

**Cost.** None.

**Test.** `TestAClientThatIsDisconnectedCannotTakeItsStreamForWhole`, in `core/api`. `TestAClientThatIsDisconnectedGetsAnErrorEvent` is expected to fail.
