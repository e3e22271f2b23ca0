-- PostGIS reads its coordinate systems from spatial_ref_sys, in whichever store its functions run. So every store has the
-- first store's rows. A router copies them after each write, which the first store records as it does a function's DDL.

CREATE FUNCTION cleave.reference_table() RETURNS regclass LANGUAGE sql STABLE
RETURN (SELECT extconfig[1] FROM pg_catalog.pg_extension WHERE extname = 'postgis');

CREATE FUNCTION cleave.note_reference_write() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cleave.is_broadcast() OR cleave.is_relay() OR NOT EXISTS (SELECT FROM cleave.split) THEN
        RETURN NULL;
    ELSIF NOT ((SELECT first FROM cleave.meta) AND cleave.is_router() AND current_setting('transaction_isolation') = 'read committed') THEN
        PERFORM cleave.doom('0A000', format('this write to %s would reach one store only', TG_RELID::regclass), -- unsupported.ReferenceTable
            'Send it to a router at READ COMMITTED, in a statement that uses no other table.');
    END IF;
    PERFORM pg_advisory_xact_lock(hashtextextended('cleave reference', 0)); -- or each of two copies could undo the other's write
    PERFORM cleave.keep_for_replay('WRITE', TG_RELID::regclass::text, '', '{}');
    RETURN NULL;
END $$;

CREATE FUNCTION cleave.watch_reference_table() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    reference regclass := cleave.reference_table();
BEGIN
    IF reference IS NOT NULL AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = reference AND tgname = 'cleave_reference') THEN
        PERFORM cleave.run_own_ddl(format('CREATE TRIGGER cleave_reference BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %1$s '
            'EXECUTE FUNCTION cleave.note_reference_write(); ALTER TABLE %1$s ENABLE ALWAYS TRIGGER cleave_reference', reference));
    END IF;
END $$;

CREATE FUNCTION cleave.reference_rows(token text, OUT copy json) LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(token), cleave.watch_reference_table();
    EXECUTE format('SELECT coalesce(json_agg(r), ''[]'') FROM %s r', cleave.reference_table()) INTO copy;
END $$;

CREATE FUNCTION cleave.adopt_reference_rows(token text, copy json) RETURNS void LANGUAGE plpgsql SECURITY DEFINER
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM cleave.require_token(token);
    EXECUTE format('DELETE FROM %1$s WHERE srid IN (SELECT srid FROM (TABLE %1$s EXCEPT SELECT * FROM json_populate_recordset(NULL::%1$s, $1)) gone)',
        cleave.reference_table()) USING copy;
    EXECUTE format('INSERT INTO %1$s SELECT * FROM json_populate_recordset(NULL::%1$s, $1) ON CONFLICT DO NOTHING', cleave.reference_table()) USING copy;
END $$;

REVOKE ALL ON FUNCTION cleave.note_reference_write, cleave.watch_reference_table FROM PUBLIC;
