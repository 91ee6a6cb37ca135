# Unasked power at size

**The question.** Does the bound of 3% hold on real processes that fill their machines, and what do they deliver meanwhile? The lab has no processor time, and five cores hold none of these recipes.
`large-fleet` and `thousand-pools` need one machine of 32 vCPU, and the others one of 8.
