# Long filler prompts thinned the samples

**Found by** [the design's own account](../draw-by-work.md#left-open).

**How it showed.** Under a declared volume, 75 times the long prompts got 99 samples by work in place of 94. They also took a third from the samples by request and by byte.

**Cause.** Samples by work were a share of a number that grew only with requests and bytes.

**Fix.** Under a declared volume, which `accord assemble` requires, they are added to the others, and grow with the work. An epoch whose work needs more than the ceiling allows is unconfirmed. Epochs under [earlier rules](../rule-sets.md) keep their samples.

Each 192 KiB of long prompts calls for as many samples as a request. So a site of which 15% is agents keeps its number by work. The density of `volume_samples` is three times that. As a default, it would have given a site of only agents nine times its samples at the upgrade, which could stop its links.

**Cost.** Up to a third more samples at such a site, and nearly four times as many at one of only agents. As with other filler, long prompts still thin a draw that is denser than agreed.

**Test.** `TestFillerDoesNotThinTheSamplesByWork`, in `core/wire`.
