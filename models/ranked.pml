/* The branches of one hot row's members show in the order of their decisions, and one that its client is told of survives a failover
 * (internal/hot/batch/branches.go, internal/commit/xact/ranked.go).
 *
 * Each is in a batch of its own, and all are prepared in one store. Its batch commits it without waiting for the standbys, and may stop at
 * any step. A helper, such as a barrier or its router, may finish any that is decided. A failover keeps any part of the log that has
 * all which was replicated, and the rest is prepared again. A statement for an earlier primary fails.
 *
 * BROKEN_NO_EARLIER    a helper finishes only the branch that it has met
 * BROKEN_OLD_PRIMARY   a batch trusts a predecessor that an earlier primary has committed
 * BROKEN_NO_SYNC       a batch tells the client before a replicated write has followed
 */
#define N 3

byte decided, shown, replicated; /* how many of the branches are */
byte primary = 1;
byte on[N]; /* the primary on which its batch has committed each */
bool done[N], told[N];

inline commit(i) {
    if
    :: at != primary -> goto stop
    :: at == primary -> assert(shown >= i); shown = (shown > i -> shown : i + 1)
    fi
}

inline earlier(i) {
    j = shown; /* the listing */
    do
    :: j < i -> atomic { commit(j); j++ }
    :: else -> break
    od
}

active [N] proctype batch() {
    byte at, j;
    atomic { decided == _pid; decided++ }
    at = primary;
    if
    :: _pid == 0 || told[_pid - 1]
    :: else ->
        done[_pid - 1];
        if
#ifdef BROKEN_OLD_PRIMARY
        :: on[_pid - 1] == 0 -> earlier(_pid)
#else
        :: on[_pid - 1] != at -> earlier(_pid)
#endif
        :: else
        fi
    fi;
    if
    :: goto stop
    :: atomic { commit(_pid); on[_pid] = at; done[_pid] = true }
    fi;
    atomic {
        if
        :: at == primary ->
#ifndef BROKEN_NO_SYNC
            replicated = shown;
#endif
            told[_pid] = true
        :: else
        fi
    }
stop:
    done[_pid] = true
}

active proctype helper() {
    byte at, j, mine;
    select(mine : 0 .. 2);
    decided > mine;
    at = primary;
#ifndef BROKEN_NO_EARLIER
    earlier(mine);
#endif
    atomic { commit(mine) }
stop:
    skip
}

active proctype failover() {
    atomic {
        primary++;
        do
        :: shown > replicated -> shown--; assert(!told[shown])
        :: break
        od
    }
}
