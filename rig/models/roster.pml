/*
 * The restart rule while the roster changes. Three replicas: a leader may remove one, add it again as a learner and
 * promote it, at any time. Once, any replica comes back with an empty or an old disk.
 *
 * Entries are numbered as they are made, and each knows the entries before it, so a log is the number of its last
 * entry. Entry 0 is the founding, after which replica 0 leads term 1. Votes and acknowledgements are counted at any
 * time after they were given. restart.pml checks each step of the rule itself, on a fixed roster.
 *
 * Every other replica has a true disk, and never waits here. So each stands for one that a person has vouched for.
 *
 * With FROM_ONE, replica 0 founds the group alone and adds the others, and it is told that all three are wanted.
 *
 * With REJOIN too, the group has grown already. What comes back is the founder, which deletes its log once it is removed.
 * Its disk is true, so a person may vouch for it, but the word is not taken from a replica that is being copied to.
 *
 * Each NO_* flag takes out one safeguard.
 */

#define NODES 3
#ifndef TERMS
#define TERMS 2
#endif
#ifndef ENTRIES
#define ENTRIES 5
#endif
#define NOBODY NODES
#define ALL 7
#ifdef FROM_ONE
#define FOUNDERS 1
#else
#define FOUNDERS ALL
#endif

#define flag(i) (1 << (i))
#define has(set, i) (((set) & flag(i)) != 0)
#define count(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1))
#define larger(a, b) ((a) > (b) -> (a) : (b))

mtype = { follower, candidate, leader };

/* Of each entry. A roster is named by the entry that set it. */
byte made = 1, term_of[ENTRIES], index_of[ENTRIES], chain[ENTRIES], roster[ENTRIES], roster_before[ENTRIES];
byte members[ENTRIES], voters[ENTRIES];

/* On disk. */
byte term[NODES] = 1, voted[NODES], log[NODES];

/* In memory. acked holds, for each leader, the last entry that each replica has acknowledged. */
mtype role[NODES] = follower;
byte backers[NODES], acked[NODES * NODES];
byte forgetful = NOBODY, answered, answer[NODES], heard_term, floor;
bool asking;

/* The truth. */
byte committed = 1, terms_led = 2;

hidden byte i, newest, needed, setters, holders;

#define position(entry) (term_of[entry] * ENTRIES + index_of[entry])
#define voters_of(node) voters[roster[log[node]]]
#define members_of(node) members[roster[log[node]]]
#define is_majority(set, node) (2 * count((set) & voters_of(node)) > count(voters_of(node)))
#define committed_roster(entry) (has(committed, roster[entry]) -> roster[entry] : roster_before[roster[entry]])
#define is_later(entry) (index_of[entry] > index_of[newest])
#define takes_part(node) ((node) != forgetful || !asking)
#define reaches_floor(node, entry) ((node) != forgetful || position(entry) >= floor)
#define may_append (role[me] == leader && made < ENTRIES)
#define may_change (may_append && has(committed, roster[log[me]]) && term_of[log[me]] == term[me] && has_committed_in_term)
#define committed_in_term(entry) ((entry) < ENTRIES && has(committed, entry) && term_of[(entry) % ENTRIES] == term[me])
#define has_committed_in_term (committed_in_term(0) || committed_in_term(1) || committed_in_term(2) || \
    committed_in_term(3) || committed_in_term(4) || committed_in_term(5) || committed_in_term(6))

#ifdef NO_COVERING_THE_PROMOTION
#define counts(node) true
#else
#define counts(node) (has(voters[roster_before[roster[log[me]]]], node) || \
    has(chain[acked[me * NODES + (node)]], roster[log[me]]))
#endif

inline follow(node, new_term) {
    voted[node] = (new_term > term[node] -> NOBODY : voted[node]);
    term[node] = new_term;
    role[node] = follower;
    backers[node] = 0;
    acked[node * NODES] = 0; acked[node * NODES + 1] = 0; acked[node * NODES + 2] = 0
}

inline append() {
    term_of[made] = term[me]; index_of[made] = index_of[log[me]] + 1;
    chain[made] = chain[log[me]] | flag(made); roster[made] = roster[log[me]];
    log[me] = made; made++
}

inline change(new_members, new_voters) {
    members[made] = new_members; voters[made] = new_voters; roster_before[made] = roster[log[me]];
    append();
    roster[log[me]] = log[me]
}

