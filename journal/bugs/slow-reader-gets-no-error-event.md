# A client that was far behind its stream was disconnected with no error event

**Found by** an independent test of the tap.

**How it showed.** A program handled ten chunks a second of a long answer that came ten times as fast. Once about a megabyte was waiting in the kernel, the tap closed the connection. The stream had no error event, and no receipt for its last text.

**Cause.** A write that the kernel did not take within 10 s ended the connection, so that nobody can tie up a tap by not reading. The event and the receipt would have to queue behind that very write.

**Fix.** The tap waits for up to an hour. We had feared that a few such clients could then fill a link. So it waits only while nobody needs what they hold: it has half its places for calls and its room for requests, and a quarter of that for answers.

Once 256 KiB wait, further text stays unencoded in the call, and joins the first piece that comes after the client has caught up, or the last. That piece's receipt covers it, so no new record is needed. With half of the memory for answers in use, a slow reader is cut instead, and its receipt and error event wait for it.

**What is left.** A full tap disconnects such a client after 10 s, since no event can overtake the unread bytes. Its body then breaks off with an error. The tests of that disconnection now run on a full server.

**Cost.** A stopped client holds about 256 KiB, its answer's text and its kernel buffers, and can make a drain take its whole time.

**Tests.** `slow_test.go` in `core/api`, and `TestAClientThatPausesGetsAllItsTextWithReceipts` in `test/link`.
