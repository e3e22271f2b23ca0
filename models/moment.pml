/* Readers share the exported snapshots of one cut, and import them late (internal/commit/cut/moment.go, internal/router/txn/imports.go).
 *
 * cut.pml shows that a cut's snapshots are of one moment, so here a cut is one step. Each commit adds one to a value in
 * both of two stores. A reader asks, waits for a cut, and then imports in either store at any time, by a snapshot's name.
 * The cutter may let go of its snapshots at any time. Store 1 may restart, and its names then repeat. Its table may flip to
 * a third store, after which its copy stands still. A router has heard of a flip before the new owner takes a write.
 *
 * BROKEN_UNDER_WAY   a reader joins a cut that has begun
 * BROKEN_ANY_SERVER  it imports by name on whichever server is the primary
 * BROKEN_OLD_VIEW    it does not look for flips once it has its cut
 */
#define CUTS 2
#define NONE 255
byte committed, in_store[2];
bool flipped;
byte server;                     /* the run of store 1's */
byte begun, taken;              /* cuts */
byte name_of[CUTS], server_of[CUTS], next_name;
byte exported0[CUTS] = NONE;    /* by cut */
byte exported1[CUTS] = NONE;    /* by name */

active proctype writer() {
    do
    :: atomic { committed < 2 -> committed++; in_store[0]++; if :: !flipped -> in_store[1]++ :: else fi }
    od
}

active proctype mover() { flipped = true }

active proctype restart() { atomic { server++; next_name = 0; exported1[0] = NONE; exported1[1] = NONE } }

active proctype cutter() {
    do
    :: atomic {
           begun < CUTS -> name_of[begun] = next_name; server_of[begun] = server; next_name++;
           exported0[begun] = in_store[0]; exported1[name_of[begun]] = in_store[1]; begun++
       };
       taken++
    od
}

active proctype expiry() { do :: exported0[0] = NONE :: exported0[1] = NONE :: exported1[0] = NONE :: exported1[1] = NONE od }

active proctype reader() {
    byte acknowledged, mine, saw[2];
    !flipped;
    acknowledged = committed;
#ifdef BROKEN_UNDER_WAY
    mine = taken;
#else
    mine = begun;
#endif
    mine < taken;
#ifndef BROKEN_OLD_VIEW
    !flipped;
#endif
    atomic { exported0[mine] != NONE -> saw[0] = exported0[mine] }
    atomic {
#ifndef BROKEN_ANY_SERVER
        server_of[mine] == server &&
#endif
        exported1[name_of[mine]] != NONE -> saw[1] = exported1[name_of[mine]]
    }
    assert(saw[0] == saw[1] && saw[0] >= acknowledged)
}
