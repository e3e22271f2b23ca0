-- An upgrade replaces the functions of these files, and then what they generate for groups, tables, keys and roles. So whatever else
-- generates code needs a line here. Each statement may run in a transaction of its own, beside clients. None drops a function, which
-- would fail a statement that has just found it, and none locks a table unless its triggers must change.
CREATE FUNCTION cleave.regenerations() RETURNS SETOF text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY SELECT format('SELECT cleave.create_guard(%s)', group_id) FROM (SELECT 0 UNION SELECT group_id FROM cleave.authority) g (group_id);
    RETURN QUERY SELECT format('SELECT cleave.regenerate_capture(%s)', relation::oid) FROM cleave.captured;
    RETURN QUERY SELECT format('SELECT cleave.write_key_queries(s), CASE WHEN stage > 0 THEN cleave.build_key_triggers(s) END,
        CASE WHEN stage > 0 THEN cleave.align_key_triggers(s) END FROM cleave.stand_ins s WHERE id = %s AND (stage > 0 OR made_from IS NOT NULL)', id) FROM cleave.stand_ins;
    RETURN QUERY SELECT format('SELECT cleave.write_reader(proname, pg_get_userbyid(proowner)) FROM pg_proc
        WHERE oid = %s AND proname = left(proname, 8) || md5(pg_get_userbyid(proowner))', oid)
        FROM pg_proc WHERE pronamespace = 'cleave'::regnamespace AND proname ~ '^(read|scan)_as_';
    RETURN NEXT 'SELECT cleave.reconcile() WHERE EXISTS (SELECT FROM cleave.split)
        OR EXISTS (SELECT FROM pg_proc WHERE pronamespace = ''cleave''::regnamespace AND proname ~ ''^(read|scan)_as_'')';
    RETURN NEXT 'SELECT cleave.guard_setval(), cleave.renew_direct_guards(), cleave.refuse_unwatched_ddl(), (SELECT cleave.share_clock() FROM cleave.split LIMIT 1)';
    RETURN NEXT 'SELECT cleave.undo_default_privileges()';
END $$;

CREATE FUNCTION cleave.regenerate_capture(rel oid) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.capture_table(group_id, relation) FROM cleave.captured WHERE relation = rel;
    PERFORM cleave.create_capture(group_id, relation, layout) FROM cleave.captured WHERE relation = rel AND NOT layout ? 'view';
    PERFORM cleave.renew_conditions(rel, format((SELECT string_agg(definition, '; ') FROM cleave.capture_design(true) WHERE state = 'R'), rel, group_id))
    FROM cleave.captured WHERE relation = rel AND EXISTS ( -- format 11 took anyone for the relay
        SELECT FROM pg_trigger WHERE (tgrelid, tgname) = (rel, 'cleave_capture_replica') AND pg_get_triggerdef(oid) !~ 'pg_has_role');
    PERFORM cleave.doubt(relation) FROM cleave.captured WHERE relation = rel; -- an earlier version's bug may have damaged the copy
END $$;

-- Does it all at once, in a store that nothing uses. What an earlier format has generated there may have any shape.
CREATE FUNCTION cleave.regenerate() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    statement text;
    c         cleave.captured;
BEGIN
    PERFORM cleave.drop_key_functions(id, true), cleave.build_stand_in(s) FROM cleave.stand_ins s WHERE stage > 0 OR made_from IS NOT NULL;
    FOR statement IN SELECT format('DROP FUNCTION %s', oid::regprocedure) FROM pg_proc WHERE pronamespace = 'cleave'::regnamespace AND proname ~ '^(read|scan)_as_' LOOP
        EXECUTE statement;
    END LOOP;
    PERFORM cleave.provide_readers() WHERE statement IS NOT NULL;
    FOR statement IN SELECT cleave.regenerations() LOOP
        EXECUTE statement;
    END LOOP;
    FOR c IN SELECT * FROM cleave.captured WHERE NOT layout ? 'view' LOOP
        EXECUTE format('LOCK ONLY %s IN SHARE ROW EXCLUSIVE MODE', c.relation::regclass); -- no writer may see the triggers change
        PERFORM cleave.arm_capture(c.group_id, c.relation, c.layout);
    END LOOP;
    ALTER TABLE cleave.streams DROP CONSTRAINT IF EXISTS restart_the_older_movers;
    DELETE FROM cleave.upgrade;
    DELETE FROM cleave.catalog_copy;
    UPDATE cleave.catalog SET version = version + 1;
    PERFORM cleave.touch();
END $$;

-- The time of the last renewal by a process of an older format, in microseconds. The upgrade ends once it stands still.
CREATE SEQUENCE cleave.last_older_renewal;

CREATE FUNCTION cleave.admit_in_upgrade(reads int) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM CASE WHEN reads < u.format THEN cleave.set_sequence('cleave.last_older_renewal', (extract(epoch FROM clock_timestamp()) * 1e6)::bigint, true) END
    FROM cleave.meta m LEFT JOIN cleave.upgrade u ON true WHERE reads = m.format OR reads = u.format AND u.admitted;
    IF NOT FOUND THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = 'the store has been upgraded to another format';
    END IF;
END $$;
REVOKE ALL ON FUNCTION cleave.regenerations, cleave.regenerate_capture, cleave.regenerate, cleave.admit_in_upgrade FROM PUBLIC;
