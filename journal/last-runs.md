# The targets at full length

[The first runs](targets-on-many-machines.md) were short, and left these questions. One machine cannot answer them, for the reasons given there.

1. With 64 paced links, retaining and committing each take 13 ms, over a floor of 5. Where do the other 16 go? This needs execution traces of each role under that load.
2. What do the Accord and a site of agents add over ten minutes, once that is mended?
3. Does the long epoch close with 64 wrong clocks, and not only 16?
4. Does a power loss still lose nothing, now that old epochs go into chapters?
