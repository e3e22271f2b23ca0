/* A statement that looks at two stores at once, and then again, shows one moment if no more than one transaction has ended
 * in each meanwhile (internal/cross/join/second.go).
 *
 * Each store has the rows of an open fetch. Transactions follow one another, each decided elsewhere; some change those rows
 * in both stores, back and forth, and the others change only other rows. The answer is right if both stores show the rows
 * of the same transaction, and that is no older than the last that was decided when the statement began.
 *
 * Left out: failovers and flips, after which the passes do not count; and pinned rows, which are in optimistic.pml.
 *
 * BROKEN              two transactions may have ended
 * BROKEN_NO_LISTING   prepared participants are not listed
 * BROKEN_LISTS_LAST   nothing shows that no participant has ended between the second pass and the listing
 */
#define TXNS 3
byte prepared[2], decided, shown[2]; /* how many transactions have come that far */
bool changes[TXNS + 1];
bool rows[TXNS + 1];                 /* after each transaction */
bool chosen;

active [2] proctype participant() {
    byte s = _pid;
    chosen;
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

byte first[2], looked, proved;
bool good = true;

proctype look(byte s) {
    byte second, later;
    bool listed;
    atomic { first[s] = shown[s]; looked++ }
    looked == 2;
    second = shown[s];
    listed = prepared[s] > shown[s] && changes[prepared[s]];
    later = shown[s];
    atomic {
        good = good && rows[first[s]] == rows[second];
#ifndef BROKEN
        good = good && second <= first[s] + 1;
#endif
#ifndef BROKEN_NO_LISTING
        good = good && !listed;
#endif
#ifndef BROKEN_LISTS_LAST
        good = good && later == second;
#endif
        proved++
    }
}

init {
    byte n, began;
    atomic {
        for (n : 1 .. TXNS) {
            if :: changes[n] = true :: skip fi;
            rows[n] = rows[n - 1] != changes[n]
        }
        chosen = true
    }
    began = decided;
    atomic { run look(0); run look(1) }
    proved == 2;
    if
    :: good ->
        assert(rows[first[0]] == rows[first[1]]);
        for (n : began .. decided) { good = good && rows[n] != rows[first[0]] }
        assert(!good)
    :: else
    fi
}
