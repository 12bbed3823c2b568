# A lying replica's false bundles stopped every link on nearly full disks

**Found by** a test of the documented limits.

**How it showed.** A liar stored blobs as bundles on disks with little more than their reserve free. The other replicas then refused the taps' records, until later epochs were archived.

**Cause.** Bundles may use the reserve, since storing one frees room. A false one cannot be told from a true one until its epoch is archived. Yet it counted as if ordinary work had reached the reserve.

**Fix.** Bundles that no certificate names count as part of the reserve. A replica's unnamed bundles already could take no more than they leave, so the rest of the reserve stays for the audit.

**Cost.** A replica with less than its reserve free lists its bundles each time that it measures its disk.

**Test.** `TestALiarsFalseBundlesStopNoLinkOnNearlyFullDisks`.
