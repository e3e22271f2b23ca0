-- An outbox no longer has an index. Its writers lock their tables first, so this does too.
DO $$
DECLARE
    rel regclass;
BEGIN
    FOR rel IN SELECT relation FROM cleave.captured WHERE NOT layout ? 'view' LOOP
        EXECUTE format('LOCK ONLY %s IN SHARE ROW EXCLUSIVE MODE', rel);
    END LOOP;
    FOR rel IN SELECT oid FROM pg_class WHERE relnamespace = 'cleave'::regnamespace AND relname ~ '^outbox_\d+_\d+_xid_idx$' ORDER BY oid LOOP
        EXECUTE format('DROP INDEX %s', rel);
    END LOOP;
END $$;
