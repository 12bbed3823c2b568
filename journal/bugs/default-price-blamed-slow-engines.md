# The default price of a prompt could give a slow engine a finding

Partly replaced: [unearned time no longer has prices](../open-time.md).

**How it showed.** By arithmetic. `engine profile` set `prompt_work` to `token_work`, which excuses an engine that reads at a quarter of the peak. [A real one](../real-cores.md) ran at about 1%.

**Fix.** The default is 0 again, which excuses a hundred times as much. The parties may still set the price. With neither does the claim hold over budget.

**The cost.** By default, training beside much traffic leaves the claim unconfirmed, with no finding.

**What remains.** Generated tokens are still priced at the peak, so a slow engine gets a finding under more load than its budget was measured for. A fast one that trains leaves the same record.

**Tests.** `TestACachedPromptHasNoPriceByDefaultAndCannotEarnWithOne`, in `internal/engine`. `TestACachedPromptCannotEarn`, in `test/link`.
