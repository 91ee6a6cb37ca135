# N7b: A frozen reading could bear itself out

Found by: a developer, while fixing or checking related bugs.

**Showed.** In reading the code. A target was `met` on a repeated value whose records were marked `bridged`.

**Cause.** When its counter stands still, an agent makes its records of power readings. If the whole meter has frozen, they agree with the frozen value.

**Fix.** A bridged record bears nothing out.

**Test.** `ProofTest.norByRecordsThatWereBridged`.

**Cost.** A coarse meter with no working counter proves power only when its value changes.
