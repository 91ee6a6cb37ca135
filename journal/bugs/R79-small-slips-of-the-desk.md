# R79: Four small slips of the desk's commands

Found by: a tester of the desk's tools.

| showed | now | test |
| --- | --- | --- |
| `pools manual --until` took a date alone, as its first midnight. | It is refused, as in tables. | `MomentsTest.anOptionsEndNeedsItsTimeOfDay` |
| `limits withdraw` asked for a zone, and took none. | It has `--zone`. | `NoSlipIsSilentTest.aWithdrawalTakesTheZoneThatItAsksFor` |
| A sound backup was said to lack segment 1 of a pool that had had no target. | It says so. | words only |
| With no majority anywhere, a listing said that dispatch goes on. | It says which pools do. | words only |
