# Where a cold node's processor goes

**Both aims are missed.** A restarted node was to use half the CPU in its first 15 s, and be late for 5 s. It uses 8% less, and is late about as long as before.

All runs had four vCPU of an AMD EPYC whose other cores were overloaded. Its speed drifted by a quarter or more, so only large effects show.

## One node restarts under load

26,000 real units ran in 50 pools, with TLS and 2% direct units. One node of three was killed for 2 s, again and again, and came back on two vCPU of its own.
It fills those two for about 10 s, so the CPU below understates what more cores would use. "Peak" is when the mean lateness of its ticks stopped rising.

| | CPU in 15 s | compilers | peak, s |
| --- | --- | --- | --- |
| a9617d78c | 26.3, 25.0, 27.7, 27.6 | 9.2 to 9.6 | 6, 6, 7, 7 |
| **[Native TLS](native-tls.md#peers-and-http), with cheaper requests (fc28da559)** | 25.1, 25.8, 25.4, 23.7 | 7.4 to 10.0 | 6, 6, 4, 8 |
| b72ce96dd | 24.4, 25.3, 23.7 | 8.9 to 9.3 | 6, 6, 4 |

The next rows are each one change of fc28da559.

| | CPU in 15 s | compilers | peak, s |
| --- | --- | --- | --- |
| No optimising compiler (`TieredStopAtLevel=1`) | 18.1, 19.6 | 3.1, 3.0 | 5, 6 |
| The same with level 2 | 16.9 | 2.3 | 6 |
| The optimising compiler at nice 19, and at 7 | 23.4, 23.3 | 8.0, 6.9 | 5, 8 |
| Lukewarm methods wait: `Tier2InvokeNotifyFreqLog=14`, and 17 | 22.0, 23.9 | 7.6, 5.3 | 6, 10 |
| Less inlining in the first compiler | 25.1 | 8.1 | 8 |
| A cache whose training makes the first compiler start early | 28.9 | 7.9 | 13 |

Of the 15 s, the compilers take 42% and the interpreter 25%. Compiled code takes 17%. By task, applying the log is 6%, checking units' certificates 3%, and nothing else stands out.

**The floor is about 17 s, with no optimising compiler at all, and that node was late for as long.** So putting that compiler off would close most of the gap in CPU, and little of that in lateness. The JDK also has no supported way to turn it on later.
That was our wrong guess: the first such run was hardly late, and its repeat was. What is left is about 8,000 methods that each must be interpreted and then compiled. Only a cache of compiled code would remove that, and JDK 25 has none.

At full size the restarted node's profile was as flat: compilers 20%, the log 17%, handshakes 14% and the collector 10%. Keeping checked chains on disk could save 8%. It was not built, since it would make a stored file a part of authentication.

## Q17: three cold nodes on one core

Three nodes with 2,400 units in 12 pools are killed, and restart on one core. The figure is the targets refused, of about 200 that are due after all three answer.

| | refused |
| --- | --- |
| Pools may be set aside | 152, 100 |
| A trial that counts no lost target for a minute | 23, 51, 88 |
| **None is set aside while the code is cold ([C401](../bugs/C401-cold-code-taken-for-an-overload.md))** | 117, 125, 75 |
| That, with a draft of the new rules under strain | 76 |
| And ticks wait for up to 2 s while their loop has other work | 94 |
| And also for other loops' work | 49 |

The runs of one kind differ as much as the kinds do, and the first two of the bold row had no other kind beside them. In the two rounds that ran side by side, triage lost: 152 against 23 and 51, and 100 against 75 and 88.
Once a pool is set aside it refuses for 14 s or more. Without that, the refusals end when the code is warm.

**What is left is a plain lack of processor.** The unchanged script had the last pool wait 19.7 and 16.7 s, against 27.9 and 21.2 s at a9617d78c, and it allows 6. With four cores all waited 1.3 s. From 10 to 20 s after the kill the interpreter has 48% of the core and the compilers 20%.
The samples are spread over 1,200 methods, of which none has 0.2% of the core. By reading, a target then waits at each hop for a round of cold ticks. When ticks gave way, targets were refused because reports lay unread instead.

These changes of the compilers did not help, in one run each, and several were worse:

- No optimising compiler, or a late one. It has only 8% of that core.
- The JDK's own thresholds.
- Lower thresholds, and no dropping of stale tasks. Nodes took 14 s to answer, or did not within 30 s.
- Threads that wait for the first compiler. Nodes did not answer within 30 s.

## Options for a warm node

Three nodes of one cluster had different options, with 54,000 real units in 18 like pools and no rehearsal. Each row is one run of 150 s, against the unchanged node beside it. Like nodes differ by about 5%.

| | compilers, in all | the rest, in the last 60 s |
| --- | --: | --: |
| The JDK's own inlining (325, 2500, 15) | +51% | −6% |
| That, and `Tier2InvokeNotifyFreqLog=14` | +18% | 0% |
| Deeper inlining with `InlineSmallCode=1000` kept | +15% | +3% |
| `Tier2InvokeNotifyFreqLog=14` | −19% | +5% |
| That, and less inlining in the first compiler | −20% | +10% |
| A young generation of 384 MB | −4% | −1% |

None gains without an equal loss, so the options stay. At full size a calm node spends 2.5% on collecting and 1.4% on optimising, which bounds what their settings can save.
