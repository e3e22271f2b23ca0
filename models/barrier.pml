/* A reader that has seen a transaction on its decider must see it on the other store (internal/commit/barrier, xact.Marker).
 *
 * Two routers commit one transaction each, on a table that nothing has crossed before. The reader is on a third
 * router, and shares that router's rounds.
 *
 * Left out: failovers, since a round counts only if the lease vouches for its primary; and aborts, which show nowhere.
 *
 * BROKEN              a reader counts a round that began before it arrived
 * BROKEN_MARK_SEEN    a router relies on a mark that it sees, before every router knows it
 */
#define TXNS 2
bool marked, reader_knows;
bool prepared[TXNS], decided[TXNS], visible[TXNS];
byte begun, ended, wanted; /* rounds */

active [TXNS] proctype committer() {
    byte t = _pid;
#ifdef BROKEN_MARK_SEEN
    if :: marked :: else -> marked = true; reader_knows fi;
#else
    marked = true;
    reader_knows;
#endif
    prepared[t] = true;
    decided[t] = true;
    visible[t] = true;
    prepared[t] = false
}

active proctype renewal() { marked -> reader_knows = true }

active proctype rounds() {
    bool listed[TXNS];
    byte t;
    do
    :: atomic { begun == 0 || wanted > begun -> begun++ } /* the first is for some other reader */
        atomic { listed[0] = prepared[0]; listed[1] = prepared[1] }
        for (t : 0 .. TXNS - 1) {
            if :: listed[t] && decided[t] -> visible[t] :: else fi
        }
        ended = begun
    od
}

active proctype reader() {
    bool saw[TXNS];
    atomic { saw[0] = decided[0]; saw[1] = decided[1] }
    if
    :: reader_knows ->
#ifdef BROKEN
        wanted = (begun > ended -> begun : begun + 1);
#else
        wanted = begun + 1;
#endif
        ended >= wanted
    :: else
    fi;
    assert((!saw[0] || visible[0]) && (!saw[1] || visible[1]))
}
