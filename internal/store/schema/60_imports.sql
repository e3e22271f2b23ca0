-- An index that is built concurrently lacks the rows that only older snapshots show. So its builder lists who holds such a snapshot, and waits
-- for those. It lists them once, and so misses whoever imports one afterwards from an exporter that then ends. See models/index_build.pml.

-- The indexes whose builders are at that wait.
CREATE FUNCTION cleave.awaiting_snapshots() RETURNS oid[] LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    indexes oid[];
BEGIN
    PERFORM pg_stat_clear_snapshot();
    indexes := ARRAY(SELECT param7::oid FROM pg_stat_get_progress_info('CREATE INDEX')
        WHERE param10 = 7 AND datid = (SELECT oid FROM pg_database WHERE datname = current_database()));
    PERFORM pg_stat_clear_snapshot();
    RETURN indexes;
END $$;

-- Follows SET TRANSACTION SNAPSHOT. The harmless builders were waiting before the snapshot was taken. Any other that has listed the exporter is
-- still waiting for as long as that one's transaction runs.
CREATE FUNCTION cleave.confirm_import(exporter xid8, harmless oid[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF cleave.awaiting_snapshots() <@ harmless THEN
        IF pg_xact_status(exporter) = 'in progress' THEN
            RETURN;
        END IF;
    END IF;
    RAISE SQLSTATE 'CL041' USING MESSAGE = 'an index that is being built may not wait for the imported snapshot';
END $$;
