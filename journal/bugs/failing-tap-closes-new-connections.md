# A failing tap closed new connections before their first request

**Found by** an independent check of recorded histories.

**How it showed.** About 14 of 470 new HTTP/2 connections got neither a response nor GOAWAY, if their preface took 0.15 s.

**Cause.** A connection is HTTP/1.1 until its preface comes, and so was taken for an idle one.

**Fix.** One that has chosen HTTP/2 is left until it speaks. Any other gets 3 s for its first request.

**Test.** `TestAFailingServerAnswersANewConnectionsFirstRequest`.
