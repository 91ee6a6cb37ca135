# Nothing that a request gives is passed over

**Problem.** A trial of 0.5.0 as a new user found three answers that were wrong with exit code 0. `query commands --owner X` gave the rows of all 746 owners.
A table that suspended a unit `from` tomorrow suspended it at once, with a warning. And four schedules were loaded in another sense than was meant, by up to a thousandfold, while no answer showed any power.
Each interface had grown its own list of exceptions: all reads of the record shared one list of keys, most routes checked none, and only headings that resembled a known one were refused.

**Rule.** Whatever is given is either heeded or refused.

| interface | who says what is heeded |
| --- | --- |
| HTTP | Each route declares its query keys and whether it has a body. The server refuses the rest, and a key that comes twice, before the handler runs. A test holds the declarations against `openapi.yaml`. |
| The record | Each `Document` declares its parameters, for the command line and for HTTP alike. |
| Tables | A column that is not read is refused, unless its heading marks a note or the sender names it in `--ignore`. |
| Cells | One with two readings is refused, unless the rest of the table settles it. The answer shows the power and hours that were read. |

## Options

| for | option | verdict |
| --- | --- | --- |
| Columns | Add `from` and `until` to the words that are refused | It mends one file. The same trial had `export_limit_kw` dropped too, and no list of words is complete. |
| | Refuse all, with no way out | Real tables have addresses and contract numbers, and would need editing before each load. |
| | **Refuse, unless named** | Chosen. The refusal gives the option ready to paste. It reverses [an earlier choice](fleet-tables.md), which trusted a warning. |
| `owner` | Filter every table by it | More useful, and possible later. Revisions, notices and proofs have no owner, so the refusal is needed anyway. |
| `1200,5,800` | Refuse any two whole numbers side by side | It refuses the manual's own example, and broke nine test cases. |
| | **Refuse where the last cell is optional, and nothing shows that rows are full or decimals have points** | Chosen. Three digits and a lone 0 stay numbers of their own. |
| Dates alone | Take `until` as the end of that day, as regelleistung.net does | Programs that mean midnight would sell a day more. Refused instead. |
| Hourly rows with no `until` | Refuse any that lie apart | The first try. It refused two quarter-hours at 09:00 and 09:30 in an existing test. Now it takes two on the hour, or three on half-hours. |
| Awards that are all past | Let them change nothing | A pool whose awards were in the morning would go on selling `sold_kw`. They are refused only as a pool's first, so a repeat stays safe. |

I first also refused `--node` beside `--archive`. Its help says that no node is asked, and wrappers add `--node` to every command, so that was taken out.
`move` and `odd_ratings` pass on all three tables: they only allow something, and the commands of 0.5.0 always send `move`.

**Checked.** Tables of units, pools and awards were saved again in 213 ways, and given to a node's dry run. None was misread: 118 gave the expected result, 92 were refused, and 3 had an emptied cell, which means "leave it".

**Cost.** Four upgrade steps in the changelog. A monitor that adds a key to `/v1/health` gets 400. `schedule list` writes powers under 100 kW with a point, so that its own output is never in doubt.

**Left.** Between commas, `18.000` is 18, as any program means it, and a table whose rows are all full is read as it stands. A unit table cannot plan an outage.

## A change with no ticket

A request that lay in a used connection has the same bytes as a fresh one, so [it could undo a later change](../bugs/L18b-held-in-the-clients-link.md).
It was thought that only a mandatory ticket could help, which breaks every program. But it cannot have been sent before its connection was opened. It now counts from then,
and the node closes the connection after the answer, so that the retry and the next change have a young one.

**Cost.** One handshake for each change with no ticket, and one 503 on a connection that is older than another's change.
