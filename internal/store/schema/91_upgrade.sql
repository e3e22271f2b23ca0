-- An upgrade re-creates the functions of these files. This one then re-creates what they generate for groups, tables,
-- keys and roles, so whatever else generates code needs a line here.
CREATE FUNCTION cleave.regenerate() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    reader regprocedure;
    c      cleave.captured;
BEGIN
    PERFORM cleave.create_guard(group_id) FROM (SELECT 0 UNION SELECT group_id FROM cleave.authority) g (group_id);
    PERFORM cleave.capture_table(group_id, relation) FROM cleave.captured;
    FOR c IN SELECT * FROM cleave.captured WHERE NOT layout ? 'view' LOOP
        EXECUTE format('LOCK ONLY %s IN SHARE ROW EXCLUSIVE MODE', c.relation::regclass); -- no writer may see the triggers change
        PERFORM cleave.create_capture(c.group_id, c.relation, c.layout);
        PERFORM cleave.arm_capture(c.group_id, c.relation, c.layout);
    END LOOP;
    PERFORM cleave.drop_key_functions(id, true), cleave.build_stand_in(s) FROM cleave.stand_ins s WHERE stage > 0 OR made_from IS NOT NULL;
    FOR reader IN SELECT oid FROM pg_proc WHERE pronamespace = 'cleave'::regnamespace AND proname ~ '^(read|scan)_as_' LOOP
        EXECUTE format('DROP FUNCTION %s', reader);
    END LOOP;
    IF reader IS NOT NULL OR EXISTS (SELECT FROM cleave.split) THEN
        PERFORM cleave.reconcile();
    END IF;
    PERFORM cleave.guard_setval(), cleave.renew_direct_guards(), cleave.refuse_unwatched_ddl();
    PERFORM cleave.share_clock() FROM cleave.split;
    PERFORM cleave.doubt(relation) FROM cleave.captured; -- an earlier version's bug may have damaged the copy
    DELETE FROM cleave.catalog_copy;
    UPDATE cleave.catalog SET version = version + 1;
    PERFORM cleave.undo_default_privileges(), cleave.touch();
END $$;
REVOKE ALL ON FUNCTION cleave.regenerate FROM PUBLIC;
