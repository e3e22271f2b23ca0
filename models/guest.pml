/* A batch that has a row after a guest shows after it in their other store too (internal/hot/batch/guest.go).
 *
 * Both are decided by the row's store, and prepared in one other. The guest leaves the queue at its decision. A batch that starts
 * later finds it by its barrier, and the queue tells one that is under way.
 *
 * Left out: aborts, since such a guest leaves only once it has ended; and a coordinator that finishes the batch, as it may ahead of an earlier batch too.
 *
 * BROKEN_UNTOLD      the queue tells no batch
 * BROKEN_LEFT_EARLY  the guest leaves before its decision is known, and says nothing
 */
bool held, started, turned, told, ahead;
bool prepared, decided, shown; /* the guest */

active proctype guest() {
end: atomic { !turned -> held = true; ahead = true }
    prepared = true;
#ifdef BROKEN_LEFT_EARLY
    held = false;
    decided = true;
#else
    decided = true;
#ifdef BROKEN_UNTOLD
    held = false;
#else
    atomic { told = started && !turned; held = false }
#endif
#endif
    atomic { shown = true; prepared = false }
}

active proctype batch() {
    started = true;
    if :: prepared && decided -> shown :: else fi; /* its barrier */
    atomic { !held -> turned = true }
    !told || !prepared;
    assert(!ahead || shown)
}
