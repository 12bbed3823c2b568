# Drawing by work

## The problem

At a site of agents, nine tenths of the tokens are in 15% of the requests. Samples went by request and by byte of output. A cheat on the few longest prompts saves much and faces few samples.

## Options

| Option | Judgement |
|---|---|
| Draw by request, and keep a sample with a chance that grows with its prompt | No format changes. But prompts range up to 200 times their mean, so each sample needs about 200 proofs |
| Add prompts to the bytes | Output becomes a hundredth of them, and stolen weights are then missed |
| Use the samples by credit | Most accords have none. A repeatable answer earns no credit, and neither does a cached prefix |
| Longer records | Their fixed size is in every tile and journal on the replicas' disks |
| **A fourth total, in bits that were always zero** | Chosen. A lane has under 2⁴⁰ records, and a record at most 2³⁶ of credit. Old records, heads and seals keep their bytes and their samples |

**Only prompts over 16 KiB have work,** rounded up to a power of two. A chat's record is unchanged, and the office learns under four bits about a long prompt.

**The share is a third, times the long prompts' share of all the work,** in which any exchange counts for 4 KiB. That is a third by work, with the chats' part given back. A site of chats gives up nothing. We first meant to round that up, so that every epoch had a bound. But then a lone long prompt would always be read by the checkers.

## What it gains and costs

`tapseal odds --long 0.9 --samples 3000 --share 0.001`:

| A cheat on 0.1% of | Without | With |
|---|---|---|
| Everything | 95% | 95% |
| Only the requests, or only the bytes | 78% | 65% |
| Only the long prompts, by size | next to none | 59% |

In a drill, one request in 50 had 500 KB, and a quarter of those got other weights. With 30 samples an epoch, those by work caught it in 53 epochs of 60, those by byte in 6, and those by request in none. Theory gave 88% in all, and the drill 90%.

## Left open

This was [mended later](bugs/filler-thins-the-samples-by-work.md). Samples do not grow with work, as they do with requests and bytes. Filler of long prompts dilutes this part, and can take up to a third from the other two. To halve its odds, an operator must double what its links carry. The bound's amount stays true.
