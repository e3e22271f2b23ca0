/* Snapshots that no cut has ordered show one moment, if a tally finds that the fetched rows have not stirred since (internal/cross/join/tally.go).
 *
 * Each of two stores has room for one row of a fetch. Three transactions, one after another, each insert or delete it in one store or in
 * both. One that writes both is prepared in both before it shows in either. Vacuum removes the index entries that no snapshot can need.
 *
 * BROKEN             entries are not counted
 * BROKEN_NO_XMAX     a row's xmax is not looked at
 * BROKEN_NO_WAIT     a store is tallied before the other has its snapshot
 * BROKEN_NO_HORIZON  vacuum does not spare what has come and gone since the snapshot
 */
bool row[2];       /* what a new snapshot shows */
bool truth[2];     /* what one PostgreSQL would */
byte version[2];   /* of the row */
bool inserting[2], deleting[2];
byte dead[2], spared[2], snapshots[2];
bool reading;
byte moments;      /* a bit for each value that truth has had during the read */

#define BIT(of) (1 << (2 * of[0] + of[1]))

inline write(s) { atomic { inserting[s] = !row[s]; deleting[s] = row[s] } }
inline commit(s) {
    atomic {
        if
        :: !shown -> shown = true; truth[0] = truth[0] ^ (stores & 1); truth[1] = truth[1] ^ (stores >> 1); moments = moments | reading * BIT(truth)
        :: else
        fi;
        if
        :: deleting[s] && snapshots[s] -> spared[s]++
        :: deleting[s] && !snapshots[s] -> dead[s]++
        :: else
        fi;
        row[s] = !row[s]; version[s]++; inserting[s] = false; deleting[s] = false
    }
}

active proctype writer() {
    byte n, stores, first;
    bool shown;
    for (n : 1 .. 3) {
        shown = false;
        if
        :: stores = 1; write(0); commit(0)
        :: stores = 2; write(1); commit(1)
        :: stores = 3; write(0); write(1); select(first : 0 .. 1); commit(first); commit(1 - first)
        fi
    }
}

active proctype vacuum() {
    do
    :: dead[0] = 0
    :: dead[1] = 0
#ifdef BROKEN_NO_HORIZON
    :: spared[0] = 0
    :: spared[1] = 0
#endif
    od
}

inline snapshot(s) { atomic { saw[s] = row[s]; seen[s] = version[s]; snapshots[s]++ } }
inline tally(s) {
    atomic {
#ifndef BROKEN
        good = good && row[s] + inserting[s] + dead[s] + spared[s] == saw[s];
#endif
#ifndef BROKEN_NO_XMAX
        good = good && (!saw[s] || version[s] == seen[s] && !deleting[s])
#endif
    }
}

active proctype reader() {
    bool saw[2], good = true;
    byte seen[2];
    atomic { reading = true; moments = BIT(truth) }
    snapshot(0);
#ifdef BROKEN_NO_WAIT
    tally(0); snapshot(1);
#else
    snapshot(1); tally(0);
#endif
    tally(1);
    assert(!good || moments & BIT(saw))
}
