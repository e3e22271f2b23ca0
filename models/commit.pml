/* One cross-store transaction, with recovery and the dropping of decisions (internal/commit/xact, internal/coordinator).
 *
 * Each store has a state that it shows and one that is replicated. A failover goes back to the second. Any write may
 * show before it is replicated, as after a restart or a cancelled wait. The router may stop for good at any step, and
 * any reply to it may be lost while the request still arrives later.
 *
 * Left out: other transactions, which have other keys; marks; and time, since a step that may come at any moment
 * covers every timeout. Decision epochs are one bit: whether the transaction's is too old.
 *
 * BROKEN              recovery rolls back without recording the abort
 * BROKEN_EPOCH_FIRST  the decider checks the decision epoch before it inserts
 * BROKEN_UNSYNCED     recovery acts on a decision that it only read
 * BROKEN_DROP_EARLY   decisions are dropped on a listing that is not replicated
 * BROKEN_FORGOTTEN    an abort of an old decision epoch is reported as "not applied"
 */
#define PARTS 2
mtype = { open, prepared, committed, aborted, none, forgotten };

mtype part[PARTS] = open, part_safe[PARTS] = open;
mtype row = none, row_safe = none;  /* in cleave.decisions */
bool applied, applied_safe;         /* the decider's own part */
bool old, old_safe;
bool inserting;                     /* an uncommitted commit row, which an abort waits for */
byte decider_term, part_term[PARTS];

bool prepare_sent[PARTS], prepare_done[PARTS], decide_sent;
mtype decide_reply = none, told = none;

inline sync_decider() { row_safe = row; applied_safe = applied; old_safe = old }

inline finish(i, outcome) {
    atomic { if :: part[i] == prepared -> part[i] = (outcome == committed -> committed : aborted) :: else fi }
    part_safe[i] = part[i]
}

/* cleave.resolve: the answer counts only if its commit is replicated. */
inline resolve(outcome) {
    atomic {
        !inserting;
        if :: row == none -> row = aborted :: else fi;
        outcome = (row == aborted && old -> forgotten : row);
        sync_decider()
    }
}

active [PARTS] proctype prepare() {
    byte i = _pid;
end: atomic { prepare_sent[i] && part[i] == open && part_term[i] == 0 -> part[i] = prepared }
    atomic { if :: part_term[i] == 0 -> part_safe[i] = part[i]; prepare_done[i] = true :: else fi }
}

active proctype decide() {
    byte term;
end: atomic { decide_sent -> term = decider_term }
#ifdef BROKEN_EPOCH_FIRST
    if :: old -> goto refuse :: else fi;
#endif
    atomic { if :: row == none && term == decider_term -> inserting = true :: else -> goto refuse fi }
#ifndef BROKEN_EPOCH_FIRST
    if :: old -> goto refuse :: else fi;
#endif
    atomic { if :: inserting -> inserting = false; row = committed; applied = true :: true -> goto refuse fi }
    atomic { if :: term == decider_term -> sync_decider(); decide_reply = committed :: else fi; goto done }
refuse: atomic { inserting = false; decide_reply = aborted }
done: skip
}

active proctype router() {
    mtype outcome = aborted;
    atomic { prepare_sent[0] = true; prepare_sent[1] = true }
    if
    :: prepare_done[0] && prepare_done[1] ->
        decide_sent = true;
        if
        :: decide_reply != none -> outcome = decide_reply
        :: resolve(outcome)
        fi
    :: true /* a PREPARE failed or went unanswered */
    fi;
    if
    :: outcome == committed ->
        do
        :: part_safe[0] != prepared && part_safe[1] != prepared -> break
        :: part_safe[0] == prepared -> finish(0, outcome)
        :: part_safe[1] == prepared -> finish(1, outcome)
        od
    :: else -> finish(0, outcome); finish(1, outcome)
    fi;
#ifdef BROKEN_FORGOTTEN
    if :: outcome == forgotten -> outcome = aborted :: else fi;
#endif
    told = outcome
}

/* A coordinator or a barrier. What it listed may be long gone when it acts. */
active proctype recovery() {
    byte i;
    mtype outcome;
end: do
    :: atomic { if :: part[0] == prepared -> i = 0 :: part[1] == prepared -> i = 1 fi }
#if defined(BROKEN)
        outcome = row_safe;
#elif defined(BROKEN_UNSYNCED)
        if :: atomic { row != none -> outcome = row } :: resolve(outcome) fi;
#else
        resolve(outcome);
#endif
        finish(i, outcome);
        atomic { i = 0; outcome = 0 }
    od
}

inline list(i) {
    atomic { part[i] != prepared -> term = part_term[i] }
#ifndef BROKEN_DROP_EARLY
    atomic { term == part_term[i] -> part_safe[i] = part[i] }
#endif
}

active proctype drop() {
    byte term;
    old = true;
    atomic { old -> sync_decider() }
    list(0);
    list(1);
    do :: row = none od
}

active proctype failover() {
    byte i;
    do
    :: atomic { decider_term == 0 -> decider_term++; row = row_safe; applied = applied_safe; old = old_safe; inserting = false }
    :: atomic { if :: i = 0 :: i = 1 fi; if :: part_term[i] == 0 -> part_term[i]++; part[i] = part_safe[i] :: else fi; i = 0 }
    od
}

#define any(state) (part[0] == state || part[1] == state)
#define whole (applied_safe && part_safe[0] == committed && part_safe[1] == committed)

active proctype promises() {
    do
    :: atomic {
        assert(!(any(committed) && !applied_safe));
        assert(!(applied && (any(aborted) || any(open))));
        assert(told != committed || whole);
        assert(told != aborted || !applied)
    }
    od
}
