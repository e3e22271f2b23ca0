/*
 * A sequence in a flip (schema/21_authority.sql, catalogedit/schema/22_setval.sql).
 *
 * No trigger sees a draw, so nextval gets a body that asks the fence. A backend meets that body only in a plan that it has made
 * since, and dropping every plan is too slow for a stall. So the body is given beforehand, and asks only while a flag is up.
 * A sweep takes the body back at any time that no group is fenced, and leaves the plans as they are.
 *
 * Two groups of one store flip at once, and either may back off. The backend draws from the first one's sequence in one
 * transaction after another. Each step that touches the body or the flag holds one lock. A sequence's writes show at once,
 * and a row's at the commit.
 *
 * Checked: the old owner gives no value after the hand-over has read the sequence.
 *
 * Left out: a transaction that spans the fence, for which see journal/departures.md.
 *
 * BROKEN_TRUSTS: the fence takes the body for granted.
 * BROKEN_EARLY: the retirement lowers the flag before it has used the sequence up.
 * BROKEN_SELFISH: a step lowers the flag whatever the other group's state.
 */
mtype = { owner, fenced, handed, follower };

mtype state[2] = owner;
bool frozen[2], usedUp[2];
bool body, flag, locked;
bool planned, planAsks;     /* the backend's cached plan */

#define SHUT(g) (state[g] == fenced || state[g] == handed)

inline lock() { atomic { !locked -> locked = true } }

inline guard() {
    if
    :: !body -> body = true; planned = false
    :: else
    fi
}

inline lower() {
#ifdef BROKEN_SELFISH
    flag = false
#else
    flag = SHUT(1 - g)
#endif
}

proctype mover(byte g) {
    atomic { !locked -> guard() }
    lock();
    frozen[g] = true;
    flag = true;
    atomic {
#ifndef BROKEN_TRUSTS
        guard();
#endif
        state[g] = fenced; locked = false
    }
    if
    :: frozen[g] = false;
        lock();
        lower();
        atomic { state[g] = owner; locked = false }
    :: state[g] = handed;
#ifndef BROKEN_EARLY
        usedUp[g] = true;
#endif
        lock();
        lower();
        usedUp[g] = true;
        atomic {
            if
            :: state[g] = follower
            :: skip /* it rolls back */
            fi;
            locked = false
        }
    fi
}

proctype sweep() {
    do
    :: atomic { !locked && !SHUT(0) && !SHUT(1) -> body = false }
    od
}

proctype backend() {
    do
    :: planned = false
    :: atomic {
        if
        :: !planned -> planned = true; planAsks = body
        :: else
        fi;
        assert(usedUp[0] || planAsks && flag && frozen[0] || state[0] == owner || state[0] == fenced)
    }
    od
}

init {
    atomic { run mover(0); run mover(1); run sweep(); run backend() }
}
