/*
 * The flip of one group from a source to a target (internal/move/cutover, schema/21_authority.sql).
 *
 * Each step of a store is one atomic compare-and-set, as it is one statement. Two movers may die or sleep at any step,
 * a rescuer may reopen or finish at any time, and two writers each hold the group's lock across a transaction. A
 * reopening may roll back after it has set the epoch sequence, as in a crash.
 *
 * The copy changes too: a migration empties it without meeting the source's fence, a router deletes its stale rows, a repair has
 * the relay replace rows in two steps, and a loader reads it again and proves it.
 *
 * Checked: the stores are never both open (P2), the target opens with every committed write and keeps them (P1),
 * and in the end one store is open although both movers may have died (P5, without its clock).
 *
 * Left out: routers' holds and leases, which smooth the flip and order reads but do not guard writes; failover, since
 * each step is durable before anyone acts on it; and the reversal or a flip after a declined one, which are the same
 * protocol at a later epoch.
 *
 * With BROKEN the hand-over ignores the attempt, so a woken mover's drain from an earlier attempt counts.
 * With BROKEN_TRUSTING the target relies on the mover's look at its doubts, with BROKEN_FORGETFUL it forgets that it has declined,
 * with BROKEN_UNLOCKED the router does not lock the load, and with BROKEN_REPAIR a repair passes the fence.
 */
mtype = { owner, holding, fenced, handed };

mtype state = owner;        /* the source's row */
byte epoch = 1, attempt;
short sequence = 1;         /* the source's epoch outside MVCC; negative while frozen */
bool targetOpen, takenBack;
byte writers;               /* shared holders of the group's lock */
byte written, relayed;      /* writes committed in the source, and applied in the target */

bool whole = true;          /* the target has the rows that are older than those */
bool loading;               /* its row of cleave.loads */
bool loadLocked;
byte doubts, dropped;       /* how many it has noted, and how many of those a comparison has settled */
bool migrating;             /* an open transaction has emptied it */
bool repairNoted, repairing;
bool declined;

#define proved (!loading && doubts == dropped)

inline conclude() {
    atomic {
        if
        :: state == holding || state == fenced ->
            if
            :: state == fenced || sequence != epoch -> epoch++; sequence = epoch
            :: else
            fi;
            state = owner
        :: else
        fi
    }
    if
    :: state == handed ->
        takeOver();
        atomic {
            if
            :: !targetOpen && state == handed -> epoch++; sequence = epoch; state = owner; takenBack = true
            :: else
            fi
        }
    :: else
    fi
}

inline takeOver() {
    atomic {
        migrating = false;
        if
#if defined(BROKEN_FORGETFUL)
        :: !targetOpen && !proved
#elif !defined(BROKEN_TRUSTING)
        :: !targetOpen && (declined || !proved) -> declined = true
#endif
        :: targetOpen
        :: else ->
            targetOpen = true;
            assert(sequence < 0 && writers == 0);
            assert(relayed == written && whole && !repairing)
        fi
    }
}

proctype migration() {
    atomic { migrating = !targetOpen }
    atomic {
        if
        :: migrating -> whole = false; loading = true; doubts++; migrating = false
        :: else
        fi
    }
}

proctype router() {
    bool stale;
    atomic {
        stale = loading;
#ifndef BROKEN_UNLOCKED
        loadLocked = stale
#endif
    }
    atomic { whole = whole && !(stale && !targetOpen); loadLocked = false }
}

proctype loader() {
    byte seen;
    atomic {
        if
        :: loading && !loadLocked -> whole = true; loading = false
        :: else
        fi
    }
    seen = doubts;
    if
    :: whole && !loading -> dropped = seen
    :: else
    fi
}

proctype repair() {
#ifdef BROKEN_REPAIR
    repairNoted = true;
#else
    repairNoted = sequence > 0;
#endif
    repairing = repairNoted && !targetOpen;
    atomic { repairing = false; repairNoted = false }
}

proctype writer() {
    bool admitted;
    atomic {
        admitted = sequence > 0;
        if :: admitted -> writers++ :: else fi
    }
    if
    :: admitted -> atomic { assert(!targetOpen); written++; writers-- }
    :: else
    fi
}

proctype mover() {
    byte mine;
    atomic {
        if
        :: state == owner && !takenBack -> state = holding; attempt++; mine = attempt
        :: else -> goto gone
        fi
    }
    if
    :: atomic {
        writers == 0 && state == holding && attempt == mine && sequence == epoch ->
        state = fenced; sequence = -epoch
    }
    :: goto gone
    fi;
    if
    :: atomic { proved && !repairNoted -> relayed = written }
    :: goto gone
    fi;
    if
    :: atomic {
#ifdef BROKEN
        state == fenced && sequence == -epoch ->
#else
        state == fenced && attempt == mine && sequence == -epoch ->
#endif
        state = handed
    }
    :: goto gone
    fi;
    if
    :: takeOver()
    :: skip
    fi;
gone:
    skip
}

proctype rescuer() {
    conclude()
}

proctype crashedRescuer() {
    atomic {
        if
        :: state == fenced -> sequence = epoch + 1
        :: else
        fi
    }
}

init {
    atomic { run writer(); run writer(); run mover(); run mover(); run rescuer(); run crashedRescuer();
        run migration(); run router(); run loader(); run repair() }
    _nr_pr == 1;
    conclude();
    assert((state == owner && sequence == epoch) != targetOpen)
}
