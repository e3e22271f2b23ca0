/*
 * Failover in a store of three nodes (internal/node/election).
 *
 * Any node may start a term at any time, which covers every partition, pause and false suspicion. An old primary goes
 * on until it learns of a later term. Acknowledgments and votes are counted long after they were given, even if their
 * node has restarted since. One node may restart, with its own disk or an old one. Or one may stop on purpose,
 * and leave a farewell with one peer. It returns with its own disk or an old one, and may then crash and return with the disk of that stop.
 *
 * Checked: a primary is promoted with every acknowledged write, no earlier primary acknowledges one that it lacks, no
 * term has two primaries, and no router still holds a lease on an earlier primary.
 *
 * Left out: five nodes, repeated restarts and liveness, which the simulation beside the code covers. A log is a set of bits, two for each
 * term, so comparing logs as numbers compares their timelines and then their lengths. A rewind is one step.
 *
 * With BROKEN a restarted node keeps its vote. With BROKEN_TERM it streams without asking for the term. With
 * BROKEN_SEAL a node votes while it still streams. With BROKEN_LEASE a winner is promoted at once. With
 * BROKEN_END a farewell gives any disk its vote, with BROKEN_REUSE it serves two restarts, and with BROKEN_PEERS both peers get it.
 */
#define N 3
#define ALL 7
#define LAST_TERM 3
#define FIRST(t) (1 << (2 * (t) - 2))
#define TIMELINE(l) ((l) >= FIRST(3) -> 3 : ((l) >= FIRST(2) -> 2 : 1))
#define MAJORITY(set) ((set) & ((set) - 1))
#define ME (1 << _pid)

byte term[N] = 1, disk[N] = 1;
byte primary[N];            /* the term in which its PostgreSQL accepts writes, or 0 */
byte streams[N];            /* the term whose primary it acknowledges, or 0 */
byte replicated[N];         /* on a primary, what some standby has acknowledged */
byte voters = ALL, sealed, voted = ALL;
byte heard[N] = ALL;        /* whom it has asked for the term since it started */
byte backers[N], votingBackers[N];  /* a node that does not back itself cannot win, so its votes are not kept */
byte committed = 1;         /* acknowledged to clients */
byte young;                 /* sent less than a lease ago */
byte noisy;                 /* nodes whose logs grew less than a lease ago */
bool restarted;
byte parted;                /* the node that has stopped on purpose */
byte holders;               /* of its farewell, which says these three: */
byte lastDisk, lastTerm;
bool wasVoter;

inline stop() {
    primary[_pid] = 0; streams[_pid] = 0; replicated[_pid] = 0
}

inline enter(t) {
#ifndef BROKEN_SEAL
    stop();
#endif
    term[_pid] = t;
    voted = voted & ~ME; sealed = sealed | ME;
    backers[_pid] = 0; votingBackers[_pid] = 0
}

inline restart() {
    restarted = true;
    stop();
    enter(TIMELINE(disk[_pid]));
    heard[_pid] = ME; voted = voted | ME; noisy = noisy | ME;
#ifdef BROKEN_TERM
    heard[_pid] = ALL;
#endif
#ifndef BROKEN
    voters = voters & ~ME
#endif
}

inline part(to) {
    parted = ME; lastDisk = disk[_pid]; lastTerm = term[_pid]; wasVoter = (voters & ME) != 0;
#ifdef BROKEN_PEERS
    holders = ALL & ~ME;
#else
    holders = 1 << ((_pid + to) % N);
#endif
}

#ifdef BROKEN_END
#define SAME_END true
#else
#define SAME_END disk[_pid] == lastDisk
#endif

/* A peer gives the farewell to the first run that asks it anything. */
inline claim(p) {
    if
    :: parted == ME && holders & (1 << p) ->
        if :: lastTerm > term[_pid] -> enter(lastTerm) :: else fi;
        if :: wasVoter && SAME_END -> voters = voters | ME :: else fi;
        heard[_pid] = ALL;
#ifndef BROKEN_REUSE
        holders = holders & ~(1 << p);
#endif
        if :: !holders -> lastTerm = 0; wasVoter = false :: else fi
    :: else
    fi
}

