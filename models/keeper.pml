/* While the first coordinator runs and the second hears it, no router takes a hot row to another queue (internal/base/rpc/keeper.go).
 * A batch of another queue would pass every ticket that the first has given for that row.
 *
 * A router's links may fall silent or be reset at any time, and its way to the first coordinator may be cut for good. What it knows of the
 * second one's hearing is as old as its last ping. Routers do not affect each other's choice, so there is one.
 *
 * Left out: a first coordinator that comes back, and a router that is cut off from both. Either costs the open tickets, and no right answer (queue.pml).
 *
 * BROKEN_BY_ITSELF   a router that misses the first coordinator takes the second
 * BROKEN_NO_REDIAL   one whose links were both reset takes its own queue before it has dialled again
 * BROKEN_NO_RELAY    one that is cut off from the first does not dial it through the second
 */
bool dead;                          /* the first coordinator */
bool heard = true;                  /* by the second */
bool cut;                           /* the router's own way to the first */
bool linked[2] = true, failed[2];   /* the router has a link; its last try to get one has failed */
bool vouched = true;                /* the second's last answer */
bool served;
byte losses;

active proctype world() {
end:
    do
    :: !dead -> dead = true
    :: dead && heard -> heard = false
    :: !cut -> cut = true
    :: atomic { losses < 3 && linked[0] && linked[1] -> losses++; linked[0] = false; if :: linked[1] = false :: skip fi }
    :: break
    od;
    /* No more faults. Whatever has happened is noticed in the end. */
    heard = !dead;
    timeout;
    assert(served)
}

active proctype links() {
end:
    do
    :: atomic { linked[1] && vouched != heard -> vouched = heard }
    :: atomic { linked[0] && (dead || cut && losses < 4) -> linked[0] = false; losses = 4 }
    :: atomic { !linked[1] -> linked[1] = true; vouched = heard }
    :: atomic { !linked[0] && !dead && !cut -> linked[0] = true; failed[0] = false }
    :: atomic { !linked[0] && !failed[0] && (dead || cut) -> failed[0] = true }
#ifndef BROKEN_NO_RELAY
    :: atomic { !linked[0] && !dead && linked[1] && vouched -> linked[0] = true; failed[0] = false }
#endif
    od
}

active proctype order() {
    atomic {
        if
        :: linked[0]
#ifdef BROKEN_BY_ITSELF
        :: !linked[0] && linked[1] -> assert(dead)
#else
        :: !linked[0] && linked[1] && !vouched -> assert(dead)
#endif
#ifdef BROKEN_NO_REDIAL
        :: !linked[0] && !linked[1] -> assert(dead)
#else
        :: !linked[0] && !linked[1] && failed[0] && failed[1] -> assert(dead)
#endif
        fi;
        served = true
    }
}
