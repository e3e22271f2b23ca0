/* Of any two snapshots, one has all the cross-store commits of the other (internal/router/txn/order.go).
 *
 * Two transactions write two stores, and either may decide. A reader of each store lists the prepared participants before and after its snapshot.
 * That counts only if none of them is decided by the time that it asks, and if the count of finishes has stood still.
 *
 * BROKEN_BARRIER_ALONE   it waits for those of the first listing that are decided, and then reads
 * BROKEN_LISTED_BEFORE   it has no second listing
 * BROKEN_LISTED_AFTER    it has no first
 * BROKEN_UNCOUNTED       it has no count
 */
byte prepared[2], decided, visible[2], saw[2]; /* a bit for each transaction */
byte finishes[2], reads;

active [2] proctype committer() {
    byte me = 1 << _pid, decider;
    select(decider : 0 .. 1);
    prepared[1 - decider] = prepared[1 - decider] | me;
    atomic { decided = decided | me; visible[decider] = visible[decider] | me }
    finishes[1 - decider]++;
    visible[1 - decider] = visible[1 - decider] | me;
    prepared[1 - decider] = prepared[1 - decider] & ~me
}

active [2] proctype reader() {
    byte at = _pid - 2, listed, count;
    do
    :: count = finishes[at];
        listed = prepared[at];
#if defined(BROKEN_BARRIER_ALONE)
        listed = listed & decided;
        (visible[at] & listed) == listed;
        saw[at] = visible[at];
        break;
#elif defined(BROKEN_LISTED_AFTER)
        listed = 0;
#endif
        saw[at] = visible[at];
#ifndef BROKEN_LISTED_BEFORE
        listed = listed | prepared[at];
#endif
#ifndef BROKEN_UNCOUNTED
        count = finishes[at] - count;
#else
        count = 0;
#endif
        if :: count == 0 && (listed & decided) == 0 -> break :: else fi
    od;
    atomic { reads++; assert(reads < 2 || (saw[0] & ~saw[1]) == 0 || (saw[1] & ~saw[0]) == 0) }
}
