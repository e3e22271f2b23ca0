/*
 * A router's lease on one store, and the announcement of a change there (internal/store).
 *
 * The router renews, rests and uses the store in any order, and may sleep between any two steps. A renewal is a write
 * and then a read, and its lease may run out at any time after it was sent. The announcer changes the state twice, and
 * each time waits until the router's row acknowledges the change or is gone. It removes a row that has stood still for
 * longer than a lease, by which time every lease that was sent before it first saw that beat has run out.
 *
 * An extension is a renewal that a coordinator writes. It acknowledges only a later version than the row does, and holds nothing.
 *
 * Checked: whenever the router finds its lease valid, it knows every change whose announcement has ended. And no extension
 * takes back what the router's own write holds.
 *
 * Left out: failover, which waits a lease out as the announcer does; and clocks that run unevenly.
 *
 * With BROKEN_ORDER a renewal reads before it writes. With BROKEN_REST the router deletes its row before it stops
 * relying on the lease. With BROKEN_EXTEND it takes an extension for granted although its row has gone. With BROKEN_LATE
 * an extension writes the row whatever that says.
 */
byte version, announced;
bool row;                   /* the router's lease in the store */
byte beat, seen;
bool held;                  /* in the row */
byte known;                 /* the version that the router has acted on */
bool valid;                 /* its grant */
bool fresh, written;        /* the renewal under way: its lease has not run out; its write has committed */

inline write() { atomic { row = true; beat++; seen = known; written = true; if :: held = true :: held = false fi } }

inline acknowledge(acted_on) {
    beat = beat + row;
    if
#ifdef BROKEN_LATE
    :: row ->
#else
    :: row && seen < acted_on ->
#endif
        assert(seen < acted_on || !held); seen = acted_on; held = false
    :: else
    fi
}

inline extend() { atomic { acknowledge(known); written = row } }

/* An extension that the router has stopped waiting for. */
active proctype late() {
    byte sent;
    sent = known;
    atomic { acknowledge(sent) }
}

active proctype router() {
    byte read, renewals;
    do
    :: renewals < 4 ->
        atomic { renewals++; fresh = true; written = false }
#ifdef BROKEN_ORDER
        read = version; write();
#else
        write(); read = version;
#endif
        known = read;
        valid = fresh
    :: renewals < 4 ->      /* a coordinator extends the lease, if the store still has it */
        atomic { renewals++; fresh = true; written = false }
        extend(); read = version;
#ifdef BROKEN_EXTEND
        written = true;
#endif
        if
        :: written -> known = read; valid = fresh
        :: else
        fi
    :: row ->
#ifdef BROKEN_REST
        row = false; valid = false
#else
        valid = false; row = false
#endif
    od
}

active proctype session() {
    do
    :: atomic { valid -> assert(known >= announced) }
    od
}

active proctype clock() {
    do
    :: valid = false
    :: atomic { valid = false; fresh = false }
    od
}

active proctype announcer() {
    byte watched;
    do
    :: version < 2 ->
        version++;
        do
        :: !row || seen >= version -> break
        :: atomic { row -> watched = beat }
            /* A lease's time passes. A renewal that has yet to write was perhaps sent just now. */
            atomic {
                if
                :: beat == watched -> valid = false; fresh = fresh && !written
                :: else
                fi
            }
            atomic {
                if
                :: beat == watched -> row = false
                :: else
                fi
            }
        od;
        announced = version
    od
}
