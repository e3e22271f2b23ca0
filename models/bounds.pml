/*
 * A sequence's bound, and a failover (schema/30_draws.sql, txn/draws.go, node/postgres/bounds.go).
 *
 * A router shows an id with no replicated write if, after the draw, the sequence is under the ceiling that it knows. A bound is a
 * ceiling beyond what the sequence has logged, and the next primary raises the sequence to it. A setval of any sequence, or a new file
 * for this one, changes the stamp that a bound goes with. The log reaches the standbys in order, and at any time.
 *
 * Checked: the next primary gives no id that has been shown, not to a direct client either.
 *
 * Left out: the values that a record covers ahead, and a setval of this sequence, after which an id may come again.
 *
 * BROKEN_STALE: the router does not compare the stamp.
 * BROKEN_EARLY: the router uses a bound before it is replicated.
 * BROKEN_OPEN: a direct client is admitted before the raise.
 */
#define LAST 5

typedef Contents { byte value, stamp, bound, boundStamp }
Contents primary, standby;
byte known, knownStamp, shown;
bool crashed, raised;

inline replicate() {
    standby.value = primary.value; standby.stamp = primary.stamp;
    standby.bound = primary.bound; standby.boundStamp = primary.boundStamp
}

active proctype router() {
    byte id;
    do
    :: atomic { !crashed && primary.value < LAST -> primary.value++; id = primary.value }
        atomic {
            !crashed;
            if
#ifdef BROKEN_STALE
            :: primary.value <= known
#else
            :: primary.value <= known && primary.stamp == knownStamp
#endif
            :: else -> replicate()
            fi;
            shown = id
        }
    od
}

active proctype renewal() {
    byte bound, stamp;
    do
    :: atomic { !crashed -> bound = primary.value + 2; stamp = primary.stamp; primary.bound = bound; primary.boundStamp = stamp }
        atomic {
            !crashed;
#ifndef BROKEN_EARLY
            replicate();
#endif
            known = bound; knownStamp = stamp
        }
    od
}

active proctype others() {
    do
    :: atomic { !crashed && primary.stamp < 2 -> primary.stamp++ }
    :: atomic { !crashed -> replicate() }
    od
}

active proctype node() {
    crashed = true;
    atomic {
        if
        :: standby.boundStamp == standby.stamp && standby.value < standby.bound -> standby.value = standby.bound
        :: else
        fi;
        raised = true
    }
}

active proctype client() {
#ifdef BROKEN_OPEN
    crashed;
#else
    raised;
#endif
    assert(standby.value + 1 > shown)
}
