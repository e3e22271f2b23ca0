/* The copy of one table racing live writes, with movers that may pause for any length of time.
 *
 * One row stands for all, since keys do not interact. It lives on one of two pages, so that an update can move it into
 * a chunk that is already copied, or out of one. Each write is a version, and a snapshot is a version number. The target
 * has no index during the copy, so it is a bag: one place for each chunk's copy of the row, and one for the relay's.
 *
 * Any batch may be a backlog, which only parks its keys and takes the table back to the phase before the replay. Only a live table
 * counts for a verification or a flip.
 *
 * Left out: failover (a snapshot is used only once a replicated write has made it durable), tables with no key, and DDL.
 *
 * BROKEN_NO_PURGE     the rows of parked keys are not deleted
 * BROKEN_EARLY_PURGE  they are deleted before the relay has passed the last chunk's snapshot
 * BROKEN_NO_REPLAY    they are not read again
 * BROKEN_BACKLOG      a backlog is parked, and the table still counts as live
 * BROKEN_NO_TERM      a mover's writes do not check its term
 */
#define WRITES 2
#define ABSENT 2
#define RELAYED 2
#define copies ((copy[0] > 0) + (copy[1] > 0) + (copy[RELAYED] > 0))
#define value (copy[0] + copy[1] + copy[RELAYED])
#define want(v) (page[v] == ABSENT -> 0 : v)
#ifdef BROKEN_NO_TERM
#define current true
#else
#define current (term == mine)
#endif

mtype = { rows, indexes, replay, live, backlog };

byte now = 1;               /* the source's latest version */
byte page[WRITES + 2];      /* where the row is in each version */

byte copy[3];               /* the versions that the target holds; 0 for none */
bool chunkDone[2];
byte applied = 1;
bool parked, missing;
mtype phase = rows;
byte term;

active proctype application() {
    do
    :: atomic {
        now <= WRITES -> now++;
        if :: page[now] = 0 :: page[now] = 1 :: page[now] = ABSENT fi
    }
    od
}

inline settle() {
#ifndef BROKEN_NO_PURGE
    if :: parked -> copy[0] = 0; copy[1] = 0; copy[RELAYED] = 0 :: else fi;
#endif
#ifndef BROKEN_NO_REPLAY
    missing = missing || parked;
#endif
    parked = false
}

/* The worker's rows and the lead's position commit separately. */
inline batch() {
    atomic {
        s = now; was = phase; changed = s > position;
        if :: changed && (was == live || was == replay) -> was = backlog :: true fi
    };
    if
    :: was == live && changed || was == replay && (changed || missing) ->
        atomic {
            current;
            assert(copy[RELAYED] <= s);                    /* never back in time */
            copy[0] = 0; copy[1] = 0; copy[RELAYED] = want(s)
        }
    :: else
    fi;
    atomic {
        current;
        if
        :: was == replay -> missing = false; phase = live
        :: was == backlog ->
            parked = true;
#ifndef BROKEN_BACKLOG
            phase = indexes
#endif
        :: was == rows || was == indexes -> parked = parked || changed
        :: else
        fi;
        applied = s; position = s;
        assert(phase != live || copies <= 1 && value == want(s));
        s = 0; was = 0; changed = false
    }
}

/* A chunk is read, the relay may run any number of batches, and then the chunk commits. */
active [2] proctype mover() {
    byte mine, position, s, read[2];
    mtype was;
    bool changed;
    bit c;

    atomic { term++; mine = term; position = applied };
    do
    :: batch()
    :: atomic {
        phase == rows -> if :: c = 0 :: c = 1 fi;
        if :: !chunkDone[c] && read[c] == 0 -> read[c] = now :: else fi; c = 0
    }
    :: atomic {
        current -> if :: c = 0 :: c = 1 fi;
        if
        :: read[c] > 0 && !chunkDone[c] -> chunkDone[c] = true; copy[c] = (page[read[c]] == c -> read[c] : 0); read[c] = 0
        :: else
        fi; c = 0
    }
    :: phase == rows && chunkDone[0] && chunkDone[1] ->
#ifndef BROKEN_EARLY_PURGE
        batch();
#endif
        atomic {
            current && phase == rows -> settle(); phase = indexes;
            assert(copies <= 1)                            /* the unique indexes can be built */
        }
    :: atomic { current && phase == indexes -> settle(); phase = replay }
    od
}
