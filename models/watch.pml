/* One statement never sees an effect without its cause (internal/router/exec/watched.go).
 *
 * A transaction writes a table here and is decided elsewhere. A witness sees it there, and then writes a second table
 * here, which is never crossed. A statement reads both from one snapshot, at any time after its barrier. Nothing is
 * marked at first. All three use different routers.
 *
 * Left out: the rounds of a barrier, which barrier.pml has; and marks that run out, which the statement also confirms.
 *
 * BROKEN              the statement does not mark the second table
 * BROKEN_EARLY        its barrier begins before every router knows that mark
 * BROKEN_UNCONFIRMED  it does not confirm afterwards that the first table is still not crossed
 */
bool crossed, reader_knows, watched, witness_knows;
bool decided, cause, effect;

inline barrier() { if :: decided -> cause :: else fi }

active proctype committer() {
    crossed = true;
    reader_knows;
    decided = true;
    cause = true
}

active proctype renewals() {
    do
    :: crossed -> reader_knows = true
    :: watched -> witness_knows = true
    od
}

active proctype witness() {
    decided;
    if :: witness_knows -> barrier() :: else fi;
    effect = true
}

active proctype reader() {
    bool mixed, saw_cause, saw_effect, good = true;
    mixed = reader_knows;
    if
    :: mixed ->
#ifdef BROKEN_EARLY
        barrier();
        watched = true;
        witness_knows
#else
#ifndef BROKEN
        watched = true;
        witness_knows;
#endif
        barrier()
#endif
    :: else
    fi;
    atomic { saw_cause = cause; saw_effect = effect }
#ifndef BROKEN_UNCONFIRMED
    good = mixed || !reader_knows;
#endif
    assert(!good || saw_cause || !saw_effect)
}
