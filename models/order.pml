/* Of any two snapshots, one has all the cross-store commits of the other. cleave does not keep this yet: see journal/bugs/two-stores-show-commits-in-opposite-orders.md.
 *
 * Two transactions write two stores, and either may decide. A reader of each store passes the barrier, and then reads.
 * This is the design that would keep it: a read counts only if no participant that it missed is decided by the time that it asks.
 *
 * BROKEN_AS_BUILT        the barrier alone
 * BROKEN_LISTED_BEFORE   the read asks only about the participants that were prepared just before its snapshot
 */
byte prepared[2], decided, visible[2], saw[2], reads; /* a bit for each transaction */

active [2] proctype committer() {
    byte me = 1 << _pid, decider;
    select(decider : 0 .. 1);
    prepared[1 - decider] = prepared[1 - decider] | me;
    atomic { decided = decided | me; visible[decider] = visible[decider] | me }
    atomic { visible[1 - decider] = visible[1 - decider] | me; prepared[1 - decider] = prepared[1 - decider] & ~me }
}

active [2] proctype reader() {
    byte at = _pid - 2, listed;
    do
    :: listed = prepared[at];
        listed = listed & decided;
        (visible[at] & listed) == listed;
#if defined(BROKEN_AS_BUILT)
        saw[at] = visible[at];
        listed = 0;
#elif defined(BROKEN_LISTED_BEFORE)
        listed = prepared[at];
        saw[at] = visible[at];
#else
        atomic { saw[at] = visible[at]; listed = prepared[at] }
#endif
        if :: (listed & decided) == 0 -> break :: else fi
    od;
    atomic { reads++; assert(reads < 2 || (saw[0] & ~saw[1]) == 0 || (saw[1] & ~saw[0]) == 0) }
}
