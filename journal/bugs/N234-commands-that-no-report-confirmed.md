# N234: A target was `met` by commands that never arrived

Found by: node seed 1009130093, on f703f631.

**Showed.** In a storm, a target of 3.5 kW was `met`. Power first passed 3.0 kW at 0.1 s after the deadline, and the proof had at least 6.5 kW half a second before it.

**Cause.** Three of nine units got no command for 2.5 to 3 s, and were paced, so their quiet meant nothing. Their next reports confirmed the newest command, and the proof had them follow all those between.
That was doubted only after over 3 s, on a link that was known to be held up.

**Rule.** If a unit that can report quickly is unread for over 1.75 s, each setpoint but its newest may have been lost. That counts as a deviation of the unit's own, which covers one unit in full and adds up as squares.

**Cost.** Five families of the gate give the same figures with and without it, so they probably never meet the case. What it costs small pools whose reports are paced under load was not measured.

**Left.** An agent that only ever reports every few seconds can hide lost commands in the same way, and many units that lose them together can pass the sum of squares.

**Test.** `UnconfirmedCommandsTest`.

**Replaced.** The rule of [X304](X304-rare-reports-hide-lost-commands.md) covers both cases.
