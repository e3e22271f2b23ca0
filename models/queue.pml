/* The ids that transactions are given under a hot row become visible in increasing order, for every sequence, although
 * members only update the row later, in batches (internal/hot/queue).
 *
 * There is one row, which is in the store that decides, and there are two sequences. The rows that take their ids are in
 * another store, where they show when a batch's prepared participant is finished. A member is shown its ids under a ticket, or
 * leaves them to its batch, which draws anew unless a ticket of the member's own still holds. A batch has one member. A foreigner locks the row without asking, draws, and commits.
 * The queue's waits have bounds, so here it never waits for a ticket: any later draw may pass it.
 *
 * Left out: reads, holders, several rows and failed batches, which the queue's own simulation has; and a foreigner's place
 * in the order of finishing, which is that of barrier.pml.
 *
 * BROKEN_NO_VERSION     a batch does not compare the row's version
 * BROKEN_NO_NEWS        a version that one batch has found changed does not stop the others
 * BROKEN_NO_PASS        a ticket is neither waited for nor passed
 * BROKEN_DRAWS_APART    a ticket draws from the second sequence when it needs to, and not with the first
 * BROKEN_KEEPS_IDS      a member keeps the ids of a ticket that it has given up
 * BROKEN_DECIDE_ORDER   a batch does not wait for its turn
 * BROKEN_FINISH_ORDER   a batch finishes without regard to those decided before it
 */
#define MEMBERS 3

byte next[2], visible[2]; /* by sequence: the last id that was drawn, and the highest that shows */
byte version;
bool locked;
byte decided, finished; /* how many have come that far */

/* the queue's */
byte known, stamps;
byte stamp[MEMBERS]; /* of a member's ids; 0 until it has any */
bool ticketed[MEMBERS], passed[MEMBERS];
byte started, ended; /* batches */

inline draw(s) { next[s]++; id[s] = next[s] }

inline stamped() { stamps++; stamp[_pid] = stamps }

inline appear() {
    assert(id[0] > visible[0] && id[1] > visible[1]);
    visible[0] = id[0];
    visible[1] = id[1];
    finished++
}

/* pass refuses some of the others who have drawn. */
inline pass(which) {
    for (i : 0 .. MEMBERS - 1) { passed[i] = passed[i] || i != _pid && stamp[i] != 0 && which }
    i = 0
}

active [MEMBERS] proctype member() {
    byte id[2], place, expected, found, number, i;
    if
    :: atomic { stamped(); ticketed[_pid] = true; draw(0)
#ifdef BROKEN_DRAWS_APART
       }; atomic { skip
#endif
       ; draw(1) };
       atomic { place = started; started++ }
    :: atomic { stamped(); ticketed[_pid] = true; draw(0); draw(1) }; /* its own, which it gives up; else it is as above */
       atomic { stamped(); ticketed[_pid] = false; passed[_pid] = false;
#ifndef BROKEN_KEEPS_IDS
           draw(0); draw(1);
#endif
           place = started; started++ }
    :: atomic { stamped(); draw(0); draw(1); place = started; started++ }
    fi;
    atomic { /* its turn */
#ifndef BROKEN_DECIDE_ORDER
        ended == place;
#endif
        if
        :: passed[_pid] -> ended++; goto done
        :: else
        fi;
#ifndef BROKEN_NO_PASS
        pass(ticketed[i] && stamp[i] < stamp[_pid]);
#endif
        expected = known
    }
    atomic { /* the serial step, in the store */
        found = version;
        if
        :: locked -> found = expected
#ifndef BROKEN_NO_VERSION
        :: !locked && version != expected
#endif
        :: else -> version++; decided++; number = decided
        fi
    }
    atomic { /* the queue hears of it */
#ifndef BROKEN_NO_NEWS
        if
        :: found != known -> pass(true)
        :: else
        fi;
#endif
        known = found + (number != 0);
        ended++
    }
    if
    :: number != 0 ->
        atomic {
#ifndef BROKEN_FINISH_ORDER
            finished == number - 1;
#endif
            appear()
        }
    :: else
    fi;
done:
    skip
}

active proctype foreigner() {
    byte id[2], number;
    locked = true;
    atomic { draw(0) }
    atomic { draw(1) }
    atomic { version++; decided++; number = decided; locked = false }
    atomic { finished == number - 1; appear() }
}
