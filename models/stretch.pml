/*
 * Long leases, for a store whose disks are slow (internal/node/postgres/stretch.go, internal/store/stretch.go).
 *
 * The primary's supervisor grants them, withdraws them, and deletes its row once a long lease's time has passed. The router renews
 * as in lease.pml, and reads that row before its renewal commits. The waiter is an announcer that removes a lease which has stood
 * still, or the winner of an election, whose voters have sealed their logs. It waits a short lease out, then looks for the
 * supervisor's row, and waits a long lease out if that is there.
 *
 * Checked: the router has no valid lease once the waiter has gone ahead, until it renews again.
 *
 * With BROKEN_LATE the router reads the row after its commit. With BROKEN_DELETE the supervisor deletes the row at once.
 */
mtype = { none, granted, withdrawn };
mtype row = none;
byte beat;
bool gone;                  /* the waiter has gone ahead, and no renewal has been written since */
byte lease, sending;        /* what is left of the router's lease, and of the renewal under way: 2 a short lease's time, 1 only a long one's */
bool is_long, will_be_long, written;

/* Time passes since a beat was seen. A renewal that has yet to write was perhaps sent just now. */
inline pass(left) {
    lease = (lease > left -> left : lease);
    sending = (written && sending > left -> left : sending)
}

active proctype router() {
    byte renewals;
    do
    :: renewals < 3 ->
        atomic { renewals++; sending = 2; written = false; will_be_long = false }
        will_be_long = row == granted;
        atomic { beat++; written = true; gone = false }
#ifdef BROKEN_LATE
        will_be_long = row == granted;
#endif
        atomic { lease = sending; is_long = will_be_long }
    od
}

active proctype session() {
    do
    :: atomic { lease == 2 || lease == 1 && is_long -> assert(!gone) }
    od
}

active proctype supervisor() {
    byte times;
    do
    :: times < 2 ->
        atomic { times++; row = granted }
        row = withdrawn;
        if
        :: skip             /* the disks are slow again */
        ::
#ifndef BROKEN_DELETE
            atomic { lease = (is_long -> 0 : lease); sending = (will_be_long -> 0 : sending) }
#endif
            row = none
        fi
    od
}

active proctype waiter() {
    byte watched;
    bool stretched;
    do
    :: watched = beat;
        atomic { if :: beat == watched -> pass(1) :: else fi }
        stretched = row != none;
        atomic { if :: beat == watched && stretched -> pass(0) :: else fi }
        atomic { gone = gone || beat == watched }
    od
}
