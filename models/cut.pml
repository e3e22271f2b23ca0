/* Snapshots of two stores, taken on a cut, show one moment (internal/commit/cut).
 *
 * The cut reads stores 0 and 1. A cross-store transaction writes both and is decided by store 2, which no mark names
 * at first. A client writes store 0 alone and, once answered, store 1 alone. Nothing is marked joined at first. Any
 * gate may expire at any time.
 *
 * Left out: other cuts, which share the gates; and a failover, which is a gate that expires.
 *
 * BROKEN              the cut does not confirm that its gates stayed closed
 * BROKEN_NO_BARRIER   it does not wait for transactions that are decided
 * BROKEN_OLD_MARKS    it does not confirm that the marks are those of its plan
 * BROKEN_UNANNOUNCED  it does not wait for routers to know the joined mark
 */
#define STORES 3
#define DECIDER 2
bool closed[STORES];
byte passing[STORES];
bool crossed, joined, writer_knows;
bool decided, cross[2], single[2];

inline enter(s) { atomic { !closed[s] -> passing[s]++ } }
inline close(s) { atomic { passing[s] == 0 -> closed[s] = true } }

active proctype committer() {
    crossed = true;
    enter(DECIDER);
    decided = true;
    passing[DECIDER]--;
    if :: cross[0] = true; cross[1] = true :: cross[1] = true; cross[0] = true fi
}

active proctype writer() {
    byte s;
    for (s : 0 .. 1) {
        if
        :: writer_knows -> enter(s); single[s] = true; passing[s]--
        :: else -> single[s] = true
        fi
    }
}

active proctype renewal() { joined -> writer_knows = true }

active proctype expiry() { do :: closed[0] = false :: closed[1] = false :: closed[DECIDER] = false od }

active proctype cut() {
    bool planned, saw_cross[2], saw_single[2], good = true;
    joined = true;
#ifndef BROKEN_UNANNOUNCED
    writer_knows;
#endif
    planned = crossed;
    close(0);
    close(1);
    if :: planned -> close(DECIDER) :: else fi;
#ifndef BROKEN_NO_BARRIER
    if :: decided -> cross[0] && cross[1] :: else fi;
#endif
    atomic { saw_cross[0] = cross[0]; saw_single[0] = single[0] }
    atomic { saw_cross[1] = cross[1]; saw_single[1] = single[1] }
#ifndef BROKEN
    good = closed[0];
    good = good && closed[1];
    good = good && (!planned || closed[DECIDER]);
#endif
#ifndef BROKEN_OLD_MARKS
    good = good && planned == crossed;
#endif
    assert(!good || saw_cross[0] == saw_cross[1] && (!saw_single[1] || saw_single[0]))
}
