-- Only a server that pg_upgrade has started lets this function be called.
CREATE FUNCTION cleave.in_pg_upgrade() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM binary_upgrade_set_record_init_privs(false);
    RETURN true;
EXCEPTION WHEN cant_change_runtime_param THEN
    RETURN false;
END $$;

-- COPY of a table plans nothing, so no read guard stops pg_dump. But pg_dump locks the tables that it will dump, and then reads
-- pg_transform, which hardly anything else does. So that catalog has a read guard, which looks at the transaction's locks.
CREATE FUNCTION cleave.refuse_partial_dump() RETURNS int LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    shell regclass := ( -- pg_dump forbids views such as cleave.placements
        SELECT min(relation) FROM pg_locks
            JOIN pg_statistic_ext ON stxrelid = relation AND stxnamespace = 'cleave'::regnamespace,
            CAST(substring(stxname FROM '^seal_[0-9]+_([0-9]+)$') AS int) grp
        WHERE pid = pg_backend_pid() AND mode = 'AccessShareLock' AND grp IS NOT NULL
            AND (coalesce(cleave.epoch(grp), 0) = 0 OR NOT cleave.sees_opening(grp)));
    unindexed regclass := ( -- a router's client has its lock in the table's owner, where this cannot see it
        SELECT min(indrelid) FROM cleave.suspended JOIN pg_index USING (indexrelid, indrelid) JOIN cleave.loads ON relation = indrelid
        WHERE NOT indisready AND cleave.is_router() AND (SELECT first FROM cleave.meta));
BEGIN
    IF (NOT (SELECT first FROM cleave.meta) OR EXISTS (SELECT FROM cleave.stand_ins)
        OR EXISTS (SELECT FROM cleave.authority JOIN cleave.groups ON id = group_id WHERE state <> 'owner' OR peer <> '')) AND cleave.in_pg_upgrade() THEN
        RAISE object_not_in_prerequisite_state USING
            MESSAGE = 'pg_upgrade would lose what cleave needs while a group is moving, or is in another store than the first',
            HINT = 'Start this server again. Move its groups to a store of the newer version or, to upgrade the first store, move every group there and finish.';
    END IF;
    IF shell IS NOT NULL AND NOT (cleave.is_relay() OR cleave.is_router() OR cleave.is_maintaining()) THEN
        RAISE object_not_in_prerequisite_state USING
            MESSAGE = format('store "%s" does not own table %s, so a dump of it would lack rows; use cleave backup', (SELECT store FROM cleave.meta), shell),
            HINT = 'To dump one store, name only the tables that it owns. To dump the schema, connect to a router and pass --exclude-schema=cleave.';
    END IF;
    IF unindexed IS NOT NULL THEN
        RAISE object_not_in_prerequisite_state USING
            MESSAGE = format('table %s is being copied into the first store, so a dump could lack its keys and indexes', unindexed),
            HINT = 'Dump once cleave status shows that the copy has ended.';
    END IF;
    RETURN 0;
END $$;

-- pg_upgrade does not carry the read guard, so each move puts it back.
CREATE FUNCTION cleave.seal_dumps() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cleave.is_superuser() AND NOT EXISTS (SELECT FROM pg_statistic_ext WHERE (stxname, stxnamespace) = ('dump_seal', 'cleave'::regnamespace)) THEN
        SET LOCAL allow_system_table_mods = on;
        PERFORM cleave.run_own_ddl('CREATE STATISTICS IF NOT EXISTS cleave.dump_seal ON (cleave.refuse_partial_dump()) FROM pg_catalog.pg_transform; '
            'ALTER STATISTICS cleave.dump_seal SET STATISTICS 0');
        SET LOCAL allow_system_table_mods = off;
    END IF;
END $$;

REVOKE ALL ON FUNCTION cleave.in_pg_upgrade, cleave.seal_dumps FROM PUBLIC;
