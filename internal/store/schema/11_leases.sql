-- Makes a replicated write, which is a router's lease if it is named, and reads the state once that has committed.
-- Whoever changes the state reads the leases afterwards, so one of the two sees the other.
CREATE PROCEDURE cleave.renew(reads int, who text, acted_on bigint, holds int[], known bigint, OUT state json) LANGUAGE plpgsql AS $$
DECLARE
    replicated xid; -- see State.Replicated
BEGIN
    IF pg_catalog.pg_sequence_last_value('cleave.schema_clock') <> (SELECT version FROM cleave.catalog) THEN
        PERFORM cleave.rewind_schema_clock();
    END IF;
    PERFORM cleave.raise_sequences() FROM cleave.bounds WHERE run <> pg_catalog.pg_postmaster_start_time() LIMIT 1;
    replicated := pg_catalog.pg_snapshot_xmin(pg_catalog.pg_current_snapshot())::xid;
    IF who IS NULL THEN
        PERFORM pg_catalog.pg_logical_emit_message(true, 'cleave', '');
    ELSE
        INSERT INTO cleave.leases (router, seen, held) VALUES (who, acted_on, coalesce(holds, '{}'))
        ON CONFLICT (router) DO UPDATE SET beat = excluded.beat, seen = excluded.seen, held = excluded.held;
    END IF;
    IF reads <> (SELECT format FROM cleave.meta) THEN
        RAISE object_not_in_prerequisite_state USING MESSAGE = 'the store has been upgraded to another format';
    END IF;
    COMMIT;
    state := cleave.state(known)::jsonb || pg_catalog.jsonb_build_object('replicated', replicated::text);
END $$;

-- The same for the leases of many routers that have nothing new to say. See extend.go.
CREATE PROCEDURE cleave.extend(reads int, routers text[], known bigint, OUT extended text[], OUT state json) LANGUAGE plpgsql AS $$
BEGIN
    WITH beaten AS (
        UPDATE cleave.leases SET beat = DEFAULT
        WHERE router = ANY (ARRAY(SELECT router FROM cleave.leases WHERE router = ANY ((SELECT routers)::text[]) FOR UPDATE SKIP LOCKED)) RETURNING router)
    SELECT pg_catalog.array_agg(router) INTO extended FROM beaten;
    CALL cleave.renew(reads, NULL, NULL, NULL, known, state);
END $$;

REVOKE EXECUTE ON PROCEDURE cleave.renew, cleave.extend FROM PUBLIC;

-- While any snapshot is old, no VACUUM can remove the versions that renewals leave, and each renewal has to step over its router's.
-- No old snapshot reads the leases, so they move to a new file.
CREATE FUNCTION cleave.compact_leases() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '30ms' AS $$
DECLARE
    kept cleave.leases[];
BEGIN
    IF pg_relation_size('cleave.leases') > 2 << 20 THEN
        LOCK cleave.leases;
        kept := ARRAY(SELECT l FROM cleave.leases l);
        TRUNCATE cleave.leases;
        INSERT INTO cleave.leases SELECT * FROM unnest(kept);
    END IF;
EXCEPTION WHEN lock_not_available THEN
    NULL;
END $$;

REVOKE ALL ON FUNCTION cleave.compact_leases FROM PUBLIC;
