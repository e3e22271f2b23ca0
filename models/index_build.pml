/* A reader imports an exported snapshot while an index is built concurrently (internal/store/schema/60_imports.sql).
 *
 * The index lacks the rows that were deleted before the builder's own snapshot. So the builder lists those who hold an older one, once,
 * and waits for them. The exporter may end at any time. A reader must never come to use an index that is newer than its snapshot.
 *
 * BROKEN_NO_CHECK       the reader only imports
 * BROKEN_EXPORTER_GONE  it looks for a waiting builder, and does not then confirm that the exporter is still there
 * BROKEN_LATE_LIST      the exporter notes the builders that wait after its snapshot, and not before
 */
byte deleted;                    /* rows so far */
byte exported, built;            /* how many of those each snapshot lacks */
bool exporting, reading, waiting, harmless, valid;

active proctype writer() { deleted++; deleted++ }

active proctype exporter() {
#ifdef BROKEN_LATE_LIST
    atomic { exported = deleted; exporting = true };
    harmless = waiting;
#else
    harmless = waiting;
    atomic { exported = deleted; exporting = true };
#endif
    exporting = false
}

active proctype builder() {
    bool for_exporter, for_reader;
    built = deleted;
    waiting = true;
    atomic { for_exporter = exporting && exported < built; for_reader = reading && exported < built };
    !(for_exporter && exporting) && !(for_reader && reading);
    valid = true;
    waiting = false
}

active proctype reader() {
    atomic { exporting -> reading = true };
#ifndef BROKEN_NO_CHECK
    if :: waiting && !harmless -> goto failed :: else fi;
#ifndef BROKEN_EXPORTER_GONE
    if :: !exporting -> goto failed :: else fi;
#endif
#endif
    assert(!valid || built <= exported);
failed:
    reading = false
}