/* What a node may do on hearing from node p. */
inline meet(p) {
    if
    :: d_step { term[p] > term[_pid] -> enter(term[p]) }
    :: d_step { term[p] <= term[_pid] && !(heard[_pid] & (1 << p)) ->
            heard[_pid] = heard[_pid] | (1 << p); claim(p); voted = voted | ME }
    :: d_step { heard[_pid] == ALL && sealed & ME && sealed & (1 << p) && !(voted & ME) && term[p] == term[_pid] && disk[p] >= disk[_pid] &&
                (p == _pid || backers[p] & (1 << p)) ->
            voted = voted | ME;
            backers[p] = backers[p] | ME; votingBackers[p] = votingBackers[p] | (voters & ME) }
    :: d_step { heard[_pid] == ALL && p != _pid && primary[p] == term[_pid] && term[_pid] < LAST_TERM && streams[_pid] != term[_pid] ->
            stop(); streams[_pid] = term[_pid]; sealed = sealed & ~ME; voted = voted | ME;
            backers[_pid] = 0; votingBackers[_pid] = 0;
            if
            :: disk[_pid] & ~disk[p] -> disk[_pid] = disk[_pid] & disk[p]; voters = voters & ~ME
            :: else
            fi }
    :: d_step { streams[_pid] && primary[p] == streams[_pid] && (disk[p] != disk[_pid] || !(voters & ME)) ->
            disk[_pid] = disk[p]; replicated[p] = disk[p]; noisy = noisy | ME;
            voters = voters | ME }
    fi
}

inline promote() {
    assert(!(committed & ~disk[_pid]) || TIMELINE(committed) > term[_pid]);
    assert(!(committed & young & (FIRST(term[_pid]) - 1)));
    assert(!((disk[0] | disk[1] | disk[2]) & FIRST(term[_pid])));
    primary[_pid] = term[_pid]; disk[_pid] = disk[_pid] | FIRST(term[_pid]);
    voters = voters | ME; sealed = sealed & ~ME;
    backers[_pid] = 0; votingBackers[_pid] = 0
}

#ifdef BROKEN_LEASE
#define QUIET true
#else
#define QUIET !(noisy & backers[_pid])
#endif

#define KEPT(p) (TIMELINE(disk[p]) <= primary[_pid] || !(replicated[_pid] & ~disk[p]) && !(replicated[_pid] & ~committed & young))

active [N] proctype node() {
    d_step { if :: _pid == 0 -> primary[0] = 1 :: else -> streams[_pid] = 1 fi }
    do
    :: meet(0)
    :: meet(1)
    :: meet(2)
    :: d_step { heard[_pid] == ALL && term[_pid] < LAST_TERM -> enter(term[_pid] + 1) }
    :: d_step { sealed & ME && backers[_pid] & ME && (MAJORITY(votingBackers[_pid]) || backers[_pid] == ALL) && QUIET ->
            promote() }
    :: d_step { primary[_pid] && primary[_pid] < LAST_TERM && !(disk[_pid] & 2 * FIRST(primary[_pid])) ->
            disk[_pid] = disk[_pid] | 2 * FIRST(primary[_pid]);
            young = young | 2 * FIRST(primary[_pid]); noisy = noisy | ME }
    :: d_step { replicated[_pid] & ~committed ->
            assert(KEPT(0) && KEPT(1) && KEPT(2));
            committed = committed | replicated[_pid] }
    :: d_step { !restarted -> restart() }
    :: d_step { !restarted -> disk[_pid] = 1; restart() }
    :: d_step { !restarted -> part(1); restart() }
    :: d_step { !restarted -> part(1); disk[_pid] = 1; restart() }
    :: d_step { parted == ME -> disk[_pid] = lastDisk; restart();
            if :: holders -> skip :: else -> parted = 0; lastDisk = 0 fi }
    od
}

active proctype clock() {
    do
    :: d_step { young || noisy -> young = 0; noisy = 0 }
    od
}
