/* A read that carries the barrier's listing in its own flight, and asks the decider afterwards (Barrier.Missed).
 *
 * The reader has seen the transaction on its decider. Its answer stands only if the listed transaction is still undecided.
 *
 * BROKEN_LIST_LATE  it lists after it has read
 * BROKEN_FORGOTTEN  it takes a decision that has been dropped for one that is yet to come
 * BROKEN_NO_WAIT    it reads again at once
 */
bool prepared, decided, visible, recorded, old;

active proctype committer() {
    prepared = true;
    atomic { decided = true; recorded = true }
    visible = true;
    prepared = false
}

active proctype epochs() {
    old = true;
    visible && !prepared -> recorded = false
}

active proctype reader() {
    bool saw, listed, read, missed;
    saw = decided;
#ifdef BROKEN_LIST_LATE
    read = visible;
    listed = prepared;
#else
    listed = prepared;
    read = visible;
#endif
    missed = listed && recorded;
#ifndef BROKEN_NO_WAIT
    !missed || visible;
#endif
#ifndef BROKEN_FORGOTTEN
    missed = missed || listed && old;
#endif
    if :: missed -> read = visible :: else fi;
    assert(!saw || read)
}
