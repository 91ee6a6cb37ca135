# Silent misreads of fleet tables

Each gave a table in which every cell was valid and the meaning was wrong.

## A name in two spellings

`Acme` and `ACME` were two makers. Firm power is what is left after losing the largest maker, so it was overstated, and a
cloud with the certificate of one spelling could not speak for the other's units. Two spellings of an owner got two statements.

| Option | Verdict |
| --- | --- |
| Compare names without case everywhere | Certificates, sealed segments and proofs hold names as bytes, and stored fleets may have both spellings. |
| Take the first spelling silently | It gives the clean result, but a restore would change who is paid and whose certificate holds. |
| Refuse every table that leaves two spellings | A fleet that has both could enrol nothing, and its backup could not be restored. |
| **Refuse a new spelling of a name that stays in use** | Chosen. A whole maker can still be renamed in one table. |

An export is let into an empty pool as it is. Its `superseded` column marks it, so old backups need no flag. Units get only a
warning, since serial numbers in base 62 do differ in case alone.

The check rides on the pass over the fleet that each request makes anyway, and keeps only the names in the request.

## An unquoted decimal comma

Under `...,discharge_kw,charge_kw,capacity_kwh,owner`, the cells `7,5,6,13.5` made a 7 kW unit of 6 kWh, owned by `13.5`.
The reader refused a row with too many cells, but this one has just enough, and an empty cell too many was not counted.

| Option | Verdict |
| --- | --- |
| Demand the header's number of cells in every row | It misses this very row, and refuses the short rows that people type. |
| Refuse every owner that is a number | Customer numbers are common owners. |
| **Refuse on two signs together** | Chosen: two neighbouring cells that could be one number, and either a small number that ends the row in a column of names, or a row longer than the others. |

The price is that an owner of one to three digits, in the last column and after whole ratings, is refused as ambiguous. A short row
whose extra cell lands in an optional column of numbers, such as `sim_soc_pct`, still cannot be told from a right one.

## Stray quotes, and failed lookups

Tables of units, pools and a signal were saved again in 174 ways, and given to a node's dry run and to `generate`. None was misread: 103 gave
the expected result, 67 were refused, and 4 had an emptied cell or column, which means "leave it". Cases typed afterwards found two misreads.

**Two ditto marks in a column of notes** make one quoted cell of the rows between them. That is valid CSV, and those units were left out.
Refusing every cell with a line break would refuse addresses. Rows that were taken in leave exactly one row's separators for each line break,
so such a cell is refused. Short rows between the quotes still pass unseen.

**`#N/A` was enrolled as an owner**, and would have been paid for every unit whose lookup had failed. Such names are refused, except in Tidewell's own
lists, since a backup that has one must restore.

## Headings that nearly match, and wrong units

`Owner name` and `Status` were ignored like any other column, which enrolled an active unit that nobody owned.

| Option | Verdict |
| --- | --- |
| Read them as meant | `Status` may be an order's, and would suspend a fleet. |
| Refuse every unknown column | Real tables have addresses and notes. |
| **Refuse a lookalike of a missing column, and name the rest in a warning** | No list of synonyms is complete, so the warning covers what it misses. |

A wrong unit moves a battery's duration a thousandfold: real ones of 0.25 to 12 hours become at most 43 s, or at least 250 hours. The limits
are 60 s and 200 hours. With all three ratings wrong the duration is right, so size alone gets a warning.
