# A tap's bare word of a loss left coverage unconfirmed

**Found by** a review of what the documents called limits.

**How it showed.** Before its first lane, or just after a cold start, a tap's key said that the replicas lacked its records. That gave `records-lost`, though no disk had gone back.

**Cause.** Nothing else could show a restore within the open epoch, so the replicas believed it.

**Fix.** Only a replica's own [bookmark](../bookmarks.md) gives that finding. A tap's word still gets it a new lane. The price is that an honest tap which cannot read its own records is not believed either, about a restore of under a second.

**Test.** `TestATapsWordAloneEndsNoAccordAndGivesNoFinding` failed without it. It used to require the finding. The explorer's lying tap is no longer excused, and also makes up a bookmark.
