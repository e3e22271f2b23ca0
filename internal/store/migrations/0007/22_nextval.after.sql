-- A flip that was under way has left nextval the body of format 6.
SELECT cleave.guard_nextval() FROM pg_proc WHERE proname = 'nextval' AND oid < 16384 AND prosrc ~ 'cleave_sequence';