/* What a leader does to another replica, and a candidate. */
inline meet(other) {
    if
    :: d_step {
            may_change && has(members_of(me), other) && members_of(me) == ALL && count(voters_of(me) & ~flag(other)) == 2 ->
            change(ALL & ~flag(other), ALL & ~flag(other)); acked[me * NODES + other] = 0
        }
    :: d_step { may_change && !has(members_of(me), other) -> change(members_of(me) | flag(other), voters_of(me)) }
    :: d_step { may_change && has(members_of(me) & ~voters_of(me), other) -> change(members_of(me), voters_of(me) | flag(other)) }
#ifdef NO_WORD_OF_ITS_OWN
    /* The word for a disk also casts the vote of a silent voter, if the replica that is back has no longer a log. */
    :: d_step {
            role[me] == candidate && me != forgetful && voters_of(me) == (flag(me) | flag(other)) &&
            position(log[me]) >= position(log[NODES - me - other]) ->
            backers[me] = backers[me] | flag(other)
        }
#endif
    :: d_step {
            role[me] == candidate && has(voters_of(me), other) && takes_part(other) && reaches_floor(other, log[me]) &&
            (term[me] > term[other] || (term[me] == term[other] && voted[other] == NOBODY)) &&
            position(log[me]) >= position(log[other]) ->
            follow(other, term[me]); voted[other] = me; backers[me] = backers[me] | flag(other)
        }
    /* One more entry reaches it. */
    :: d_step {
            role[me] == leader && has(members_of(me), other) && takes_part(other) && term[me] >= term[other] &&
            acked[me * NODES + other] != log[me] ->
            follow(other, term[me]);
            newest = log[me];
            for (i : 0 .. ENTRIES - 1) {
                newest = (has(chain[log[me]] & ~chain[log[other]], i) && i < newest -> i : newest)
            }
            log[other] = (has(chain[log[other]], newest) -> log[other] : newest);
            acked[me * NODES + other] = newest
        }
    :: d_step { takes_part(me) && term[other] > term[me] -> follow(me, term[other]) }
    fi
}

proctype replica(byte me) {
end:
    do
    :: d_step {
            takes_part(me) && has(voters_of(me), me) && reaches_floor(me, log[me]) && term[me] < TERMS ->
            follow(me, term[me] + 1); voted[me] = me; role[me] = candidate; backers[me] = flag(me)
        }
    :: d_step {
            role[me] == candidate && is_majority(backers[me], me) ->
            assert(!has(terms_led, term[me]));
            /* No leader of a later term lacks an entry that was committed in an earlier one. With two terms, its own stands for that. */
            for (i : 0 .. ENTRIES - 1) { assert(!has(committed, i) || term_of[i] >= term[me] || has(chain[log[me]], i)) }
            terms_led = terms_led | flag(term[me]); role[me] = leader; backers[me] = 0
        }
    :: d_step { may_append -> append() }
    :: d_step {
            role[me] == leader ->
            for (i : 1 .. ENTRIES - 1) {
                holders = flag(me) | (has(chain[acked[me * NODES]], i) && counts(0)) |
                    (has(chain[acked[me * NODES + 1]], i) && counts(1)) << 1 |
                    (has(chain[acked[me * NODES + 2]], i) && counts(2)) << 2;
                if
                :: has(chain[log[me]], i) && term_of[i] == term[me] && is_majority(holders, me) ->
                    assert((committed & ~chain[i]) == 0 || (chain[i] & ~committed) == 0);
                    committed = committed | chain[i]
                :: else
                fi
            }
            skip
        }
    :: meet((me + 1) % NODES)
    :: meet((me + 2) % NODES)
    :: d_step {
            asking && !has(answered, me) ->
            answered = answered | flag(me); answer[me] = log[me]; heard_term = larger(heard_term, term[me])
        }
    od
}

inline forget(node, entry) {
    forgetful = node; follow(node, term[node]); log[node] = entry; term[node] = term_of[entry];
    asking = true; answered = flag(node); answer[node] = entry; heard_term = term[node]
}

init {
    byte node, entry;
    atomic {
        term_of[0] = 1; chain[0] = 1; members[0] = FOUNDERS; voters[0] = FOUNDERS; role[0] = leader;
#ifdef REJOIN
        term_of[1] = 1; index_of[1] = 1; chain[1] = 3; roster[1] = 1; members[1] = ALL; voters[1] = ALL;
        made = 2; committed = 3; log[0] = 1; log[1] = 1; log[2] = 1;
#endif
        run replica(0); run replica(1); run replica(2)
    }
end_whole:
    atomic {
#ifdef REJOIN
        has(committed, roster[log[1]]) && !has(members_of(1), 0);
#else
#ifdef FROM_ONE
        /* A disk may be lost only once there are others to hold what it held. */
        has(committed, roster[log[0]]) && count(voters_of(0)) > 1;
#endif
        select (node : 0 .. 2);
        select (entry : 0 .. ENTRIES - 1);
        entry = (has(chain[log[node]], entry) -> entry : 0);
#endif
        forget(node, entry);
        node = 0; entry = 0
    }
end:
    do
    :: d_step {
            asking ->
            newest = 0;
            for (i : 0 .. NODES - 1) {
                newest = (index_of[committed_roster(answer[i])] > index_of[newest] -> committed_roster(answer[i]) : newest)
            }
            needed = members[newest]; setters = voters[newest];
            for (i : 0 .. NODES - 1) {
                needed = needed | (is_later(roster[answer[i]]) -> members[roster[answer[i]]] : 0);
                setters = setters | (is_later(roster[answer[i]]) -> voters[roster[answer[i]]] : 0)
            }
#ifndef NO_ASKING_THE_WANTED
            needed = (setters == flag(forgetful) -> ALL : needed);
#endif
#ifdef NO_FINISHING_THE_COPY
            needed = answered;
#endif
#ifdef NO_ASKING_LEARNERS
            needed = setters;
#endif
            if
            :: (needed & ~answered) == 0 ->
                for (i : 0 .. NODES - 1) {
                    floor = (has(setters & answered, i) -> larger(floor, position(answer[i])) : floor); answer[i] = 0
                }
                follow(forgetful, heard_term); voted[forgetful] = forgetful;
                asking = false; answered = 0; heard_term = 0
            :: else
            fi
        }
    od
}
