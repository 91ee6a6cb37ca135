# I11: A name could become a formula

Found by: the outside review of 0.4.0.

**Seen.** The owner `Ada;=1+1;` gave a cell `=1+1` where a table is split at semicolons.

**Cause.** Only the start of a text was disarmed. Quotes do not help, since under that separator they begin no cell.

**Fix.** `Formulas` puts `'` after a `;` that a formula follows, and the table reader takes it out, so a list or a backup goes back in unchanged. Refusing such names would have left the stored ones.

**Test.** `FormulasTest`. `TableTest` had asserted the unsafe text, and now asserts the safe one.

**Cost.** Other readers see the `'` in such names.
