/* A borrower is shown an order that is still undecided (internal/hot/licence, internal/hot/queue/shown.go). Unless that borrower
 * fails, whoever begins afterwards must see the order, and so must whoever sees a note that was written afterwards.
 *
 * The order is decided in store 0. The reader's and the writer's router has a lease on store 1 only. A call to the queue may fail
 * at any time, as it does when the coordinator is paused or cut off, and the queue then goes on unawares.
 *
 * The writer may also find store 0 down, although that can still decide. It then strands the licence in store 1.
 *
 * Left out: the barrier and the cut, which take over from the decision; and the borrower's own batch, which follows the order's.
 *
 * BROKEN                  a statement waits for nothing
 * BROKEN_UNKNOWN          the queue lends before every router knows of its licence
 * BROKEN_UNFENCED         a batch does not check the licence as it decides
 * BROKEN_OTHERS_FIRST     a licence is taken from the other stores before it is taken from its decider
 * BROKEN_HEIR_SPARED      a borrower survives a wait that has run out of patience
 * BROKEN_HEIR_RETRIES     a borrower survives a batch that has met the fence
 * BROKEN_WRITER           only readers of the order's tables wait
 * BROKEN_UNSTRANDED       a writer that finds the decider down just goes on
 * BROKEN_STRANDED_UNKNOWN it does not wait until every router knows
 * BROKEN_RUNNING_SPARED   only a statement that begins later heeds a stranded licence
 */
bool marked[2], granted, router_knows, stranded, knows_stranded;
bool shown, outstanding, decided, heir_fails, note;

inline revoke() {
#ifdef BROKEN_OTHERS_FIRST
    marked[1] = false; marked[0] = false
#else
    marked[0] = false; marked[1] = false
#endif
}

inline await_lent() {
#ifdef BROKEN
    skip
#else
    if
    :: router_knows ->
        if
        :: !outstanding /* the queue's answer */
        :: revoke()
        fi
    :: else
    fi
#endif
}

active proctype licence() {
    marked[0] = true;
    marked[1] = true;
#ifndef BROKEN_UNKNOWN
    router_knows;
#endif
    granted = true
}

active proctype renewals() {
    do
    :: atomic { router_knows != marked[1] || knows_stranded != stranded -> router_knows = marked[1]; knows_stranded = stranded }
    od
}

bool turned, fenced;

active proctype queue() {
    atomic { granted && !decided && (!turned || fenced) -> shown = true; outstanding = true }
    atomic {
        outstanding -> outstanding = false; /* it calls the loan in */
#ifndef BROKEN_HEIR_SPARED
        heir_fails = true
#endif
    }
}

active proctype batch() {
    do
    :: atomic { !decided -> turned = true; fenced = granted }
#ifdef BROKEN_UNFENCED
        decided = true;
#else
        decided = !fenced || marked[0];
#endif
        atomic {
#ifndef BROKEN_HEIR_RETRIES
            heir_fails = heir_fails || !decided && outstanding;
#endif
            granted = granted && decided; outstanding = false; turned = false
        }
    od
}

active proctype writer() {
    shown;
#ifndef BROKEN_WRITER
    if
    :: await_lent()
    :: router_knows ->
#ifndef BROKEN_UNSTRANDED
        stranded = true;
#ifndef BROKEN_STRANDED_UNKNOWN
        knows_stranded;
#endif
#endif
        skip
    fi;
#endif
    note = true
}

active proctype reader() {
    bool later, heeds;
    later = shown;
    heeds = knows_stranded;
    await_lent();
    if
    :: atomic { !decided && (later || note) -> skip } /* it has missed the order */
#ifndef BROKEN_RUNNING_SPARED
        heeds = knows_stranded;
#endif
        !heeds; /* or else its client has none of that answer */
        decided && !outstanding;
        assert(heir_fails)
    :: else
    fi
}
