# R63: A proposal replaced a trade without a word (fixed)

Found by: a tester of the desk's tools, on real processes.

**Showed.** With 70 kW bought, `schedule propose --accept` printed -160 kW, and again when it was repeated. A desk that traded what was printed had bought 390 kW, and the pool took 160.

**Cause.** The row is the quarter-hour's new total, but the manual called it the energy to trade. `schedule apply` never named what it replaced.

**Fix.** A proposal also gives what is left to trade. A change of awards or trades names the powers that it replaces.

**Test.** `NoSlipIsSilentTest.aProposalSaysWhatIsLeftToTradeAndCanBeLoaded` and `aTradeNamesTheOneThatItReplaces`.
