/*
 * Giving up half of the voters. Of four, 2 and 3 die for good, and replica 0 is told so. It then goes on from its own
 * log, and keeps out any that goes further. Replica 1 runs, but may never hear a question.
 *
 * One of the two led, so every log is a start of the same one, and is given by its length. The word is taken to be true,
 * and an answer to be fresh only if it was given after both deaths.
 *
 * Each NO_* flag takes out one safeguard.
 */

#define ENTRIES 3
#define LEADER 3
#define holders(entry) ((log[0] >= entry) + (log[1] >= entry) + (log[2] >= entry) + (log[3] >= entry))

byte log[4], committed, answer;
bool dead[4], answered, fresh;

#ifdef NO_ANSWER_FROM_ALL
#define is_known (!answered || fresh)
#elif defined(NO_FRESH_ANSWERS)
#define is_known answered
#else
#define is_known fresh
#endif

#ifdef NO_YIELDING
#define is_outranked false
#else
#define is_outranked (answer > log[0])
#endif

active [4] proctype voter() {
end:
    do
    :: d_step { !dead[_pid] && !dead[LEADER] && log[_pid] < (_pid == LEADER -> ENTRIES : log[LEADER]) -> log[_pid]++ }
    :: d_step { _pid == LEADER && !dead[LEADER] && holders(committed + 1) >= 3 -> committed++ }
    :: d_step { _pid >= 2 && !dead[_pid] -> dead[_pid] = true }
    :: d_step { _pid == 1 -> answer = log[1]; answered = true; fresh = dead[2] && dead[3] }
    :: d_step { _pid == 0 && dead[2] && dead[3] && is_known && !is_outranked -> assert(log[0] >= committed) }
    od
}
