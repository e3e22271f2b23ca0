/* A statement that looks twice, and holds no commits, shows one moment (internal/cross/join/optimistic.go).
 *
 * Store 0 has the rows of the open fetch, and store 1 one row that a unique key pins. Transactions follow one another,
 * each decided elsewhere and changing both; the values go back and forth. The next may be prepared in a store as soon as
 * the last has shown there. The answer is right if both stores show the same number of transactions.
 *
 * A second reader takes that row alone, and passes no barrier if a probe finds it quiet (internal/cross/join/probe.go). It must
 * see all that was decided when it began.
 *
 * Left out: failovers and flips, after which the passes do not count; and more pinned rows, which behave alike.
 *
 * BROKEN                the open fetch does not follow a barrier
 * BROKEN_IGNORES_BUSY   a row that was locked at the first pass gets no barrier
 * BROKEN_IGNORES_XMAX   a new xmax at the second pass is not noticed
 * BROKEN_VALUES         the second pass compares values and not versions, as it would have to for an open fetch
 * BROKEN_PROBES_LAST    the probe follows the read
 */
#define TXNS 3
byte prepared[2], decided, shown[2]; /* how many transactions have come that far */

active [2] proctype participant() {
    byte s = _pid;
    do
    :: prepared[s] < TXNS ->
        prepared[s]++;
        decided == prepared[s];
        shown[s]++
    :: else -> break
    od
}

active proctype decider() {
    do :: atomic { prepared[0] > decided && prepared[1] > decided -> decided++ } od
}

inline barrier(s) { wanted = decided; shown[s] >= wanted }
inline look(version, busy) { atomic { version = shown[1]; busy = prepared[1] > shown[1] } }

active proctype reader() {
    byte wanted, first, second, open;
    bool was_busy, is_busy, good;
    look(first, was_busy);
#ifndef BROKEN
    barrier(0);
#endif
    open = shown[0];
#ifndef BROKEN_IGNORES_BUSY
    if :: was_busy -> barrier(1) :: else fi;
#endif
    look(second, is_busy);
#ifdef BROKEN_VALUES
    good = first % 2 == second % 2;
#else
    good = first == second;
#endif
#ifndef BROKEN_IGNORES_XMAX
    good = good && (was_busy || !is_busy);
#endif
    assert(!good || open == first)
}

active proctype prober() {
    byte wanted, version, ignored;
    bool busy;
    wanted = decided;
#ifdef BROKEN_PROBES_LAST
    version = shown[1];
    look(ignored, busy);
#else
    look(ignored, busy);
    version = shown[1];
#endif
    assert(busy || version >= wanted)
}
