# A report that ended on 9999-12-31 was an empty success

**Found by** an independent test of the office.

**How it showed.** The API answered 200 with no body.

**Cause.** The period ended in the year 10000, which JSON cannot hold, and the status had been sent before the encoding failed.

**Fix.** A period's ends are kept within the years 0 to 9999, and every answer is encoded before its status is sent.

**Cost.** None.

**Test.** `TestAReportCanEndOnAnyDate`.
