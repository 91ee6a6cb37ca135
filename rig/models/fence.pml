/*
 * The fence: an old coordinator, its successor, one holder and one unit, under every order of events.
 *
 * Every step is a choice of one loop, so anything may pause between any two steps. A message is a variable that
 * stays readable, so it may be lost, late or repeated. Raft is reduced to its guarantee: the successor received
 * every committed entry of the old term before it was elected.
 *
 * Each NO_* flag takes out one safeguard. STUCK_CLOCK breaks the assumption about drift.
 */

#define NARROW 1     /* the fence windows that a coordinator may choose, in ticks */
#define WHOLE 2
#define SLIP 1       /* drift: the ticks that a clock may lose against the next one in the chain */
#define END 5        /* no clock reads more */

/* The unit. A reboot restarts its clock, and keeps only its token. */
byte unit_clock, boot = 1, unit_token, unit_slips;
bool applied_this_boot;

/* The holder. A restart gives it a clock of any origin, and a new process id. */
byte holder_clock, process = 1, holder_slips;
byte pair_boot, pair_unit, pair_holder;

/* Messages. Boot or process 0 means none yet. */
byte report_boot, report_clock;
byte summary_process, summary_clock;
byte command_boot, command_apply_by;

/* The old coordinator's entry, and its successor. */
byte echo_process, echo_clock, window;
bool proposed, received, committed, elected;
byte wait_left;

/* The truth. */
bool fenced_out, ever_applied, heard_successor;

#ifdef NO_WAIT
#define WAIT(ticks) 0
#elif defined(NO_WAIT_MARGIN)
#define WAIT(ticks) ticks
#elif defined(NO_LOGGED_WINDOW)
#define WAIT(ticks) (NARROW + SLIP)
#else
#define WAIT(ticks) (ticks + SLIP)
#endif

#ifdef NO_LONGEST_WAIT
#define ends_later true
#else
#define ends_later (WAIT(NARROW) > wait_left)
#endif

#ifdef NO_STAMP_MARGIN
#define MARGIN 0
#else
#define MARGIN SLIP
#endif

#ifdef NO_COMMIT
#define may_send proposed
#else
#define may_send committed
#endif

#ifdef NO_PROCESS_ID
#define own_echo true
#else
#define own_echo (echo_process == process)
#endif

#ifdef NO_PAIR_BEFORE_ECHO
#define pair_is_older true
#else
#define pair_is_older (pair_holder < echo_clock)
#endif

#ifdef NO_BOOT_ID
#define own_boot true
#else
#define own_boot (command_boot == boot)
#endif

#ifdef NO_DEADLINE
#define in_time true
#else
#define in_time (unit_clock < command_apply_by)
#endif

#ifdef NO_TOKEN
#define token_is_current true
#else
#define token_is_current (unit_token <= 1)
#endif

#ifdef STUCK_CLOCK
#define unit_may_slip true
#define promised (!heard_successor)
#else
#define unit_may_slip (unit_slips < SLIP)
#define promised (!fenced_out)
#endif

inline pass_time() {
    if
    :: unit_clock++
    :: unit_may_slip -> unit_slips = SLIP
    fi;
    holder_clock++
}

inline count_wait() {
    wait_left = (wait_left > 0 -> wait_left - 1 : 0)
}

active proctype world() {
end:
    do
    :: atomic { unit_clock < END && holder_clock < END -> pass_time(); count_wait() }
    /* The holder's clock, and the unit's with it, lose a tick against the successor's. */
    :: d_step { holder_slips < SLIP -> holder_slips++; count_wait() }

    /* Rules 1 and 2: readings of the clocks travel up. */
    :: d_step { report_boot = boot; report_clock = unit_clock }
    :: d_step { report_boot != 0 -> pair_boot = report_boot; pair_unit = report_clock; pair_holder = holder_clock }
    :: d_step { !proposed -> summary_process = process; summary_clock = holder_clock }
    :: atomic {
            !proposed && summary_process != 0 ->
            proposed = true; echo_process = summary_process; echo_clock = summary_clock;
            summary_process = 0; summary_clock = 0;
            if
            :: window = NARROW
            :: window = WHOLE
            fi
        }

    /* Raft. */
    :: d_step { proposed && !elected && !received -> received = true; wait_left = WAIT(window) }
    /* A later entry of the old term, whose window has narrowed. */
    :: d_step { received && !elected && ends_later -> wait_left = WAIT(NARROW) }
    :: d_step { received -> committed = true }
    :: elected = true

    /* Rule 3: the holder stamps the command. */
    :: d_step {
            may_send && own_echo && pair_boot != 0 && pair_is_older && pair_holder + MARGIN <= echo_clock + window ->
            command_boot = pair_boot;
            command_apply_by = pair_unit + echo_clock + window - pair_holder - MARGIN
        }

    /* Rule 4: the unit checks and applies it. */
    :: d_step {
            command_boot != 0 && own_boot && in_time && token_is_current && !applied_this_boot ->
            assert(promised);
            assert(!ever_applied);
            applied_this_boot = true; ever_applied = true
        }

    /* Rule 5: once the successor has waited, some unit handles its command. This one may hear of it too. */
    :: d_step { elected && wait_left == 0 -> fenced_out = true }
    :: d_step { fenced_out -> unit_token = 2; heard_successor = true }

    /* Faults. */
    :: d_step { boot < 2 -> boot++; unit_clock = 0; applied_this_boot = false }
    :: atomic {
            process < 2 -> process++; pair_boot = 0; pair_unit = 0; pair_holder = 0;
            if
            :: holder_clock = 0
            :: holder_clock = WHOLE
            fi
        }
    od
}
