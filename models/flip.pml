/*
 * The flip of one group from a source to a target (internal/move/cutover, schema/21_authority.sql).
 *
 * Each step of a store is one atomic compare-and-set, as it is one statement. Two movers may die or sleep at any step,
 * a rescuer may reopen or finish at any time, and two writers each hold the group's lock across a transaction. A
 * reopening may roll back after it has set the epoch sequence, as in a crash.
 *
 * Checked: the stores are never both open (P2), the target opens with every committed write (P1), and in the end
 * one store is open although both movers may have died (P5, without its clock).
 *
 * Left out: routers' holds and leases, which smooth the flip and order reads but do not guard writes; failover, since
 * each step is durable before anyone acts on it; and the reversal, which is the same protocol at a later epoch.
 *
 * With BROKEN the hand-over ignores the attempt, so a woken mover's drain from an earlier attempt counts.
 */
mtype = { owner, holding, fenced, handed };

mtype state = owner;        /* the source's row */
byte epoch = 1, attempt;
short sequence = 1;         /* the source's epoch outside MVCC; negative while frozen */
bool targetOpen;
byte writers;               /* shared holders of the group's lock */
byte written, relayed;      /* writes committed in the source, and applied in the target */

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
    :: state == handed -> takeOver()
    :: else
    fi
}

inline takeOver() {
    atomic {
        targetOpen = true;
        assert(sequence < 0 && writers == 0);
        assert(relayed == written)
    }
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
        :: state == owner -> state = holding; attempt++; mine = attempt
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
    :: relayed = written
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
    atomic { run writer(); run writer(); run mover(); run mover(); run rescuer(); run crashedRescuer() }
    _nr_pr == 1;
    conclude();
    assert((state == owner && sequence == epoch) != targetOpen)
}
