/*
 * Raft with the restart rule: three replicas, of which replica 0 comes back with an empty or an old disk.
 *
 * A leader appends at most one entry, so a log is a set of terms, kept as bits. Votes and acknowledgements are
 * counted at any time after they were given, which stands for messages that outlive their sender.
 *
 * Each NO_* flag takes out one step of the rule.
 */

#define NODES 3
#define TERMS 3
#define RESTARTS 2
#define FORGETFUL 0
#define NOBODY NODES

#define flag(i) (1 << (i))
#define is_majority(set) ((set) == 3 || (set) > 4)
#define last_term(log) ((log) >= 8 -> 3 : ((log) >= 4 -> 2 : ((log) >= 2 -> 1 : 0)))
#define is_prefix(short_log, long_log) (((long_log) & (flag(last_term(short_log) + 1) - 1)) == (short_log))
#define larger(a, b) ((a) > (b) -> (a) : (b))

mtype = { follower, candidate, leader };

/* On disk. */
byte term[NODES], voted[NODES] = NOBODY, log[NODES];
byte old_term, old_voted = NOBODY, old_log;

/* In memory. Backers are a candidate's voters, or those who acknowledged a leader's entry. */
mtype role[NODES] = follower;
byte backers[NODES];
bool asking;
byte answered, heard_term, floor, restarts;

/* The truth. */
byte committed, terms_led;

#ifdef NO_KEEPING_OUT
#define takes_part(i) true
#else
#define takes_part(i) ((i) != FORGETFUL || !asking)
#endif

#ifdef NO_ASKING_ALL
#define heard_enough is_majority(answered)
#else
#define heard_enough (answered == flag(NODES) - 1)
#endif

#ifdef NO_FLOOR_FOR_OTHERS
#define may_back(i, other) true
#else
#define may_back(i, other) ((i) != FORGETFUL || last_term(log[other]) >= floor)
#endif

#ifdef NO_FLOOR_FOR_SELF
#define may_stand(i) true
#else
#define may_stand(i) ((i) != FORGETFUL || last_term(log[i]) >= floor)
#endif

#ifdef NO_NONCE
#define takes_old_answers true
#else
#define takes_old_answers false
#endif

#define has_appended(i) (last_term(log[i]) == term[i])

inline follow(i, new_term) {
    voted[i] = (new_term > term[i] -> NOBODY : voted[i]);
    term[i] = new_term;
    role[i] = follower;
    backers[i] = 0
}

inline meet(me, other) {
    if
    /* A vote. */
    :: d_step {
            role[other] == candidate && takes_part(me) && may_back(me, other) &&
            (term[other] > term[me] || (term[other] == term[me] && voted[me] == NOBODY)) &&
            last_term(log[other]) >= last_term(log[me]) ->
            follow(me, term[other]); voted[me] = other; backers[other] = backers[other] | flag(me)
        }
    /* An append. */
    :: d_step {
            role[other] == leader && has_appended(other) && takes_part(me) && term[other] >= term[me] ->
            follow(me, term[other]); log[me] = log[other]; backers[other] = backers[other] | flag(me)
        }
    /* Any other message of a higher term. */
    :: d_step { takes_part(me) && term[other] > term[me] -> follow(me, term[other]) }
    fi
}

active [NODES] proctype replica() {
    byte next = (_pid + 1) % NODES, previous = (_pid + 2) % NODES;
end:
    do
    :: d_step {
            takes_part(_pid) && may_stand(_pid) && term[_pid] < TERMS ->
            term[_pid]++; voted[_pid] = _pid; role[_pid] = candidate; backers[_pid] = flag(_pid)
        }
    :: d_step {
            role[_pid] == candidate && is_majority(backers[_pid]) ->
            assert((terms_led & flag(term[_pid])) == 0);
            terms_led = terms_led | flag(term[_pid]); role[_pid] = leader; backers[_pid] = 0
        }
    :: d_step {
            role[_pid] == leader && !has_appended(_pid) ->
            log[_pid] = log[_pid] | flag(term[_pid]); backers[_pid] = flag(_pid)
        }
    :: d_step {
            role[_pid] == leader && is_majority(backers[_pid]) ->
            assert(is_prefix(committed, log[_pid]) || is_prefix(log[_pid], committed));
            committed = committed | log[_pid]
        }
    :: meet(_pid, next)
    :: meet(_pid, previous)

    /* Step 1: an answer, given now. */
    :: d_step {
            asking && _pid != FORGETFUL ->
            answered = answered | flag(_pid);
            heard_term = larger(heard_term, term[_pid]);
            floor = larger(floor, last_term(log[_pid]))
        }
    /* An answer that was given to the very first start. */
    :: d_step { asking && takes_old_answers -> answered = answered | flag(_pid) }
    od
}

active proctype faults() {
end:
    do
    :: d_step { restarts < RESTARTS -> old_term = term[FORGETFUL]; old_voted = voted[FORGETFUL]; old_log = log[FORGETFUL] }
    :: d_step {
            restarts < RESTARTS -> restarts++;
            term[FORGETFUL] = old_term; voted[FORGETFUL] = old_voted; log[FORGETFUL] = old_log;
            role[FORGETFUL] = follower; backers[FORGETFUL] = 0;
            asking = true; answered = flag(FORGETFUL); heard_term = old_term; floor = last_term(old_log)
        }
    /* Steps 2 and 3. */
    :: d_step {
            asking && heard_enough ->
#ifndef NO_ADOPTING_THE_TERM
            heard_term = larger(heard_term, term[FORGETFUL]);
            follow(FORGETFUL, heard_term);
#endif
#ifndef NO_ABSTAINING
            voted[FORGETFUL] = FORGETFUL;
#endif
            asking = false; answered = 0; heard_term = 0
        }
    od
}
