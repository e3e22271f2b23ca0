-- Makes a replicated write, which is a router's lease if it is named, and reads the state once that has committed.
-- Whoever changes the state reads the leases afterwards, so one of the two sees the other.
CREATE PROCEDURE cleave.renew(reads int, who text, acted_on bigint, holds int[], known bigint, OUT state json) LANGUAGE plpgsql AS $$
DECLARE
    replicated xid; -- see State.Replicated
    long_lease boolean := (SELECT bool_or(granted) FROM cleave.long_leases); -- before the commit; see stretch.go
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
    IF reads IS DISTINCT FROM (SELECT format FROM cleave.meta WHERE NOT EXISTS (SELECT FROM cleave.upgrade)) THEN
        PERFORM cleave.admit_in_upgrade(reads);
    END IF;
    COMMIT;
    state := cleave.state(known)::jsonb || pg_catalog.jsonb_build_object('replicated', replicated::text, 'long_lease', long_lease);
END $$;

-- The same for the leases of many routers that hold nothing. It may come late, so it never takes a lease back. See extend.go.
CREATE PROCEDURE cleave.renew_all(reads int, routers text[], acted_on bigint[], known bigint, OUT extended text[], OUT state json) LANGUAGE plpgsql AS $$
BEGIN
    WITH beaten AS (
        UPDATE cleave.leases SET beat = DEFAULT, (seen, held) = (
            SELECT greatest(seen, told), CASE WHEN told > seen THEN '{}' ELSE held END FROM (VALUES (acted_on[pg_catalog.array_position(routers, router)])) t (told))
        WHERE router = ANY (ARRAY(SELECT router FROM cleave.leases WHERE router = ANY ((SELECT routers)::text[]) FOR UPDATE SKIP LOCKED)) RETURNING router)
    SELECT pg_catalog.array_agg(router) INTO extended FROM beaten;
    CALL cleave.renew(reads, NULL, NULL, NULL, known, state);
END $$;

-- For a coordinator of format 11.
CREATE PROCEDURE cleave.extend(reads int, routers text[], known bigint, OUT extended text[], OUT state json) LANGUAGE plpgsql AS $$
BEGIN
    CALL cleave.renew_all(reads, routers, NULL, known, extended, state);
END $$;

REVOKE EXECUTE ON PROCEDURE cleave.renew, cleave.renew_all, cleave.extend FROM PUBLIC;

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
