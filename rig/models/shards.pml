/*
 * The fence at two levels: an old coordinator and its successor, and two shards, of which the first changes its leader.
 *
 * fence.pml shows that a command dies within its window of the proposal, whatever the holders and units do, and how
 * drift is allowed for. So here a command is just that deadline, and clocks differ only in their origins. Anything may
 * pause between two steps, and a message stays readable, so it may be lost, late or repeated.
 *
 * The successor waits until the old grants have run out, or a shard leader has closed them and its windows have passed.
 * The answer to a close is taken at once, since a late one only lengthens the wait. A leader stands for one term.
 *
 * Only the first shard is followed under the old token. The second stands for any other, which the successor may reach
 * sooner. Each NO_* flag takes out one safeguard.
 */

#define GRANT 2
#define WINDOW 2
#define END 4
#define LEADERS 3                    /* 0 and then 2 lead shard 0, and 1 leads shard 1 */
#define shard_of(leader) (leader % 2)
#define origin(leader) (leader == 0 -> 3 : 1)
#define clock_of(leader) (now + origin(leader))

byte now;

/* A reading of a shard leader's clock on its way up, and the old coordinator's newest entry. 0 means none. */
byte echo[2], echo_by[2];
byte entry_echo, entry_by;
bool proposed, received, committed;

/* The successor: when the grants that it has received run out, and the latest leader that any is for. */
bool elected;
byte quiet_at, granted_to;

/* A grant on its way down, and what each shard leader holds. */
byte offer_echo[2], offer_by[2], offer_token[2];
byte grant_end[LEADERS], grant_token[LEADERS];
bool closed[LEADERS];

/* Each shard leader's newest committed revision, and the second leader of shard 0. */
byte deadline[LEADERS], token[LEADERS];
bool replaced;
byte shard_quiet_at;

/* The truth: some unit has handled a command with the higher token. */
bool pool_fenced, shard_fenced;

#ifdef NO_GRANT_COMMIT
#define may_grant proposed
#else
#define may_grant committed
#endif

#ifdef NO_POOL_WAIT
#define pool_is_quiet(s) true
#elif defined(NO_WAIT_FOR_ALL)
#define pool_is_quiet(s) (s == 1 || now >= quiet_at)
#else
#define pool_is_quiet(s) (now >= quiet_at)
#endif

#ifdef NO_SHARD_WAIT
#define shard_is_quiet true
#else
#define shard_is_quiet (now >= shard_quiet_at)
#endif

#ifdef NO_OWN_ECHO
#define is_own(leader) true
#else
#define is_own(leader) (offer_by[shard_of(leader)] == leader)
#endif

#ifdef NO_ECHO
#define granted_until(leader) (clock_of(leader) + GRANT)
#else
#define granted_until(leader) (offer_echo[shard_of(leader)] + GRANT)
#endif

#define left(leader) (grant_end[leader] - clock_of(leader))
#ifdef NO_CLIP
#define window(leader) WINDOW
#else
#define window(leader) (left(leader) < WINDOW -> left(leader) : WINDOW)
#endif

/* Raft lets a deposed leader commit nothing more. */
#define leads(leader) (leader == 1 || (leader == 0 && !replaced) || (leader == 2 && replaced))

#ifdef NO_WAIT_FOR_RENEWAL
#define is_awaited (quiet_at == 0)
#else
#define is_awaited true
#endif

#ifdef NO_CLOSED_STAYS
#define is_open(leader) true
#else
#define is_open(leader) (!closed[leader] || offer_token[shard_of(leader)] == 2)
#endif

#ifdef NO_CLOSING_TERM
#define may_close(leader) true
#else
#define may_close(leader) (leader >= granted_to)
#endif

#define later(one, other) (one > other -> one : other)
#ifdef NO_OWN_WINDOWS
#define windows_end(leader) (leader == 0 -> 0 : shard_quiet_at)
#elif defined(NO_INHERITED_WINDOWS)
#define windows_end(leader) deadline[leader]
#else
#define windows_end(leader) later(deadline[leader], (leader == 0 -> 0 : shard_quiet_at))
#endif

/* A deposed leader answers too, since it may not know. */
#define close(leader) \
    d_step { \
        elected && !closed[leader] && now < quiet_at && (leader == 0 || replaced) -> \
        closed[leader] = true; grant_end[leader] = (grant_token[leader] == 2 -> grant_end[leader] : 0); \
        quiet_at = (may_close(leader) && windows_end(leader) < quiet_at -> windows_end(leader) : quiet_at) \
    }

#define send_echo(leader) \
    d_step { leads(leader) -> echo[shard_of(leader)] = clock_of(leader); echo_by[shard_of(leader)] = leader }

#define take_grant(leader) \
    d_step { \
        leads(leader) && offer_token[shard_of(leader)] != 0 && is_own(leader) && is_open(leader) -> \
        grant_end[leader] = granted_until(leader); grant_token[leader] = offer_token[shard_of(leader)] \
    }

#define revise(leader) \
    d_step { \
        leads(leader) && left(leader) > 0 && (leader != 2 || shard_is_quiet) -> \
        deadline[leader] = now + window(leader); token[leader] = grant_token[leader]; \
        shard_quiet_at = (leader == 0 -> deadline[0] : shard_quiet_at) \
    }

#define apply(leader) \
    d_step { \
        now < deadline[leader] -> \
        assert(token[leader] == 2 || !pool_fenced); \
        assert(leader != 0 || !shard_fenced); \
        pool_fenced = pool_fenced || token[leader] == 2; \
        shard_fenced = shard_fenced || leader == 2 \
    }

#define grant_new(s) \
    d_step { \
        elected && pool_is_quiet(s) && echo[s] != 0 -> \
        offer_echo[s] = echo[s]; offer_by[s] = echo_by[s]; offer_token[s] = 2 \
    }

/* What has run out is forgotten, which keeps the search small. */
#define forget(leader) \
    grant_token[leader] = (left(leader) > 0 -> grant_token[leader] : 0); \
    grant_end[leader] = (left(leader) > 0 -> grant_end[leader] : 0); \
    token[leader] = (now < deadline[leader] -> token[leader] : 0); \
    deadline[leader] = (now < deadline[leader] -> deadline[leader] : 0)

active proctype world() {
end:
    do
    :: d_step { now < END -> now++; forget(0); forget(1); forget(2) }

    :: send_echo(0)
    :: d_step { elected && pool_is_quiet(1) -> echo[1] = clock_of(1); echo_by[1] = 1 }
    :: send_echo(2)

    /* The old coordinator, which may go on proposing after it is deposed. */
    :: d_step {
            (!proposed || committed) && echo[0] != 0 ->
            proposed = true; received = false; committed = false;
            entry_echo = echo[0]; entry_by = echo_by[0]; echo[0] = 0; echo_by[0] = 0
        }
    :: d_step {
            proposed && !received && !elected ->
            received = true; quiet_at = (is_awaited -> now + GRANT : quiet_at); granted_to = later(granted_to, entry_by)
        }
    :: d_step { received -> committed = true }
    :: d_step { may_grant -> offer_echo[0] = entry_echo; offer_by[0] = entry_by; offer_token[0] = 1 }

    :: elected = true
    :: close(0)
    :: close(2)
    :: grant_new(0)
    :: grant_new(1)

    :: replaced = true
    :: take_grant(0)
    :: take_grant(1)
    :: take_grant(2)
    :: revise(0)
    :: revise(1)
    :: revise(2)

    :: apply(0)
    :: apply(1)
    :: apply(2)
    od
}
